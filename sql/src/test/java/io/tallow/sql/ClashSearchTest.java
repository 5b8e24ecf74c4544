package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.run.ClashSearch;
import io.tallow.sql.run.KeyHash;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of a large upsert, which would take 48 MB if all were kept in memory. */
class ClashSearchTest {
  private static final int KEYS = 2_000_000;

  private final MemoryBackend backend = new MemoryBackend();
  private final ClashSearch search = new ClashSearch(backend, Targets::repeatedKey);
  private final KeyHash hash = new KeyHash(IntStream.of(0), _ -> 1);
  private long rows;
  private long mostBytes;

  @BeforeEach
  void addDistinctKeys() {
    LongStream.range(0, KEYS).forEach(this::add);
  }

  @Test
  void memoryStaysBounded() {
    search.finish().join();

    assertThat(mostBytes).isPositive().isLessThan(4 << 20);
    assertThat(backend.spillFilesOpen).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, KEYS - 1000})
  void aRepeatIsRefusedAtAnyDistance(long key) {
    add(key);

    assertThatThrownBy(() -> search.finish().join()).hasMessageContaining("a second time");
  }

  private void add(long key) {
    var page = new Page(List.of(new Vector.Longs(new long[] {key}, null, 1)), 1, false);
    search.add(hash, page, 0, rows++);
    mostBytes = Math.max(mostBytes, search.bytes());
    search.makeRoom().join();
  }
}
