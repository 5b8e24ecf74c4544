package io.tallow.disk;

import static io.tallow.disk.DiskCluster.EPOCH;
import static io.tallow.disk.DiskCluster.LEASE;
import static io.tallow.disk.DiskCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.DiskRequest.ReadRecordsTogether;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A log that is kept, as for a backup, can be far longer than a heap could index. */
class LongLogTest {
  private static final int INDEX_BYTES = 16 << 10;
  private static final int ENTRIES = 2000;
  private static final int REGIONS = 30;

  @Test
  void isWrittenStartedAndReadWithinTheIndexsLimit() {
    DiskCluster cluster = withLongLog(1);
    assertThat(indexBytes(cluster)).isPositive().isLessThanOrEqualTo(INDEX_BYTES);

    cluster.restart(0);
    assertThat(indexBytes(cluster)).isPositive().isLessThanOrEqualTo(INDEX_BYTES);

    for (int region = 0; region < REGIONS; region += 7) {
      assertThat(cluster.replay(region, EPOCH, 0, ENTRIES)).isEqualTo(recordsOf(region, 0));
      assertThat(cluster.replay(region, EPOCH, 777, ENTRIES)).isEqualTo(recordsOf(region, 777));
    }
    assertThat(indexBytes(cluster)).isLessThanOrEqualTo(INDEX_BYTES);
  }

  @Test
  void aSharedReadEndsBeforeARequestWhoseIndexIsNotInMemory() {
    DiskCluster cluster = withLongLog(1);
    var newest = new ReadRecords(LEASE, 1, EPOCH, ENTRIES - 1, ENTRIES, 1 << 20);
    var oldest = new ReadRecords(LEASE, 1, EPOCH, 0, 1, 1 << 20);

    assertThat(cluster.ask(0, new ReadRecordsTogether(List.of(newest, oldest))).pages()).hasSize(1);
    assertThat(cluster.ask(0, new ReadRecordsTogether(List.of(oldest, newest))).pages()).hasSize(2);
  }

  @Test
  void damageThatHidesAnOldEntryIsReportedAndRepaired() {
    DiskCluster cluster = withLongLog(3);
    cluster.feedThirdReplica();
    // In the first entry's directory, just after the file's header and the frame.
    cluster.disk(0).volume().flipBit(cluster.files(0, "log/").getFirst(), 80);
    var first = new ReadRecords(LEASE, 1, EPOCH, 0, 1, 1 << 20);

    assertThatThrownBy(() -> cluster.ask(0, first)).hasMessageContaining("is damaged");

    cluster.world.runFor(Duration.ofSeconds(30));
    assertThat(cluster.ask(0, first).items()).containsExactly(bytes("1@0"));
  }

  private static DiskCluster withLongLog(int disks) {
    DiskCluster cluster = new DiskCluster(1, disks, DiskCluster.withIndexOf(INDEX_BYTES));
    LogWriter writer = cluster.openWriter();
    for (int entry = 0; entry < ENTRIES; entry++) {
      int number = entry;
      cluster.world.await(
          writer.append(
              IntStream.range(0, REGIONS)
                  .filter(region -> hasRecord(region, number))
                  .mapToObj(region -> new LogRecord(region, EPOCH, bytes(region + "@" + number)))
                  .toList()));
    }
    return cluster;
  }

  private static boolean hasRecord(int region, int entry) {
    return entry % (region + 1) == 0;
  }

  private static List<String> recordsOf(int region, int from) {
    return IntStream.range(from, ENTRIES)
        .filter(entry -> hasRecord(region, entry))
        .mapToObj(entry -> region + "@" + entry)
        .toList();
  }

  private static double indexBytes(DiskCluster cluster) {
    return cluster.node(0).metrics().stream()
        .filter(metric -> metric.name().equals("tallow_disk_log_index_bytes"))
        .findFirst()
        .orElseThrow()
        .value();
  }
}
