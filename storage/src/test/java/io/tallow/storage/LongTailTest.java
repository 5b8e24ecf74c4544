package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.scan.ScanResult;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.LogSpan;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A region opens with a tail that a node with far more memory has left. */
class LongTailTest {
  private static final int LIMIT = 256 << 10;
  private static final int ROWS_PER_ENTRY = 1000;

  private final Bench bench = new Bench(LIMIT);

  @Test
  void itIsFlushedInPartsAndCommittedOnceBeforeItServes() {
    leaveTail(300);

    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);

    assertThat(bench.mostUnflushedBytes).isLessThan(2 * LIMIT);
    assertThat(bench.asked(CommitManifest.class))
        .singleElement()
        .matches(commit -> commit.previous() == null && commit.flushedBefore() != null);
    assertThat(rows()).isEqualTo(300 * ROWS_PER_ENTRY);
  }

  @Test
  void theRegionDoesNotServeFromPartsThatWereNotCommitted() {
    leaveTail(100);
    bench.acceptsCommit = _ -> false;
    bench.neverAccepted = true;

    assertThat(stateAfterAWhile()).isEqualTo(RegionState.OPENING);
    assertThat(bench.asked(CommitManifest.class)).hasSizeGreaterThan(1);

    bench.acceptsCommit = _ -> true;
    bench.neverAccepted = false;
    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);
    assertThat(rows()).isEqualTo(100 * ROWS_PER_ENTRY);
  }

  @Test
  void onFullDisksItWaitsWithinItsMemory() {
    leaveTail(100);
    bench.roomForObjects = 0;

    assertThat(stateAfterAWhile()).isEqualTo(RegionState.OPENING);
    assertThat(bench.mostUnflushedBytes).isLessThan(2 * LIMIT);
    List<BeginRewrite> tries = bench.asked(BeginRewrite.class);
    assertThat(tries).contains(tries.getFirst().takenBack());

    bench.roomForObjects = Integer.MAX_VALUE;
    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);
    assertThat(rows()).isEqualTo(100 * ROWS_PER_ENTRY);
  }

  @Test
  void aTryThatFillsTheDisksGivesItsRoomBack() {
    leaveTail(100);
    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);
    int needed = bench.objects.size();
    bench.closeRegion(1);
    bench.objects.clear();

    bench.roomForObjects = needed - 1;
    assertThat(stateAfterAWhile(2)).isEqualTo(RegionState.OPENING);
    bench.roomForObjects = needed;

    assertThat(stateAfterAWhile(2)).isEqualTo(RegionState.SERVING);
    assertThat(rows()).isEqualTo(100 * ROWS_PER_ENTRY);
  }

  @Test
  void whileItsFlushIsHeldBackItIsNotReplayedAgain() {
    leaveTail(100);
    bench.permitsRewrites = false;
    assertThat(stateAfterAWhile()).isEqualTo(RegionState.OPENING);
    int reads = bench.logReads;

    assertThat(stateAfterAWhile()).isEqualTo(RegionState.OPENING);
    assertThat(bench.logReads).isEqualTo(reads);

    bench.permitsRewrites = true;
    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);
  }

  @Test
  @ExpectedToFail(
      value = "its rows do not fit, and the leader holds back the flush that would store them",
      withExceptions = AssertionError.class)
  void itServesWhileItsFlushIsHeldBack() {
    leaveTail(100);
    bench.permitsRewrites = false;

    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);
  }

  @Test
  void aTailThatFitsNeedsNoRoomOnTheDisks() {
    leaveTail(10);
    bench.roomForObjects = 0;

    assertThat(stateAfterAWhile()).isEqualTo(RegionState.SERVING);
    assertThat(rows()).isEqualTo(10 * ROWS_PER_ENTRY);
  }

  private void leaveTail(int entries) {
    var row = new RowBuilder();
    row.integerField(1, 7);
    for (int entry = 0; entry < entries; entry++) {
      var rows = new RowBatchWriter(TableSchema.NO_TAG, 64);
      for (int i = 0; i < ROWS_PER_ENTRY; i++) {
        rows.append(row, (long) entry * ROWS_PER_ENTRY + i);
      }
      bench.earlierLog.add(rows.toBytes());
    }
    bench.replay = List.of(new LogSpan(0, 0, entries, List.of()));
  }

  private RegionState stateAfterAWhile() {
    return stateAfterAWhile(1);
  }

  private RegionState stateAfterAWhile(long index) {
    bench.serve(index);
    bench.world.runFor(Duration.ofSeconds(2));
    return bench.serve(index).state();
  }

  private long rows() {
    var counted = (ScanResult.Partial) bench.world.await(bench.countRows(1)).result();
    return counted.states().getFirst().cells()[0];
  }
}
