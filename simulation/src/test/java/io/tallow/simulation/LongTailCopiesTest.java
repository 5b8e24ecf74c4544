package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with little memory copy a log that larger ones have written. */
final class LongTailCopiesTest extends SqlStage {
  private static final String SUMS = "SELECT count(*), sum(n)::bigint, count(DISTINCT k) FROM t";
  private static final int ROWS = 60_000;
  private static final long SMALL = 512 << 10;

  @TempDir Path folder;

  LongTailCopiesTest() {
    super(new Stage(1, Duration.ofMinutes(30), cluster -> cluster.flushBytes = 32 << 20));
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (regions = 1, ttl = '1 year')",
        viewWithTtl("none"));
  }

  @Test
  void aBackupStoresItsFirstObjectsBeforeItHasReadAllOfTheLog() {
    writeTail();
    var isHeld = new AtomicBoolean();
    var release =
        stage.cluster.holdStorageRequests(request -> {
          isHeld.compareAndSet(false, request instanceof RegionRequest.Rebuild);
          return request instanceof RegionRequest.Rebuild;
        });
    long backup = stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
    stage.until("the checkpoint", isHeld::get);
    restartWithLessMemory();

    var storedAtLastRead = new AtomicLong();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof DiskRequest.ReadRecords) {
            storedAtLastRead.set(bytesInFolder());
          }
        });
    release.complete(null);
    stage.until("the backup", () -> stage.ledger().result(backup) != null);

    assertThat(stage.ledger().result(backup).failure()).isNull();
    assertThat(storedAtLastRead.get()).isGreaterThan(SMALL);
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), Ttl.KEEP)).failure())
        .isNull();
    assertCopyIsWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveIsRestoredWhole(boolean attaches) {
    StageArchive archive = StageArchive.start(stage, folder);
    writeTail();
    var moment = archive.moment();
    archive.awaitRound();
    restartWithLessMemory();

    assertThat(archive.tryRestore("copy", DATABASE, moment, null, attaches)).isEmpty();
    archive.awaitFetches();

    assertCopyIsWhole();
  }

  private void writeTail() {
    for (int first = 0; first < ROWS; first += 2000) {
      run(
          "INSERT INTO t SELECT now(), md5(n::text) || md5('x' || n), n FROM generate_series(%d, %d) n"
              .formatted(first + 1, first + 2000));
    }
  }

  private void restartWithLessMemory() {
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    stage.cluster.unflushedLimit = SMALL;
    owners.forEach(Machine::kill);
    owners.forEach(stage.cluster::bootIfDown);
    assertThat(count("t")).isEqualTo(ROWS);
  }

  private void assertCopyIsWhole() {
    assertThat(client.decide("copy", SUMS).rows().rows()).isEqualTo(rows(SUMS));
    assertThat(client.decide("copy", "SELECT sum(n)::bigint FROM v").rows().rows())
        .isEqualTo(rows("SELECT sum(n)::bigint FROM t"));
  }

  private long bytesInFolder() {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().isFile() ? file.toFile().length() : 0).sum();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
