package io.tallow.disk.node;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.log.LogStore;
import io.tallow.disk.log.WriterGate;
import io.tallow.disk.object.ObjectFolders;
import io.tallow.disk.upkeep.EarlierBoots;
import io.tallow.disk.upkeep.RosterFile;
import io.tallow.disk.upkeep.StampFile;
import io.tallow.disk.upkeep.Upkeep;
import io.tallow.disk.upkeep.VoidPacts;
import io.tallow.disk.upkeep.WithdrawalNotes;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.AppendEntries;
import io.tallow.wire.DiskRequest.CompareFolders;
import io.tallow.wire.DiskRequest.ConfirmOpen;
import io.tallow.wire.DiskRequest.CopyLog;
import io.tallow.wire.DiskRequest.CopyObjects;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.DiskRequest.LinkObjects;
import io.tallow.wire.DiskRequest.PutObject;
import io.tallow.wire.DiskRequest.ReadEntries;
import io.tallow.wire.DiskRequest.ReadRecords;
import io.tallow.wire.DiskRequest.RestoreRegions;
import io.tallow.wire.DiskRequest.RetainObjects;
import io.tallow.wire.Done;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.deputy.Deputy;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Presence;
import io.tallow.wire.node.SyncTimer;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A disk node: one replica of some logs and of some regions' objects. */
public final class DiskNode {
  private static final Duration TICK = Duration.ofSeconds(1);

  private final Environment environment;
  private final NodeIdentity self;
  private final CoordinatorClient coordinator;
  private final DiskSettings settings;
  private final DiskCondition condition;
  private final Loop journalLoop;
  private @Nullable Service service;

  public DiskNode(
      Environment environment,
      NodeIdentity self,
      CoordinatorClient coordinator,
      DiskSettings settings) {
    this.environment = environment;
    this.self = self;
    this.coordinator = coordinator;
    this.settings = settings;
    this.journalLoop = environment.loop().newBlockingLoop("journal");
    this.condition =
        new DiskCondition(environment.loop(), environment.volume(), settings.reserveBytes());
  }

  /** Completes once the node has read its files and serves. */
  public CompletableFuture<Done> start() {
    Loop loop = environment.loop();
    Volume volume = environment.volume();
    condition.measureFreeSpace();
    return LogStore.open(loop, journalLoop, volume, condition, settings)
        .thenCombine(
            ObjectFolders.open(
                loop, volume, condition, settings.queueBytes(), environment.network().stamp()),
            Service::new)
        .thenApply(Service::start);
  }

  /** Completes if the log's files are taken from under the node. It must then be started anew. */
  public CompletableFuture<? extends IOException> loss() {
    return condition.loss();
  }

  /** Whether the node takes writes, and holds all that it should. */
  public boolean isReady() {
    return service != null && condition.isHealthy() && service.upkeep.isCaughtUp();
  }

  public List<Metric> metrics() {
    if (service == null) {
      return List.of();
    }
    return List.of(
        Metric.of(
            "tallow_disk_healthy",
            "1 unless the disk is failing or full",
            condition.isHealthy() ? 1 : 0),
        Metric.of(
            "tallow_disk_failed",
            "1 if writes fail although the disk has room",
            condition.isBroken() ? 1 : 0),
        Metric.of(
            "tallow_disk_slow",
            "1 if a sync has lately taken over a second",
            condition.isSlow() ? 1 : 0),
        Metric.of("tallow_disk_syncs_total", "Syncs of the journal", condition.journalSyncs()),
        Metric.of(
            "tallow_disk_sync_seconds_total",
            "Time spent writing and syncing the journal",
            condition.journalSeconds()),
        Metric.of(
            "tallow_disk_log_index_bytes",
            "Memory of the logs' indexes",
            (double) service.logs.indexBytes()),
        Metric.of(
            "tallow_disk_regions", "Regions with objects here", service.objects.regionCount()),
        Metric.of(
            "tallow_disk_copies_missing",
            "Objects and log segments that are missing or damaged here",
            service.upkeep.missingCopies()),
        service.upkeep.shareForRepair());
  }

  private final class Service {
    final LogStore logs;
    final ObjectFolders objects;
    final VoidPacts pacts;
    final WithdrawalNotes withdrawals;
    final WriterGate gate;
    final Upkeep upkeep;
    final Presence presence;
    final Deputy deputy = new Deputy(environment.loop(), environment.network(), coordinator);
    final RosterFile roster;
    final SyncTimer syncTimer = new SyncTimer(environment);

    Service(LogStore logs, ObjectFolders objects) {
      StampFile stamp;
      List<Long> boots;
      try {
        // These are tiny, and nothing is served yet.
        pacts = new VoidPacts(environment.loop(), environment.volume());
        withdrawals = new WithdrawalNotes(environment.loop(), environment.volume());
        stamp = new StampFile(environment.loop(), environment.volume());
        roster = new RosterFile(environment.loop(), environment.volume());
        boots = EarlierBoots.readAndAdd(environment.loop(), environment.volume(), self.bootId());
      } catch (IOException unreadable) {
        throw new CompletionException(unreadable);
      }
      this.logs = logs;
      this.objects = objects;
      this.gate = new WriterGate(logs, self.bootId(), boots);
      this.upkeep =
          new Upkeep(
              environment,
              self,
              coordinator,
              settings,
              condition,
              logs,
              gate,
              objects,
              pacts,
              stamp,
              roster);
      this.presence = new Presence(environment.loop(), coordinator, this::state);
    }

    Done start() {
      service = this;
      environment.network().serveAppends(journalLoop, this::append);
      environment.network().serve(this::handle);
      presence.register(self);
      upkeep.start();
      tick();
      return Done.DONE;
    }

    void tick() {
      condition.measureFreeSpace();
      logs.tick();
      upkeep.reviewPins();
      gate.pressWriters();
      objects.checkSomeFolders();
      environment.loop().scheduleOnTick(TICK, this::tick);
    }

    Probe.Reply state() {
      DiskHealth health =
          new DiskHealth(
              condition.isSlow(),
              upkeep.isCaughtUp(),
              upkeep.missingCopies(),
              objects.regionCount(),
              condition.freeBytes(),
              upkeep.objectRepair().awaitingRoom(),
              upkeep.repairedMiss(),
              condition.keptFreeBytes());
      return new Probe.Reply(self.bootId(), 0, condition.isHealthy(), List.of(), health)
          .withSyncMillis(syncTimer.usualMillis());
    }

    CompletableFuture<?> handle(Request<?> request) {
      try {
        return switch (request) {
          case DiskRequest<?> own -> serve(own);
          case DeputyRequest<?> forLeader -> deputy.handle(forLeader);
          case PeerRequest.Identify _ -> presence.identify();
          case Probe probe -> {
            gate.setStandingAside(probe.advice().standAside());
            syncTimer.setRunning(needsTiming(probe));
            yield presence.answer(probe);
          }
          default ->
              throw new TallowException(ErrorCode.UNAVAILABLE, self.name() + " is a disk node");
        };
      } catch (TallowException refusal) {
        return CompletableFuture.failedFuture(refusal);
      }
    }

    /** A disk may have too few writers to judge it. A lone machine's may rest when it is idle. */
    boolean needsTiming(Probe probe) {
      boolean amongOthers = !probe.leader().host().equals(self.address().host());
      return probe.advice().standAside()
          || condition.mayBeSlow()
          || (amongOthers && condition.isIdle());
    }

    /** Runs on the journal's loop. */
    CompletableFuture<DiskRequest.AppendStatus> append(Request<?> request) {
      requireLogFiles();
      return gate.append((AppendEntries) request);
    }

    /** Owners may run on under lost orders, and must not change what a salvage has found. */
    DiskRequest.Stock takeStock(boolean withoutObjects) {
      boolean isFenced = gate.shutIfUnused();
      if (isFenced) {
        objects.keepForSalvage();
      }
      return new DiskRequest.Stock(
          isFenced,
          logs.leases().stream().map(logs::held).toList(),
          objects.regionIds().stream()
              .map(id ->
                  withoutObjects ? new DiskRequest.Listing(id, List.of(), null) : objects.list(id))
              .toList(),
          withdrawals.all(),
          roster.stored());
    }

    void requireLogFiles() {
      if (loss().isDone()) {
        throw new TallowException(
            ErrorCode.UNAVAILABLE, self.name() + " has lost files of its log");
      }
    }

    CompletableFuture<?> serve(DiskRequest<?> request) {
      requireLogFiles();
      if (request instanceof DiskRequest.Addressed named
          && named.to() != null
          && !self.name().equals(named.to())) {
        throw new TallowException(
            ErrorCode.UNAVAILABLE, self.name() + " has the address of " + named.to());
      }
      return switch (request) {
        // Release 0.4.0 sends appends on the same connection as its other calls.
        case AppendEntries append ->
            journalLoop.equals(environment.loop())
                ? append(append)
                : logs.onJournalLoop(() -> append(append));
        case ConfirmOpen confirm -> CompletableFuture.completedFuture(gate.confirm(confirm));
        case DiskRequest.MeasurePressure(long lease) ->
            CompletableFuture.completedFuture(logs.pressureOn(lease));
        case DiskRequest.ConfirmLogs confirm ->
            CompletableFuture.completedFuture(gate.confirm(confirm));
        case FenceLog fence -> gate.fence(fence);
        case ReadRecords read -> logs.read(read);
        case DiskRequest.ReadRecordsTogether(var reads) ->
            logs.read(reads).thenApply(DiskRequest.Pages::new);
        case ReadEntries read -> logs.read(read);
        case DiskRequest.Pin pin -> CompletableFuture.completedFuture(upkeep.pin(pin));
        case CopyLog copy -> upkeep.logRepair().copy(copy);
        case PutObject put -> {
          gate.requireNotShut();
          yield put.freesRoom()
              ? objects.putToFreeRoom(put.regionId(), put.name(), put.bytes())
              : objects.put(put.regionId(), put.name(), put.bytes());
        }
        case GetObject get -> objects.get(get);
        case RetainObjects retain -> objects.retain(retain.regionId(), retain.retention());
        case CopyObjects copy ->
            upkeep.objectRepair().copy(copy.regionId(), copy.names(), copy.sources());
        case LinkObjects link ->
            upkeep
                .objectRepair()
                .copy(link.parentId(), link.names(), link.sources())
                .thenCompose(_ -> objects.link(link.parentId(), link.childId(), link.names()));
        case CompareFolders compare -> CompletableFuture.completedFuture(upkeep.list(compare));
        case DiskRequest.WitnessPact witness -> pacts.witness(witness);
        case DiskRequest.NoteWithdrawal note -> withdrawals.add(note.withdrawal());
        case DiskRequest.TakeStock stock ->
            CompletableFuture.completedFuture(takeStock(stock.withoutObjects()));
        case RestoreRegions restore -> upkeep.restore(restore.regions());
      };
    }
  }
}
