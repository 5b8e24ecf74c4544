package io.tallow.disk.upkeep;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.client.HedgedReads;
import io.tallow.disk.client.Replicas;
import io.tallow.disk.io.DiskCondition;
import io.tallow.disk.log.LogStore;
import io.tallow.disk.log.WriterGate;
import io.tallow.disk.object.ObjectFolders;
import io.tallow.model.Backoff;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskDuties.LogDuty;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.DiskRequest.CompareFolders;
import io.tallow.wire.DiskRequest.Listings;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.Done;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.DutiesReader;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Brings the disk into line with its duties, again and again. It works from what should be, never
 * from what changed, so one path serves a disk that was away, emptied, rolled back or damaged.
 */
public final class Upkeep {
  private static final Duration LOG_PERIOD = Duration.ofSeconds(2);
  private static final Duration COORDINATOR_LIMIT = Duration.ofSeconds(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private static final Backoff BACKOFF = Backoff.doubling(RETRY_PAUSE, Duration.ofSeconds(4));

  /** What the duties said of the logs, and the node's stamp as it heard that. */
  private record Trim(long stamp, Map<Long, Long> beforeEntry, Set<Long> gone) {}

  private final Loop loop;
  private final NodeIdentity self;
  private final CoordinatorClient coordinator;
  private final DiskSettings settings;
  private final LogStore logs;
  private final WriterGate gate;
  private final ObjectFolders folders;
  private final StampFile stamp;
  private final RosterFile roster;
  private final BackgroundBudget budget;
  private final Pins pins;
  private final Stamp heard;
  private final Deque<Trim> dueTrims = new ArrayDeque<>();
  private final DutiesReader reader;
  private final Scrubber scrubber;
  private final LogRepair logRepair;
  private final ObjectRepair objectRepair;

  private boolean isDraining;
  private boolean logsChecked;
  private boolean restoringLogs;
  private int missingSegments;
  private boolean objectsChecked;
  private int missingObjects;
  private int restores;
  private boolean comparing;
  private int unsettledComparisons;
  private boolean askingForRegions;
  private Loop.Timer nextComparison = () -> {};

  // The leader's latest miss when logs were last found whole, when objects were, and when the
  // latest comparison of objects began.
  private long missOfWholeLogs;
  private long missOfWholeObjects;
  private long missOfComparison;

  public Upkeep(
      Environment environment,
      NodeIdentity self,
      CoordinatorClient coordinator,
      DiskSettings settings,
      DiskCondition condition,
      LogStore logs,
      WriterGate gate,
      ObjectFolders folders,
      VoidPacts pacts,
      StampFile stamp,
      RosterFile roster) {
    this.loop = environment.loop();
    this.self = self;
    this.coordinator = coordinator;
    this.settings = settings;
    this.logs = logs;
    this.gate = gate;
    this.folders = folders;
    this.stamp = stamp;
    this.roster = roster;
    this.pins = new Pins(loop, condition);
    this.heard = environment.network().stamp();
    this.reader = new DutiesReader(self.name(), this::fetch);
    this.scrubber = new Scrubber(loop, environment.volume(), logs, folders, settings);
    HedgedReads reads = new HedgedReads(loop, environment.network());
    budget = new BackgroundBudget(loop);
    RepairPace pace = new RepairPace(loop, settings.repairBytesPerSecond(), condition, budget);
    this.logRepair = new LogRepair(loop, self, logs, condition, reads, pace);
    this.objectRepair = new ObjectRepair(environment, self, folders, pacts, reads, pace);
  }

  public void start() {
    tendLogs();
    tendObjects();
    scrubber.start();
  }

  public Metric shareForRepair() {
    return budget.metric(Background.REPAIR);
  }

  public Done pin(Pin pin) {
    pins.take(pin);
    reviewPins();
    return Done.DONE;
  }

  /** Call it about once a second. A drain ends only when the folders are gone. */
  public void reviewPins() {
    if (folders.pinFrom(isDraining ? Pin.NOTHING : pins.objectsFrom())) {
      tendObjects();
    }
  }

  /** Pins give way long before the journal's budget would hold a writer back. */
  private long logsPinnedFrom() {
    long from = pins.logsFrom();
    return from == Pin.NOTHING
            || isDraining
            || logs.leases().stream().anyMatch(lease -> logs.pressureOn(lease).urgentBefore() != 0)
        ? Pin.NOTHING
        : from;
  }

  private void trimUnpinnedLogs() {
    long pinnedFrom = logsPinnedFrom();
    while (!dueTrims.isEmpty() && dueTrims.getFirst().stamp < pinnedFrom) {
      Trim trim = dueTrims.removeFirst();
      trim.beforeEntry.forEach(logs::trim);
      trim.gone.forEach(gate::forget);
    }
  }

  public LogRepair logRepair() {
    return logRepair;
  }

  public ObjectRepair objectRepair() {
    return objectRepair;
  }

  /** Fetches the objects of regions that were just placed here. */
  public CompletableFuture<Done> restore(List<RegionDuty> regions) {
    restores++;
    return objectRepair
        .restoreFully(regions)
        .whenComplete((_, failure) -> {
          restores--;
          if (failure != null) {
            objectsChecked = false;
            tendObjects();
          }
        });
  }

  public Listings list(CompareFolders request) {
    return objectRepair.compare(request, objectsChecked && restores == 0);
  }

  public boolean isCaughtUp() {
    return logsChecked && objectsChecked && restores == 0 && missingCopies() == 0;
  }

  public long repairedMiss() {
    return Math.min(missOfWholeLogs, missOfWholeObjects);
  }

  public int missingCopies() {
    int objects = Math.max(missingObjects, folders.damagedObjects());
    boolean filling = !objectsChecked || restores > 0;
    return missingSegments + Math.max(objects, filling ? objectRepair.backlog() : 0);
  }

  private CompletableFuture<DiskDuties> fetch(FetchDuties request) {
    return coordinator
        .call(request, COORDINATOR_LIMIT)
        .thenApply(duties -> {
          stamp.note(duties.stamp());
          gate.open();
          return duties;
        });
  }

  private void tendLogs() {
    List<Long> held = logs.leases();

    reader
        .logs(held, stamp.latest())
        .thenAccept(duties -> applyLogDuties(held, duties))
        .whenComplete(
            (_, _) -> loop.schedule(logsChecked ? LOG_PERIOD : RETRY_PAUSE, this::tendLogs));
  }

  /** Logs are trimmed on committed state only (S14). */
  private void applyLogDuties(List<Long> held, DiskDuties duties) {
    isDraining = duties.draining();
    if (roster.isOutdatedBy(duties)) {
      reader
          .regions(folders.regionIds(), stamp.latest())
          .thenAccept(regions -> roster.note(regions.stamp(), regions.regions()));
    }
    var trim = new Trim(heard.index(), new TreeMap<>(), new TreeSet<>(held));
    for (LogDuty log : duties.logs()) {
      trim.gone.remove(log.lease());
      trim.beforeEntry.put(log.lease(), log.trimmedBefore());
    }
    dueTrims.add(trim);
    trimUnpinnedLogs();
    gate.setDraining(duties.draining());
    gate.setMisplaced(
        duties.logs().stream()
            .filter(LogDuty::misplaced)
            .map(LogDuty::lease)
            .collect(Collectors.toSet()));
    if (duties.draining()
        || folders.damagedObjects() > missingObjects
        || (duties.latestMiss() > missOfComparison && !comparing)) {
      tendObjects();
    }
    if (!restoringLogs) {
      restoringLogs = true;
      logRepair
          .restore(duties.logs())
          .whenComplete((missing, failure) -> {
            restoringLogs = false;
            missingSegments = failure == null ? missing : missingSegments;
            if (failure == null && missing == 0) {
              logsChecked = true;
              missOfWholeLogs = duties.latestMiss();
            }
          });
    }
  }

  /** A comparison can last for hours, so duties are asked for while one runs too. */
  private void tendObjects() {
    if (askingForRegions) {
      return;
    }
    askingForRegions = true;
    List<Long> held = folders.regionIds();
    Set<Long> fetched = objectRepair.regionsBeingFetched();
    long moment = folders.now();
    reader
        .regions(held, stamp.latest())
        .whenComplete((duties, failure) -> {
          askingForRegions = false;
          if (failure != null) {
            tendObjectsAgain(false);
            return;
          }
          tendObjectsAfter(settings.comparisonPeriod());
          roster.note(duties.stamp(), duties.regions());
          applyRegionDuties(held, fetched, moment, duties);
        });
  }

  private void tendObjectsAgain(boolean settled) {
    unsettledComparisons = settled ? 0 : unsettledComparisons + 1;
    tendObjectsAfter(settled ? settings.comparisonPeriod() : BACKOFF.after(unsettledComparisons));
  }

  private void tendObjectsAfter(Duration pause) {
    nextComparison.cancel();
    nextComparison = loop.schedule(pause, this::tendObjects);
  }

  /**
   * The regions that were held or being fetched are those from before the duties were asked for.
   */
  private void applyRegionDuties(
      List<Long> held, Set<Long> fetched, long moment, DiskDuties duties) {
    Set<Long> dropped = new TreeSet<>(held);
    List<RegionDuty> own = new ArrayList<>();
    List<RegionDuty> former = new ArrayList<>();
    for (RegionDuty region : duties.regions()) {
      dropped.remove(region.regionId());
      (Replicas.includes(region.placement().disks(), self.name()) ? own : former).add(region);
    }
    dropped.forEach(regionId -> folders.deleteIfUnusedSince(regionId, moment));
    own.forEach(region -> fetched.remove(region.regionId()));
    objectRepair.stopFetching(fetched);
    if (!comparing) {
      comparing = true;
      missOfComparison = duties.latestMiss();
      compare(own, former, moment)
          .whenComplete((settled, failure) -> {
            comparing = false;
            tendObjectsAgain(failure == null && settled);
          });
    }
  }

  /** Gives true if nothing is left to fetch, and every peer answered. */
  private CompletableFuture<Boolean> compare(
      List<RegionDuty> own, List<RegionDuty> former, long moment) {
    return objectRepair
        .restoreAll(own)
        .thenCompose(shortfall ->
            Tasks.inSequence(loop, former, region -> leave(region, moment, shortfall.silentPeers))
                .thenApply(stranded -> note(shortfall, stranded)));
  }

  private CompletableFuture<Integer> leave(
      RegionDuty region, long moment, Set<Address> silentPeers) {
    return Tasks.countFailure(
        objectRepair
            .handOver(region, silentPeers)
            .thenCompose(_ -> folders.deleteIfUnusedSince(region.regionId(), moment)));
  }

  private boolean note(ObjectRepair.Shortfall shortfall, int failedHandovers) {
    missingObjects = Math.max(shortfall.missingObjects, folders.damagedObjects()) + failedHandovers;
    boolean settled = missingObjects == 0 && shortfall.silentPeers.isEmpty();
    if (settled) {
      objectsChecked = true;
    }
    if (missingObjects == 0 && !shortfall.mayHaveOverlooked) {
      missOfWholeObjects = missOfComparison;
    }
    return settled;
  }
}
