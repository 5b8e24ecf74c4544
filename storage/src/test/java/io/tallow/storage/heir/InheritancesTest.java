package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.ObjectStore;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import io.tallow.wire.Briefing;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.StorageRequest.Brief;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class InheritancesTest implements ObjectStore {
  private static final ObjectName OBJECT = new ObjectName(1, 0);
  private static final ObjectPart PAGE = new ObjectPart(OBJECT, 100, 1000);
  private static final ObjectPart INDEX = new ObjectPart(OBJECT, 1100, 10);
  private static final Briefing.Flushed FLUSHED = new Briefing.Flushed(1, 0);

  private final World world = new World(1);
  private long spareBytes = 1 << 20;
  private int reads;
  private final Loop loop = world.machine("heir").boot().loop();
  private final Inheritances inheritances =
      new Inheritances(loop, this, null, new BackgroundBudget(loop), () -> spareBytes, null);

  @Test
  void neighbouringPartsComeInOneReadAndOnlyOnce() {
    brief(7, PAGE, INDEX);
    brief(7, PAGE, INDEX);

    assertThat(reads).isEqualTo(1);
    assertThat(inheritances.partsOf(7).get(PAGE)).isEqualTo(bytes(100, 1000));
    assertThat(inheritances.partsOf(7).get(INDEX)).isEqualTo(bytes(1100, 10));
    assertThat(inheritances.partsOf(8).get(PAGE)).isNull();
  }

  @Test
  void manyRegionsAreFilledInAFewTurns() {
    List<ObjectPart> parts =
        IntStream.range(0, 8).mapToObj(i -> new ObjectPart(new ObjectName(1, i), 0, 10)).toList();
    var hot = new Briefing.Hot(new Placement(1, List.of()), new int[0], parts, List.of(), null);
    List<Briefing> briefings =
        LongStream.range(0, 80).mapToObj(id -> new Briefing(id, FLUSHED, hot, List.of())).toList();
    inheritances.brief(new Brief(briefings, false));
    world.runFor(Duration.ofMillis(100));

    assertThat(reads).isEqualTo(80 * 8);
  }

  @Test
  void itHoldsOnlyWhatTheNodeCanSpareAndGivesThatUpWhenRowsNeedIt() {
    spareBytes = 2500;
    brief(7, PAGE);
    brief(8, PAGE);
    brief(9, PAGE);
    assertThat(heldBytes()).isEqualTo(2000);

    spareBytes = 1500;
    inheritances.giveWay();

    assertThat(heldBytes()).isEqualTo(1000);
  }

  @Test
  void pagesGiveWayBeforeAnyRegionsLogDoes() {
    var rows = new Briefing.Rows(1, 0, 1, new long[] {0}, List.of(new byte[100]));
    inheritances.brief(new Brief(List.of(new Briefing(7, FLUSHED, null, List.of(rows))), false));
    double ofLog = heldBytes();
    brief(7, INDEX, PAGE);
    brief(8, INDEX, PAGE);

    spareBytes = 500;
    inheritances.giveWay();

    assertThat(heldBytes()).isEqualTo(ofLog + 2 * INDEX.length());
  }

  @Test
  void rowsTakeTheRoomOfPages() {
    spareBytes = 2500;
    brief(7, PAGE);
    brief(8, PAGE);
    var rows = new Briefing.Rows(1, 0, 1, new long[] {0}, List.of(new byte[900]));
    inheritances.brief(new Brief(List.of(new Briefing(7, FLUSHED, null, List.of(rows))), false));

    assertThat(heldBytes()).isLessThan((double) spareBytes);
    assertThat(inheritances.read(7, new LogSpan(1, 0, 1, List.of()), 1000).join().payloads())
        .hasSize(1);
  }

  @Test
  void itForgetsPartsAndRegionsThatAreNoLongerNamed() {
    inheritances.start();
    brief(7, PAGE, INDEX);
    brief(7, INDEX);
    assertThat(heldBytes()).isEqualTo(10);

    world.runFor(Duration.ofSeconds(20));

    assertThat(heldBytes()).isZero();
    var reply =
        inheritances.brief(new Brief(List.of(new Briefing(7, FLUSHED, null, List.of())), false));
    assertThat(reply.join().unknown()).containsExactly(7L);
  }

  private void brief(long regionId, ObjectPart... parts) {
    var hot =
        new Briefing.Hot(new Placement(1, List.of()), new int[0], List.of(parts), List.of(), null);
    inheritances.brief(new Brief(List.of(new Briefing(regionId, FLUSHED, hot, List.of())), false));
    world.runFor(Duration.ofMillis(100));
  }

  private double heldBytes() {
    return inheritances.metrics().getLast().value();
  }

  private static byte[] bytes(int offset, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) (offset + i);
    }
    return bytes;
  }

  @Override
  public CompletableFuture<byte[]> get(
      Placement placement, long regionId, ObjectName name, int offset, int length) {
    reads++;
    return completedFuture(bytes(offset, length));
  }

  @Override
  public CompletableFuture<Done> put(
      Placement placement, long regionId, ObjectName name, byte[] bytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Done> retain(
      Placement placement, long regionId, List<ObjectName> live, ObjectName bound) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Done> link(
      Placement placement, long parentId, long childId, List<ObjectName> names) {
    throw new UnsupportedOperationException();
  }
}
