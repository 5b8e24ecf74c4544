package io.tallow.disk;

import static io.tallow.disk.DiskCluster.LEASE;
import static io.tallow.disk.DiskCluster.REGION;
import static io.tallow.disk.DiskCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.disk.io.FileBytes;
import io.tallow.disk.io.FileHeader;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.DiskRequest.ReadRecordsTogether;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Volume;
import io.tallow.wire.simulated.SimulatedVolume;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the journal keeps, finds and deletes. */
class LogStorageTest {
  @Test
  void servesOneRegionsRecordsOfOneEpoch() {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    String large = "x".repeat(3 << 20);
    for (String payload : List.of("a", large, "", "d")) {
      cluster.world.await(
          writer.append(
              List.of(
                  new LogRecord(1, 1, bytes("other epoch")),
                  new LogRecord(1, 2, bytes(payload)),
                  new LogRecord(2, 2, bytes("other region")))));
    }
    cluster.restart(0);
    assertThat(cluster.replay(1, 2, 0, 4)).containsExactly("a", large, "", "d");
    assertThat(cluster.replay(1, 2, 2, 3)).containsExactly("");
    assertThat(cluster.replay(3, 2, 0, 4)).isEmpty();
    assertThatThrownBy(() -> cluster.replay(3, 2, 0, 5)).hasMessageContaining("lacks entry 4");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerLossTearsOnlyWhatWasNotAcknowledged(int seed) {
    DiskCluster cluster = new DiskCluster(seed, 1);
    LogWriter writer = cluster.openWriter();
    List<String> sent = new ArrayList<>();
    List<String> acknowledged = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      String payload = i + "x".repeat(cluster.world.random().nextInt(9000));
      sent.add(payload);
      DiskCluster.append(writer, payload).thenRun(() -> acknowledged.add(payload));
      cluster.world.runFor(Duration.ofNanos(300_000));
      if (i == seed % 40) {
        cluster.disk(0).volume().beforeEachSync(cluster.disk(0)::losePower);
      }
    }
    cluster.run(100);
    cluster.writerMachine.kill();
    cluster.restart(0);
    List<String> replayed = cluster.sealAndReplay();
    assertThat(replayed.size()).isGreaterThanOrEqualTo(acknowledged.size());
    assertThat(replayed).isEqualTo(sent.subList(0, replayed.size()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void whatAKilledProcessLeftUnsyncedIsSyncedBeforeItCounts(int seed) {
    DiskCluster cluster = new DiskCluster(seed, 1);
    LogWriter writer = cluster.openWriter();
    cluster.write(writer, "a");
    cluster
        .disk(0)
        .volume()
        .beforeEachSync(() -> {
          cluster.disk(0).kill();
          throw new IOException("killed");
        });
    DiskCluster.append(writer, "b");
    cluster.run(50);
    cluster.writerMachine.kill();
    cluster.disk(0).volume().beforeEachSync(() -> {});
    cluster.restart(0);
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");

    cluster.disk(0).losePower();
    cluster.restart(0);
    assertThat(cluster.replay()).containsExactly("a", "b");
  }

  /** The kernel may have dropped the pages, and a later sync of that file would still succeed. */
  @Test
  void aFileWhoseSyncFailedIsNeverWrittenAgain() {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    cluster.write(writer, "a");
    String path = cluster.files(0, "log/").getFirst();
    cluster
        .disk(0)
        .volume()
        .beforeEachSync(() -> {
          throw new IOException("broken");
        });
    DiskCluster.append(writer, "b");
    cluster.run(50);
    byte[] atFailure = cluster.contents(0, path);
    cluster.disk(0).volume().beforeEachSync(() -> {});
    cluster.write(writer, "c");

    assertThat(cluster.contents(0, path)).isEqualTo(atFailure);
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b", "c");
  }

  @Test
  void noFlippedBitGivesAShorterOrDifferentLog() {
    DiskCluster original = new DiskCluster(1, 1);
    original.write(original.openWriter(), "first", "last");
    original.run(2000);
    original.writerMachine.kill();
    String path = original.files(0, "log/").getFirst();
    SimulatedVolume sound = original.disk(0).volume().copy();
    Segment open = original.log().segments.getLast();
    int refusals = 0;
    for (int position = 0; position < original.contents(0, path).length; position++) {
      SimulatedVolume damaged = sound.copy();
      damaged.flipBit(path, position);
      original.log().segments.set(0, open);
      original.restartWith(0, damaged);
      try {
        assertThat(original.sealAndReplay())
            .as("byte %d", position)
            .containsExactly("first", "last");
      } catch (CompletionException refusal) {
        refusals++;
      }
    }
    assertThat(refusals).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noZeroedSectorGivesAShorterLog(boolean anotherLogGoesOn) throws IOException {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    List<String> written = IntStream.range(0, 99).mapToObj(i -> "row " + i).toList();
    cluster.write(writer, written.toArray(String[]::new));
    cluster.writerMachine.kill();
    if (anotherLogGoesOn) {
      cluster.coordinator.logs.put(LEASE + 1, new ModelCoordinator.Log());
      LogWriter other = cluster.reader.openWriter(LEASE + 1);
      for (int i = 0; i < 100; i++) {
        cluster.write(other, "other");
        cluster.run(30);
      }
    }
    cluster.run(2000);

    assertNoZeroedSectorShortens(cluster, written);
  }

  private static void assertNoZeroedSectorShortens(DiskCluster cluster, List<String> written)
      throws IOException {
    String path = cluster.files(0, "log/").getFirst();
    SimulatedVolume sound = cluster.disk(0).volume().copy();
    Segment open = cluster.log().segments.getLast();
    int size = cluster.contents(0, path).length;

    for (int sector = 0; sector < size; sector += 4096) {
      SimulatedVolume damaged = sound.copy();
      FileBytes.write(damaged.open(path), sector, new byte[4096]);
      cluster.log().segments.set(0, open);
      cluster.restartWith(0, damaged);
      try {
        assertThat(cluster.sealAndReplay()).as("the sector at %d", sector).isEqualTo(written);
      } catch (CompletionException refusal) {
        assertThat(refusal).hasMessageContaining("too few disk nodes hold");
      }
    }
  }

  @Test
  void damageToTheLastWriteBeforeAStopIsNoticed() {
    DiskCluster cluster = new DiskCluster(1, 1);
    cluster.write(cluster.openWriter(), "first", "last");
    cluster.writerMachine.kill();
    cluster.disk(0).kill();
    cluster.damage(0, "last");
    cluster.restart(0);
    assertThatThrownBy(cluster::sealAndReplay).isInstanceOf(CompletionException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 99})
  void noZeroedSectorShortensAnOnlyCopyThatStoppedAtOnce(int rows) throws IOException {
    DiskCluster cluster = new DiskCluster(1, 1);
    List<String> written = IntStream.range(0, rows).mapToObj(i -> "row " + i).toList();
    cluster.write(cluster.openWriter(), written.toArray(String[]::new));
    cluster.writerMachine.kill();
    cluster.disk(0).kill();

    assertNoZeroedSectorShortens(cluster, written);
  }

  @Test
  void anUnreadableSectorIsRepairedLikeADamagedOne() {
    DiskCluster cluster = new DiskCluster(1, 3);
    List<String> written = IntStream.range(0, 99).mapToObj(i -> "row " + i).toList();
    cluster.write(cluster.openWriter(), written.toArray(String[]::new));
    cluster.run(3000);
    cluster.disk(0).volume().makeUnreadable(cluster.files(0, "log/").getFirst(), 4096);
    cluster.restart(0);
    cluster.awaitCaughtUp(0);
    cluster.run(30_000);

    cluster.disk(1).kill();
    cluster.disk(2).kill();
    assertThat(cluster.replay(REGION, 1, 0, 99)).isEqualTo(written);
  }

  @Test
  void anUnreadableEndDoesNotPassForATornOne() {
    DiskCluster cluster = new DiskCluster(1, 1);
    cluster.write(cluster.openWriter(), "a");
    cluster.disk(0).kill();
    cluster.disk(0).volume().makeUnreadable(cluster.files(0, "log/").getFirst(), 20);
    assertThatThrownBy(() -> cluster.restart(0)).hasRootCauseMessage("Input/output error");
  }

  @Test
  void aSharedReadKeepsRegionsApartAndEndsAfterAPage() {
    DiskCluster cluster = new DiskCluster(1, 1);
    List<byte[]> payloads = List.of(bytes("a"), bytes("x".repeat(3 << 20)), bytes("c"));
    cluster.world.await(
        cluster
            .openWriter()
            .append(
                IntStream.range(0, 3)
                    .mapToObj(i -> new LogRecord(i, 1, payloads.get(i)))
                    .toList()));
    List<ReadRecords> reads =
        IntStream.range(0, 3).mapToObj(i -> new ReadRecords(LEASE, i, 1, 0, 1, 1 << 20)).toList();

    var pages = cluster.ask(0, new ReadRecordsTogether(reads)).pages();

    assertThat(pages).hasSize(2);
    assertThat(pages.getFirst().items()).containsExactly(payloads.get(0));
    assertThat(pages.getLast().items()).containsExactly(payloads.get(1));
  }

  @Test
  void refusesAJournalOfAnotherVersion() throws IOException {
    DiskCluster cluster = new DiskCluster(1, 1);
    cluster.write(cluster.openWriter(), "a");
    Volume.File file = cluster.disk(0).volume().open(cluster.files(0, "log/").getFirst());
    FileBytes.write(file, 0, new FileHeader("TLOG", 2).encode());
    assertThatThrownBy(() -> cluster.restart(0)).hasMessageContaining("format version 2");
  }

  @Test
  void aDamagedEntryIsNeverServedAndIsReplaced() {
    DiskCluster cluster = new DiskCluster(1, 3);
    cluster.write(cluster.openWriter(), "first", "second", "third");
    cluster.feedThirdReplica();
    cluster.damage(0, "second");
    assertThatThrownBy(() -> cluster.ask(0, new ReadRecords(LEASE, REGION, 1, 1, 3, 1 << 20)))
        .hasMessageContaining("damaged");
    assertThat(cluster.replay(REGION, 1, 0, 3)).containsExactly("first", "second", "third");

    cluster.run(5000);
    cluster.disk(1).kill();
    cluster.disk(2).kill();
    cluster.restart(0);
    assertThat(cluster.replay(REGION, 1, 0, 3)).containsExactly("first", "second", "third");
  }

  @Test
  void theScrubFindsDamageThatNobodyReads() {
    DiskCluster cluster = new DiskCluster(1, 3);
    cluster.write(cluster.openWriter(), "first", "second");
    cluster.run(5000);
    cluster.damage(0, "first");
    cluster.run(30_000);
    cluster.disk(1).kill();
    cluster.disk(2).kill();
    assertThat(cluster.replay(REGION, 1, 0, 2)).containsExactly("first", "second");
  }

  @Test
  void anEmptiedDiskIsNotReadyUntilItHasItsSegmentsBack() {
    DiskCluster cluster = new DiskCluster(1, 3);
    cluster.write(cluster.openWriter(), "a", "b");
    cluster.writerMachine.pause();
    cluster.restartWith(0, new SimulatedVolume());
    cluster.run(10_000);
    assertThat(cluster.node(0).isReady()).as("ready while its old segment is open").isFalse();

    cluster.writerMachine.resume();
    cluster.awaitCaughtUp(0);
    assertThat(cluster.ask(0, new FenceLog(LEASE, 0)).intactEnd()).isEqualTo(2);
  }

  @Test
  void deletesTrimmedFilesAlsoOnADiskThatWasAway() {
    DiskCluster cluster = new DiskCluster(1, 3);
    LogWriter writer = cluster.openWriter();
    for (int i = 0; i < 100; i++) {
      cluster.write(writer, "x".repeat(10_000));
      cluster.feedThirdReplica();
    }
    cluster.write(writer, "kept");
    cluster.run(5000);
    assertThat(cluster.files(0, "log/")).hasSizeGreaterThan(10);

    cluster.disk(0).kill();
    cluster.log().trimmedBefore = 100;
    cluster.run(5000);
    cluster.restart(0);
    cluster.run(5000);
    for (int disk = 0; disk < 3; disk++) {
      assertThat(cluster.files(disk, "log/")).hasSize(1);
    }
    assertThat(cluster.sealAndReplay()).containsExactly("kept");
    assertThatThrownBy(() -> cluster.replay(REGION, 1, 99, 101))
        .hasMessageContaining("lacks entry 99");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFileThatIsWrittenOverGivesOnlyItsNewEntries(int seed) {
    DiskCluster cluster = new DiskCluster(seed, 1);
    LogWriter writer = cluster.openWriter();
    List<String> written = new ArrayList<>();
    Map<String, Integer> firstSizes = new HashMap<>();
    boolean reused = false;
    // Now and then the journal needs a file just before one is freed, and has to make a new one.
    for (int i = 0; i < 250 + seed || (!reused && i < 275 + seed); i++) {
      written.add(i + "x".repeat(3000));
      cluster.write(writer, written.getLast());
      cluster.log().trimmedBefore = Math.max(0, i - 10);
      cluster.run(50);
      String newest = cluster.files(0, "log/").getLast();
      reused =
          firstSizes.computeIfAbsent(newest, _ -> cluster.contents(0, newest).length)
              >= DiskSettings.SMALL.journalFileBytes();
    }
    assertThat(reused).as("the newest file was of full size from its start").isTrue();
    cluster.disk(0).losePower();
    cluster.writerMachine.kill();
    cluster.restart(0);
    assertThat(cluster.sealAndReplay())
        .isEqualTo(written.subList(written.size() - 11, written.size()));
  }

  @Test
  void aSlowJournalTakesLittleMoreThanItKeepsAlsoAfterABurst() {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    long burst = 50;
    for (int i = 0; i < burst; i++) {
      cluster.write(writer, "x".repeat(10_000));
    }
    for (int second = 0; second < 600; second++) {
      cluster.write(writer, "x".repeat(100));
      cluster.log().trimmedBefore = burst + Math.max(0, second - 30);
      cluster.run(1000);
      if (second > 150) {
        int bytes =
            cluster.files(0, "log/").stream()
                .mapToInt(path -> cluster.contents(0, path).length)
                .sum();
        assertThat(bytes).isLessThan(DiskSettings.SMALL.journalFileBytes() / 2);
      }
    }
  }

  @Test
  void anIdleJournalWithNothingToKeepTakesNoSpace() {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    cluster.write(writer, "x".repeat(100_000), "x".repeat(100_000), "x");
    cluster.log().trimmedBefore = 3;
    cluster.run(10_000);
    assertThat(cluster.files(0, "log/")).isEmpty();
    cluster.write(writer, "a");
    assertThat(cluster.sealAndReplay()).containsExactly("a");
  }

  static IntStream seeds() {
    return IntStream.range(0, 80);
  }
}
