package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.disks.RestoreCopies;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.engine.object.CacheRoom;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.PageCache;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.StoredObject;
import io.tallow.model.ObjectName;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.DiskRequest.TakeStock;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts what the disk nodes hold at the moment when the status first shows a healthy cluster. From
 * then on two hosts may be destroyed, so everything that is still needed must have three copies.
 */
final class CopyCount {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Stage stage;
  private final Network network;
  private final boolean isMovingCopies;
  private final Map<Machine, Stock> stocks = new LinkedHashMap<>();

  private CopyCount(Stage stage) {
    this.stage = stage;
    isMovingCopies = stage.running(RestoreCopies.TYPE) != null;
    Machine asker = stage.world.machine("counter");
    asker.kill();
    network = asker.boot().network();
  }

  static void checkOnceHealthy(Stage stage) {
    long deadline = stage.world.nanoTime() + Duration.ofSeconds(60).toNanos();
    for (Reports.Nodes status = status(stage); !isHealthy(status); status = status(stage)) {
      assertThat(stage.world.nanoTime()).as("health, but %s", status).isLessThan(deadline);
      stage.world.runFor(Duration.ofMillis(50));
    }
    new CopyCount(stage).check();
  }

  private static Reports.Nodes status(Stage stage) {
    return stage.await(stage.ask(new AdminRequest.ListNodes()));
  }

  /** The ideal log has no arbiter, which the status names as a risk. */
  private static boolean isHealthy(Reports.Nodes status) {
    return status.nodes().stream().allMatch(node -> node.state().equals("up"))
        && status.secondFailureRisks().stream().allMatch(risk -> risk.contains("arbiter"));
  }

  /** What is committed or let go while the disks are being asked is left out. */
  private void check() {
    List<Region> regions = List.copyOf(stage.state().regions().all());
    List<Lease> leases = List.copyOf(stage.state().leases().all());
    for (Machine disk : stage.cluster.machines(Role.DISK)) {
      stocks.put(disk, stage.await(network.call(disk.address(), new TakeStock(null), TIMEOUT)));
    }
    regions.forEach(this::checkObjects);
    leases.forEach(lease -> lease.segments().forEach(this::checkEntries));
  }

  private void checkObjects(Region region) {
    ObjectName manifest = region.contents().manifest();
    if (manifest == null || !isUnchanged(region)) {
      return;
    }
    requireThreeCopies(region, manifest);
    Address source = holders(region, manifest).getFirst().address();
    byte[] bytes =
        stage.await(
            network
                .call(source, new GetObject(region.id(), manifest, 0, -1), TIMEOUT)
                .exceptionally(_ -> null));
    if (isUnchanged(region)) {
      Manifest.decode(manifest, bytes, RegionObjects.NONE, new PageCache(new CacheRoom(), 0))
          .allObjects()
          .stream()
          .map(StoredObject::name)
          .filter(name -> !isGivenUp(region, name))
          .forEach(name -> requireThreeCopies(region, name));
    }
  }

  /** A split's child opens its parent's manifest, and deletes the other child's objects. */
  private boolean isGivenUp(Region region, ObjectName name) {
    return stocks.values().stream()
        .flatMap(stock -> stock.folders().stream())
        .filter(folder -> folder.regionId() == region.id() && folder.retention() != null)
        .anyMatch(folder ->
            !folder.retention().live().contains(name)
                && name.compareTo(folder.retention().bound()) < 0);
  }

  private boolean isUnchanged(Region region) {
    Region now = stage.state().regions().find(region.id());
    return now != null && region.contents().manifest().equals(now.contents().manifest());
  }

  private void requireThreeCopies(Region region, ObjectName name) {
    assertThat(holders(region, name).size())
        .as("copies of %s of region %d", name, region.id())
        .isGreaterThanOrEqualTo(3);
  }

  /**
   * Readers ask only a region's own disks. But while copies are moved, a former disk counts too.
   */
  private List<Machine> holders(Region region, ObjectName name) {
    return stocks.keySet().stream()
        .filter(disk -> isMovingCopies || region.contents().disks().contains(disk.address().host()))
        .filter(disk ->
            stocks.get(disk).folders().stream()
                .anyMatch(
                    folder -> folder.regionId() == region.id() && folder.names().contains(name)))
        .toList();
  }

  private void checkEntries(Segment segment) {
    Lease lease = stage.state().leases().find(segment.lease());
    if (lease == null || segment.withdrawn() || segment.endEntry() == Segment.OPEN) {
      return;
    }
    long first = Math.max(segment.firstEntry(), stage.state().retainedFrom(lease));
    for (long entry = first; entry < segment.endEntry(); entry++) {
      assertThat(copiesOf(lease.id(), entry))
          .as("copies of entry %d of lease %d", entry, lease.id())
          .isGreaterThanOrEqualTo(3);
    }
  }

  private long copiesOf(long lease, long entry) {
    return stocks.values().stream()
        .flatMap(stock -> stock.logs().stream())
        .filter(log -> log.lease() == lease)
        .flatMap(log -> log.runs().stream())
        .filter(run -> run.firstEntry() <= entry && entry < run.endEntry())
        .count();
  }
}
