package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.engine.Engine;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.storage.backup.CopyMemory;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.config.StorageConfig;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemorySharesTest {
  private final Bench bench = new Bench(64 << 20);

  @ParameterizedTest
  @ValueSource(longs = {150, 151, 283, 644, 4096, 30 << 10})
  void allLimitsTogetherLeaveAnEighthOfTheHeap(long megabytes) {
    long heap = megabytes << 20;
    var node = new NodeIdentity("s", Role.STORAGE, "host", bench.world.machine("s").address(), 1);
    var config = StorageConfig.of(node, heap, Duration.ZERO);
    long charged =
        Arrays.stream(HeapShare.values())
            .filter(share -> share != HeapShare.RESERVE)
            .mapToLong(share -> share.of(heap))
            .sum();

    assertThat(charged).isLessThan(heap - heap / 8);
    assertThat(config.replayLimit() + config.untoldLimit())
        .isLessThanOrEqualTo(HeapShare.ROWS.of(heap));
    assertThat(config.mostRegions() * StorageConfig.BYTES_PER_REGION)
        .isLessThan(HeapShare.ofCaches(heap));
    assertThat(HeapShare.BACKUPS.of(heap)).isGreaterThanOrEqualTo(2L * Engine.MOST_OBJECT_BYTES);
  }

  @Test
  void narrowRowsAreChargedWhatTheyMayTakeOnceApplied() {
    bench.serve(1);
    bench.disksAnswer = new CompletableFuture<>();
    RowBuilder row = new RowBuilder();
    row.integerField(1, 0);
    RowBatchWriter rows = new RowBatchWriter(TableSchema.NO_TAG, 64);
    for (int time = 0; time < 30_000; time++) {
      rows.append(row, time);
    }
    var batch =
        new StorageRequest.Batch(new StorageRequest.Target(Bench.REGION, 1, 2, 1), rows.toBytes());
    for (int write = 0; write < 16; write++) {
      bench.send(new StorageRequest.Write(List.of(batch)));
    }
    bench.world.runFor(Duration.ofMillis(100));

    assertThat(bench.entries).as("writes that wait for the log").isBetween(1L, 4L);
  }

  @Test
  void largeObjectsAreCopiedInTurnAndSmallOnesTogether() {
    AtomicLong displaced = new AtomicLong();
    var memory =
        new CopyMemory(bench.world.machine("other").boot().loop(), 20 << 20, displaced::addAndGet);
    List<CompletableFuture<Done>> sending = new ArrayList<>();
    for (int bytes : new int[] {10, 10, 8 << 20, 8 << 20, 10}) {
      memory.toFolder(
          "folder",
          () -> CompletableFuture.completedFuture(new byte[bytes]),
          _ -> {
            sending.add(new CompletableFuture<>());
            return sending.getLast();
          });
    }
    bench.world.runFor(Duration.ofSeconds(1));
    assertThat(sending).hasSize(3);

    sending.get(2).completeExceptionally(new IllegalStateException("the folder is gone"));
    bench.world.runFor(Duration.ofSeconds(1));
    assertThat(sending).hasSize(4);
    assertThat(displaced).hasValue(2 * (10 + 10 + (8 << 20)));
  }
}
