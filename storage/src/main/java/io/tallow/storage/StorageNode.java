package io.tallow.storage;

import io.tallow.disk.ObjectStore;
import io.tallow.disk.SharedLog;
import io.tallow.engine.Engine;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.Room;
import io.tallow.model.version.VersionRange;
import io.tallow.storage.config.StorageConfig;
import io.tallow.storage.heir.Follower;
import io.tallow.storage.heir.Inheritances;
import io.tallow.storage.region.OpenHeir;
import io.tallow.storage.region.RemoteReads;
import io.tallow.storage.region.ReplayMemory;
import io.tallow.storage.region.Services;
import io.tallow.wire.Briefing;
import io.tallow.wire.CoordinatorRequest.AcquireLease;
import io.tallow.wire.CoordinatorRequest.Lease;
import io.tallow.wire.Metric;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.node.ConfirmedClock;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Presence;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a lease, taking a new one whenever it is lost, and hands requests to its regions. */
public final class StorageNode {
  private static final Logger logger = LoggerFactory.getLogger(StorageNode.class);
  private static final Duration ACQUIRE_LIMIT = Duration.ofSeconds(2);
  private static final Duration ACQUIRE_PAUSE = Duration.ofMillis(100);

  private final Network network;
  private final Services services;
  private final Presence presence;
  private @Nullable LeaseWork tenure;
  private long attempt;

  public StorageNode(
      Environment environment,
      StorageConfig config,
      CoordinatorClient coordinator,
      SharedLog log,
      ObjectStore objects,
      Engine engine,
      SharedWorkers workers) {
    this.network = environment.network();
    var background = new BackgroundBudget(environment.loop());
    this.services =
        new Services(
            environment.loop(),
            network,
            config,
            coordinator,
            log,
            objects,
            engine,
            workers,
            background,
            new ReplayMemory(environment.loop(), engine, config),
            new Inheritances(
                environment.loop(),
                objects,
                log,
                background,
                () -> config.unflushedLimit() - engine.memtableBytes(),
                this::openAsHeir),
            new RemoteReads(environment.loop()),
            new ConfirmedClock(environment.loop()));
    this.presence = new Presence(environment.loop(), coordinator, this::state);
  }

  private CompletableFuture<Follower> openAsHeir(
      long regionId, Briefing.Hot hot, Briefing.Origin origin, Room room) {
    return OpenHeir.open(services, regionId, hot, origin, room);
  }

  /** Call it on the loop. */
  public void start() {
    network.serve(this::handle);
    services.inheritances().start();
    presence.registerWhileUnprobed(services.config().identity(), () -> tenure != null);
    acquireLease();
  }

  /** Returns true while the node holds a lease and can write its log. Call it on the loop. */
  public boolean isReady() {
    return tenure != null && tenure.reachesDisks();
  }

  /** Call it on the loop. */
  public List<Metric> metrics() {
    List<Metric> metrics = new ArrayList<>(tenure == null ? List.of() : tenure.metrics());
    metrics.addAll(services.inheritances().metrics());
    EnumSet.complementOf(EnumSet.of(Background.REPAIR))
        .forEach(kind -> metrics.add(services.background().metric(kind)));
    metrics.add(
        Metric.of("tallow_storage_leases_total", "Leases taken since the start", (double) attempt));
    return metrics;
  }

  private void acquireLease() {
    services
        .coordinator()
        .call(
            new AcquireLease(
                services.config().identity(),
                attempt,
                VersionRange.OF_THIS_BUILD,
                services.config().mostRegions(),
                services.config().heap()),
            ACQUIRE_LIMIT)
        .whenComplete((lease, failure) -> {
          if (failure == null) {
            begin(lease);
          } else {
            services.loop().schedule(ACQUIRE_PAUSE, this::acquireLease);
          }
        });
  }

  private void begin(Lease lease) {
    attempt++;
    LeaseWork started = new LeaseWork(services, lease);
    tenure = started;
    started
        .ended()
        .thenRun(() -> {
          logger.warn("Lease {} is lost: dropped its regions, and rejoining", lease.id());
          tenure = null;
          services.loop().schedule(ACQUIRE_PAUSE, this::acquireLease);
        });
  }

  private Probe.Reply state() {
    long lease = tenure == null ? 0 : tenure.lease().id();
    boolean healthy = tenure == null || tenure.reachesDisks();

    long millis = tenure != null ? tenure.millisToDisks() : 0;
    return new Probe.Reply(services.config().identity().bootId(), lease, healthy, List.of())
        .withSyncMillis(millis)
        .hidingBy(services.clock().reportedNanos());
  }

  private CompletableFuture<?> handle(Request<?> request) {
    return switch (request) {
      case Probe probe -> answer(probe);
      case PeerRequest.Identify _ -> CompletableFuture.completedFuture(new PeerRequest.Life(state().bootId(), tenure == null || tenure.isOpening()));
      case StorageRequest<?> storage -> tenure == null ? refuse(storage) : tenure.handle(storage);
      default -> throw new TallowException(ErrorCode.UNAVAILABLE, "this is a storage node");
    };
  }

  private CompletableFuture<Probe.Reply> answer(Probe probe) {
    services.clock().confirm(probe);
    if (tenure != null
        && probe.index() >= tenure.lease().index()
        && probe.lease() != tenure.lease().id()) {
      tenure.end();
    }
    return presence.answer(probe);
  }

  private CompletableFuture<?> refuse(StorageRequest<?> request) {
    return CompletableFuture.completedFuture(
        switch (request) {
          case StorageRequest.Write write ->
              new StorageRequest.Written(
                  Collections.nCopies(write.batches().size(), Outcome.NOT_SERVING),
                  null,
                  services.config().identity().bootId());
          case StorageRequest.Scan _ -> new StorageRequest.Scanned(Outcome.NOT_SERVING, null);
          case StorageRequest.Flush _, StorageRequest.Purge _ -> Outcome.NOT_SERVING;
          default -> throw new TallowException(ErrorCode.UNAVAILABLE, "the node has no lease");
        });
  }
}
