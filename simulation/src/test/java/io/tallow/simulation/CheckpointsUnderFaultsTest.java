package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionCheckpoint;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checkpoints amid random blocks, corrections, views, moves, splits and faults (S26). */
final class CheckpointsUnderFaultsTest {
  private static final int SEEDS = Integer.getInteger("tallow.seeds", 6);

  @TempDir Path folders;

  private final AtomicInteger compared = new AtomicInteger();

  /** A mistake in what a storage node is told of a region. */
  enum Fault {
    LOGS_ARE_LEFT_OUT,
    STAGES_ARE_ALWAYS_DISCARDED,
    BLOCKS_ROWS_ARE_NOT_STORED_AGAIN,
    LOGS_ARE_NOT_CUT,
    LOGS_ARE_CUT_BY_STAMPS_ALONE,
    SUCCESSORS_LOGS_ARE_LEFT_OUT;

    Request<?> plantIn(Request<?> request) {
      return switch (request) {
        case RegionRequest.Rebuild was ->
            new RegionRequest.Rebuild(
                was.folder(), was.backupId(), was.filedUnder(), plantIn(was.region()));
        case ArchiveRequest.RecoverRegion(
                var folder,
                var source,
                long regionId,
                var placement,
                boolean attaches) ->
            new ArchiveRequest.RecoverRegion(
                folder,
                new Archived.Region(
                    plantIn(source.checkpoint()), source.listing(), source.pieces()),
                regionId,
                placement,
                attaches);
        default -> request;
      };
    }

    private RegionCheckpoint plantIn(RegionCheckpoint was) {
      List<LogSpan> logs =
          was.logs().stream()
              .filter(span -> this != LOGS_ARE_LEFT_OUT)
              .filter(span -> this != SUCCESSORS_LOGS_ARE_LEFT_OUT || span.epoch() <= was.epoch())
              .toList();
      return new RegionCheckpoint(
          this == LOGS_ARE_NOT_CUT ? Long.MAX_VALUE : was.stamp(),
          this == LOGS_ARE_NOT_CUT || this == LOGS_ARE_CUT_BY_STAMPS_ALONE
              ? new LeaderTime(was.cut().clock(), Long.MAX_VALUE)
              : was.cut(),
          was.nowNanos(),
          was.regionId(),
          was.epoch(),
          was.range(),
          was.schema(),
          was.placement(),
          was.manifest(),
          logs,
          this == STAGES_ARE_ALWAYS_DISCARDED ? 0 : was.correction(),
          this == BLOCKS_ROWS_ARE_NOT_STORED_AGAIN ? null : was.blockRows());
    }
  }

  @Test
  void everyBackupRestoresOneStateOfTheModel() {
    assertThat(
            LongStream.range(0, SEEDS)
                .map(i -> Simulation.FIRST_SEED_WITH_SQL + i)
                .parallel()
                .mapToObj(seed -> failureOf(seed, null))
                .flatMap(Optional::stream)
                .toList())
        .isEmpty();
    assertThat(compared.get()).isGreaterThan(20 * SEEDS);
  }

  /** {@link CheckpointsTest} plants the others, whose moments take many seeds to meet. */
  @Test
  void aPlantedFaultIsCaught() {
    assertThat(failureOf(Simulation.FIRST_SEED_WITH_SQL, Fault.LOGS_ARE_LEFT_OUT))
        .get()
        .asString()
        .contains(Invariant.A_BACKUP_IS_ONE_MOMENT.name());
  }

  private Optional<String> failureOf(long seed, Fault fault) {
    var run = new Simulation(seed);
    if (fault != null) {
      run.cluster.rewriteStorageRequests(fault::plantIn);
    }
    var backups = new RandomBackups(run, folders.resolve("seed" + seed));
    try {
      run.start();
      run.disturb();
      run.repeat(250, backups::begin);
      run.world.runFor(Simulation.FAULTY_TIME);
      run.finish();
      compared.addAndGet(backups.restoreAndCompare());
      return Optional.empty();
    } catch (AssertionError violation) {
      return Optional.of("seed " + seed + ": " + violation.getMessage());
    }
  }
}
