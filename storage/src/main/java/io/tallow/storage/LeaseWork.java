package io.tallow.storage;

import io.tallow.disk.LogWriter;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.storage.heir.Inheritances;
import io.tallow.storage.read.Scans;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.VersionCheck;
import io.tallow.storage.upkeep.Briefer;
import io.tallow.storage.upkeep.Census;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.storage.upkeep.Purges;
import io.tallow.storage.write.ChangeLog;
import io.tallow.storage.write.LeaderClock;
import io.tallow.storage.write.WriteGate;
import io.tallow.storage.write.Writes;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.CoordinatorRequest.Lease;
import io.tallow.wire.Done;
import io.tallow.wire.Metric;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Everything that lives and ends with one lease. */
final class LeaseWork {
  private final Lease lease;
  private final LogWriter log;
  private final LogTimer logTimer;
  private final Inheritances inheritances;
  private final BackgroundBudget background;
  private final Regions regions;
  private final Writes writes;
  private final Loop loop;
  private final LeaderClock leaderClock = new LeaderClock();
  private final WriteGate gate;
  private final Scans scans;
  private final Census census;
  private final Housekeeper housekeeper;
  private final Briefer briefer;
  private final Handovers handovers;
  private final ProcedureWork procedureWork;

  LeaseWork(Services services, Lease lease) {
    this.lease = lease;
    log = services.log().openWriter(lease.id());
    logTimer = new LogTimer(services.loop(), log);
    inheritances = services.inheritances();
    background = services.background();
    regions = new Regions(services);
    housekeeper = new Housekeeper(services, lease.id(), regions, log::pressure);
    briefer = new Briefer(services, regions, log::segments);
    handovers = new Handovers(services, regions, log::segments);
    VersionCheck versions = new VersionCheck(services.coordinator());
    loop = services.loop();
    ChangeLog changes =
        new ChangeLog(
            log, services.network().stamp(), loop, leaderClock, regions, housekeeper, briefer);
    gate = new WriteGate(lease, regions);
    writes = new Writes(services, changes, gate, regions, versions, housekeeper);
    procedureWork =
        new ProcedureWork(
            services, regions, housekeeper, briefer, writes::hasRoomFor, this::logEnd);
    scans =
        new Scans(services, log, regions, versions, writes::hasRoomFor, procedureWork::isPreparing);
    census = new Census(services, regions);
    log.ended()
        .thenRun(() -> {
          housekeeper.stop();
          briefer.stop();
          regions.closeAll();
        });
  }

  Lease lease() {
    return lease;
  }

  long millisToDisks() {
    return logTimer.poll();
  }

  boolean reachesDisks() {
    return log.reachesDisks();
  }

  CompletableFuture<Done> ended() {
    return log.ended();
  }

  void end() {
    log.close();
  }

  /** A new lease is opening until its first orders have come, and while it works on them. */
  boolean isOpening() {
    return regions.all().isEmpty() || regions.all().stream().anyMatch(Region::isBeingRebuilt);
  }

  List<Metric> metrics() {
    double unflushed = regions.all().stream().mapToDouble(Region::unflushedBytes).sum();
    return List.of(
        Metric.of("tallow_storage_regions", "Regions on this node", regions.all().size()),
        Metric.of("tallow_storage_scans", "Scans that run or wait", scans.running()),
        Metric.of("tallow_storage_unflushed_bytes", "Memory held by unflushed rows", unflushed),
        Metric.of(
            "tallow_storage_log_pending_bytes",
            "Appended and not yet synced",
            (double) log.pendingBytes()));
  }

  CompletableFuture<?> handle(StorageRequest<?> request) {
    return switch (request) {
      case StorageRequest.Write write -> {
        inheritances.giveWay();
        background.noteLiveRequest();
        yield writes.write(write);
      }
      case StorageRequest.ShareTime call -> {
        requireLease(call.lease());
        yield loop.prepareSteadyClock().thenApply(_ -> leaderClock.hear(call, loop.steadyNanos()));
      }
      case StorageRequest.Scan scan ->
          gate.refusesQueries()
              ? CompletableFuture.failedFuture(ArchiveState.handedOver())
              : scans.scan(scan);
      case StorageRequest.Measure measure -> census.measure(measure);
      case StorageRequest.Flush flush -> housekeeper.flushNow(flush);
      case StorageRequest.Purge purge -> new Purges(regions, housekeeper).purge(purge);
      case StorageRequest.Brief brief -> inheritances.brief(brief);
      case RegionRequest<?> work -> procedureWork.handle(work);
      case ArchiveRequest<?> work -> procedureWork.handle(work);
      case StorageRequest.FindSuccessor find ->
          CompletableFuture.completedFuture(handovers.find(find));
      case StorageRequest.GateWrites orders -> {
        requireLease(orders.lease());
        yield gate.follow(orders)
            .thenApply(_ -> {
              // Its regions have closed without waiting for their writes.
              if (log.ended().isDone()) {
                throw new TallowException(ErrorCode.UNAVAILABLE, "the node has lost its lease");
              }
              return Done.DONE;
            });
      }
      case StorageRequest.TakeOver orders -> {
        requireLease(orders.lease());
        yield regions.apply(
            new StorageRequest.ApplyRegions(
                lease.id(), List.of(orders.spec()), List.of(), List.of()));
      }
      case StorageRequest.ApplyTables command -> {
        requireLease(command.lease());
        yield regions.apply(command);
      }
      case StorageRequest.ApplyRegions command -> {
        requireLease(command.lease());
        log.learn(command.log());
        yield regions.apply(command);
      }
    };
  }

  private RegionRequest.LogEnd logEnd(long leaseId) {
    requireLease(leaseId);
    return new RegionRequest.LogEnd(regions.logEnd().entry(), log.segments());
  }

  private void requireLease(long id) {
    if (id != lease.id()) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the node holds another lease");
    }
  }
}
