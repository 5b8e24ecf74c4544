package io.tallow.storage.drill;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.client.QuorumLog;
import io.tallow.disk.client.ReplicatedObjects;
import io.tallow.engine.ColumnarEngine;
import io.tallow.model.KeyRange;
import io.tallow.model.scan.ScanPlan;
import io.tallow.storage.StorageNode;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.config.StorageConfig;
import io.tallow.wire.Caller;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.peers.PeerNetwork;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Volume;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Has a real storage node inherit, write and scan a few regions, over and over. A node that has
 * just started is the emptiest, so it is handed regions at once, and their clients would wait while
 * its code loads. And one that has run for days may never have inherited anything.
 */
public final class StorageDrill {
  private static final int REGIONS = 8;

  /** The JVM compiles a method after 200 calls. */
  private static final int EPOCHS = 27;

  private static final int EPOCHS_BETWEEN_FLUSHES = 9;
  private static final int HISTORY_SECONDS = 300;
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final Loop loop;
  private final long now;
  private final byte[] rows;
  private final List<ScanPlan> plans;
  private final PaperCluster cluster;
  private final Network network;
  private final StorageNode node;
  private int answers;

  /** The volume is not touched. The node runs until the loop is closed. */
  public StorageDrill(Loop loop, Volume volume) {
    this.loop = loop;
    now = loop.wallNanos();
    rows = Sample.rows(now, 2);
    plans = Sample.plans(now);
    cluster = new PaperCluster(loop, rows);
    network = new PeerNetwork(loop, cluster);
    var coordinator =
        new CoordinatorClient(
            loop, network, List.of(PaperCluster.identity(Role.COORDINATOR, 4).address()));
    node =
        new StorageNode(
            new Environment(loop, network, volume),
            StorageConfig.of(
                PaperCluster.NODE, HeapShare.LEAST_HEAP, StorageConfig.DEFAULT_FLUSH_AGE),
            coordinator,
            new QuorumLog(loop, network, coordinator),
            new ReplicatedObjects(loop, network),
            new ColumnarEngine(
                loop.workers(), 2, HeapShare.ofEngine(HeapShare.LEAST_HEAP), loop::nanoTime),
            new SharedWorkers(loop, 1));
  }

  /** Gives the number of scans that were answered. Call it on the loop. */
  public CompletableFuture<Integer> run() {
    node.start();
    CompletableFuture<?> done = ready();
    for (long each = 1; each <= EPOCHS; each++) {
      long epoch = each;
      done = done.thenCompose(_ -> serve(epoch));
    }
    return done.thenApply(_ -> answers);
  }

  private CompletableFuture<?> ready() {
    return node.isReady()
        ? completedFuture(node)
        : loop.sleep(Duration.ofMillis(1)).thenCompose(_ -> ready());
  }

  private CompletableFuture<?> serve(long epoch) {
    List<Target> targets =
        LongStream.rangeClosed(1, REGIONS)
            .mapToObj(id -> new Target(id, epoch, Sample.TABLE.id(), 1))
            .toList();
    List<RegionSpec> specs = targets.stream().map(this::spec).toList();
    byte[] batch = epoch == 1 ? Sample.rows(now, HISTORY_SECONDS) : rows;
    return ask(new StorageRequest.ApplyRegions(PaperCluster.LEASE, specs, List.of(), List.of()))
        .thenCompose(_ -> forEach(targets, target -> use(target, batch)))
        .thenCompose(_ ->
            epoch % EPOCHS_BETWEEN_FLUSHES == 1
                ? ask(new StorageRequest.Flush(targets, false, false))
                : completedFuture(Outcome.DONE))
        .thenCompose(_ ->
            forEach(
                targets,
                target -> ask(new RegionRequest.WarmUp(target, PaperCluster.NODE.address()))));
  }

  private RegionSpec spec(Target target) {
    long id = target.regionId();
    var segment = new Segment(1, PaperCluster.LEASE, 0, Segment.OPEN, PaperCluster.DISKS.disks());
    return new RegionSpec(
        id,
        target.epoch(),
        target.epoch(),
        RegionSpec.Goal.SERVE,
        KeyRange.ALL,
        Sample.TABLE,
        id % 2 == 0 ? RegionSpec.Mark.NONE : RegionSpec.Mark.ADDITIVE,
        PaperCluster.DISKS,
        cluster.manifestOf(id),
        List.of(new LogSpan(target.epoch() - 1, 0, Integer.MAX_VALUE, List.of(segment))),
        PaperCluster.NODE.address());
  }

  private CompletableFuture<?> use(Target target, byte[] batch) {
    ScanPlan plan = plans.get((int) (target.regionId() % plans.size()));
    return ask(new StorageRequest.Write(List.of(new StorageRequest.Batch(target, batch))))
        .thenCompose(_ -> ask(new StorageRequest.Scan(List.of(target), plan, Caller.NONE, false)))
        .thenAccept(scanned -> answers += scanned.outcome() == Outcome.DONE ? 1 : 0);
  }

  private static CompletableFuture<?> forEach(
      List<Target> targets, Function<Target, CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
        targets.stream().map(action).toArray(CompletableFuture<?>[]::new));
  }

  private <R> CompletableFuture<R> ask(StorageRequest<R> request) {
    return network.call(PaperCluster.NODE.address(), request, LIMIT);
  }
}
