package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.scan.ScanResult;
import io.tallow.storage.region.Change;
import io.tallow.wire.Briefing;
import io.tallow.wire.ChangeId;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The node is heir to a region whose owner has logged one row in each of the entries 3 and 4. The
 * disks have nothing, so a row that a query finds has come through the heir.
 */
final class OpenHeirTest {
  private static final long EPOCH = 0;

  private final Bench bench = new Bench(64 << 20);

  @Test
  void itServesAndWritesNothingBeforeItsOrders() {
    for (int i = 0; i < 100; i++) {
      brief(KeyRange.ALL);
      bench.confirmTime();
      bench.world.runFor(Duration.ofSeconds(4));
    }

    assertThat(bench.metric("tallow_storage_heir_regions_open")).isOne();
    assertThat(bench.world.await(bench.scan(1))).isEqualTo(Outcome.NOT_SERVING);
    assertThat(bench.world.await(bench.write(1, 1))).isEqualTo(Outcome.NOT_SERVING);
    assertThat(bench.objects).isEmpty();
    assertThat(bench.asked(CoordinatorRequest.BeginRewrite.class)).isEmpty();
    assertThat(bench.engine.memtableBytes()).isZero();
  }

  @Test
  void itTakesOverWithTheRowsAndTheirIds() {
    brief(KeyRange.ALL);
    takeOver(0, 9);

    assertThat(bench.metric("tallow_storage_takeovers_total")).isOne();
    assertThat(rows()).isEqualTo(2);
    assertThat(bench.engine.unflushedBytes()).isPositive();
    var resend =
        new StorageRequest.Batch(
            new StorageRequest.Target(Bench.REGION, 1, Bench.schema(1).id(), 1),
            rowOf(4),
            null,
            idOf(4),
            new StorageRequest.TryMark(EPOCH, 0),
            true);
    assertThat(bench.world.await(bench.send(new StorageRequest.Write(List.of(resend)))).outcomes())
        .containsExactly(Outcome.DONE);
    assertThat(bench.entries).as("entries that the resend has logged").isZero();
  }

  @Test
  void aRowThatTheCommittedLogLacksIsNotServed() {
    brief(KeyRange.ALL);
    takeOver(4, 9);

    assertOpenedAfresh();
  }

  @Test
  void norAreTheRowsOfAnotherRange() {
    brief(new KeyRange(0, Long.MAX_VALUE));
    takeOver(0, 9);

    assertOpenedAfresh();
  }

  @Test
  void itOpensNoMoreIdleRegionsThanItHasRoomFor() {
    var small = new Bench(1 << 20);
    List<Briefing> idle =
        LongStream.range(0, 1000)
            .mapToObj(id ->
                new Briefing(id, new Briefing.Flushed(EPOCH, 0), hotOf(KeyRange.ALL), List.of()))
            .toList();
    small.world.await(small.send(new StorageRequest.Brief(idle, false)));
    small.world.runFor(Duration.ofSeconds(10));

    assertThat(small.metric("tallow_storage_heir_regions")).isEqualTo(1000);
    assertThat(small.metric("tallow_storage_heir_regions_open")).isBetween(200.0, 256.0);
  }

  @Test
  void anHeirThatIsForgottenGivesItsMemoryBack() {
    brief(KeyRange.ALL);
    assertThat(bench.metric("tallow_storage_heir_bytes")).isPositive();
    bench.world.runFor(Duration.ofSeconds(20));

    assertThat(bench.metric("tallow_storage_heir_bytes")).isZero();
    assertThat(bench.engine.memtableBytes()).isZero();
  }

  private void assertOpenedAfresh() {
    assertThat(bench.metric("tallow_storage_takeovers_total")).isZero();
    assertThat(rows()).isZero();
    assertThat(bench.engine.memtableBytes()).isZero();
  }

  private static Briefing.Hot hotOf(KeyRange range) {
    return new Briefing.Hot(
        new Placement(1, List.of()),
        new int[0],
        List.of(),
        List.of(),
        new Briefing.Origin(range, EPOCH, null, 0));
  }

  private void brief(KeyRange range) {
    var rows =
        new Briefing.Rows(EPOCH, 0, 5, new long[] {3, 4}, List.of(payloadOf(3), payloadOf(4)));
    var briefing =
        new Briefing(Bench.REGION, new Briefing.Flushed(EPOCH, 0), hotOf(range), List.of(rows));
    bench.world.await(bench.send(new StorageRequest.Brief(List.of(briefing), true)));
  }

  private void takeOver(long firstEntry, long endEntry) {
    bench.replay = List.of(new LogSpan(EPOCH, firstEntry, endEntry, List.of()));
    assertThat(bench.serve(1).state()).isEqualTo(StorageRequest.RegionState.SERVING);
  }

  private long rows() {
    var groups = (ScanResult.Partial) bench.world.await(bench.countRows(1)).result();
    return groups.size() == 0 ? 0 : groups.states().getFirst().cells()[0];
  }

  private static byte[] payloadOf(long entry) {
    return new Change(Change.Kind.ROWS, idOf(entry), 0, rowOf(entry)).toPayload(0, null, false);
  }

  private static ChangeId idOf(long entry) {
    return new ChangeId(1, entry);
  }

  private static byte[] rowOf(long entry) {
    RowBuilder row = new RowBuilder();
    row.integerField(1, entry);
    RowBatchWriter rows = new RowBatchWriter(TableSchema.NO_TAG, 64);
    rows.append(row, entry);
    return rows.toBytes();
  }
}
