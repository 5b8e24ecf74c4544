package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.LogWriter;
import io.tallow.disk.SharedLog;
import io.tallow.wire.Briefing.Rows;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LogExcerptsTest {
  private static final int ENTRIES = 40;
  private static final int EPOCH = 2;

  private final Allowance memory = new Allowance(() -> 1 << 20);

  /** Each batch is its epoch, its entry and its place in that entry. */
  private record Disks(int[] batchesInEntry) implements SharedLog {
    List<byte[]> batches(long epoch, long first, long end) {
      List<byte[]> batches = new ArrayList<>();
      for (long entry = first; entry < end; entry++) {
        for (int i = 0; i < batchesInEntry[(int) entry]; i++) {
          batches.add(new byte[] {(byte) epoch, (byte) entry, (byte) i});
        }
      }
      return batches;
    }

    Rows rows(long epoch, long first, long end) {
      List<byte[]> batches = batches(epoch, first, end);
      long[] entries = batches.stream().mapToLong(batch -> batch[1]).toArray();
      return new Rows(epoch, first, end, entries, batches);
    }

    @Override
    public CompletableFuture<Entries> readAll(List<Segment> segments, long first, long end) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Page> read(long regionId, LogSpan span, int bytes) {
      long end = Math.min(span.endEntry(), span.firstEntry() + bytes);
      Rows rows = rows(span.epoch(), span.firstEntry(), end);
      return completedFuture(new Page(rows.batches(), rows.entries(), span.from(end)));
    }

    @Override
    public LogWriter openWriter(long lease) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aReplayGetsExactlyItsSpanWhateverBriefingsArrived() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      Disks disks = new Disks(random.ints(ENTRIES, 0, 3).toArray());
      LogExcerpts excerpts = new LogExcerpts(7, memory);
      for (int briefings = random.nextInt(12); briefings > 0; briefings--) {
        int first = random.nextInt(ENTRIES);
        int end = Math.min(ENTRIES, first + random.nextInt(10));
        int epoch = EPOCH - random.nextInt(4) / 3;
        LogSpan gap = excerpts.firstGap(new LogSpan(epoch, first, end, List.of()));
        if (gap == null || random.nextBoolean()) {
          excerpts.add(disks.rows(epoch, first, end));
        } else {
          excerpts.fetch(disks, gap, 4, _ -> true).join();
        }
      }
      int first = random.nextInt(ENTRIES);
      int end = random.nextInt(first, ENTRIES) + 1;
      int epoch = EPOCH - random.nextInt(4) / 3;

      List<byte[]> replayed = new ArrayList<>();
      for (LogSpan span = new LogSpan(epoch, first, end, List.of()); span != null; ) {
        SharedLog.Page page = excerpts.read(disks, span, random.nextInt(1, 30)).join();
        replayed.addAll(page.payloads());
        span = page.rest();
      }

      assertThat(replayed)
          .as("seed %d", seed)
          .containsExactlyElementsOf(disks.batches(epoch, first, end));
      excerpts.drop(_ -> true);
      assertThat(memory.held()).isZero();
    }
  }
}
