package io.tallow.storage.heir;

import io.tallow.disk.ObjectStore;
import io.tallow.disk.SharedLog;
import io.tallow.model.ObjectPart;
import io.tallow.model.TableSchema;
import io.tallow.wire.Briefing;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Metric;
import io.tallow.wire.StorageRequest.Brief;
import io.tallow.wire.StorageRequest.Briefed;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a node keeps as an heir: a cache of immutable data, which an opening region asks before
 * it asks the disks, and the regions that it has opened from that data. Any of it may be dropped at
 * any time.
 */
public final class Inheritances {
  /** Several briefings long, and long enough for the new owner to have taken what it needs. */
  private static final Duration LIFETIME = Duration.ofSeconds(16);

  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);

  private final Loop loop;
  private final SharedLog log;
  private final Allowance memory;
  private final Fetcher fetcher;
  private final SequencedMap<Long, Inheritance> byRegion = new LinkedHashMap<>();
  private long takeovers;

  /** Takes how many bytes the node can spare at any moment. */
  public Inheritances(
      Loop loop,
      ObjectStore objects,
      SharedLog log,
      BackgroundBudget budget,
      LongSupplier spareBytes,
      Follower.Opener opener) {
    this.log = log;
    this.loop = loop;
    memory = new Allowance(spareBytes);
    fetcher = new Fetcher(loop, objects, log, memory, budget, new Applier(loop, budget, opener));
  }

  public void start() {
    loop.scheduleOnTick(SWEEP_PERIOD, this::start);
    long now = loop.nanoTime();
    dropOldestWhile(oldest -> now - oldest.briefedAt > LIFETIME.toNanos());
    giveWay();
  }

  public CompletableFuture<Briefed> brief(Brief request) {
    List<Long> unknown = new ArrayList<>();
    List<CompletableFuture<?>> fetches = new ArrayList<>();
    for (Briefing briefing : request.briefings()) {
      Inheritance inheritance = renew(briefing.regionId());
      briefing.rows().forEach(inheritance.log::add);
      inheritance.log.drop(briefing.flushed()::covers);
      if (briefing.hot() != null) {
        inheritance.want(briefing.hot());
      }
      if (!inheritance.learnSchema(briefing) || inheritance.hot() == null) {
        unknown.add(briefing.regionId());
      }
      if (request.urgent()) {
        fetches.add(fetcher.fetchNow(inheritance));
      } else {
        fetcher.fetchInTurn(inheritance);
      }
    }
    giveWay();
    return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new Briefed(unknown));
  }

  private Inheritance renew(long regionId) {
    Inheritance known = byRegion.get(regionId);
    Inheritance inheritance = known == null ? new Inheritance(regionId, memory) : known;
    inheritance.briefedAt = loop.nanoTime();
    byRegion.putLast(regionId, inheritance);
    return inheritance;
  }

  /** The version of its table that the region's owner last told of. It may be outdated. */
  public @Nullable TableSchema schemaOf(long regionId) {
    Inheritance inheritance = byRegion.get(regionId);
    return inheritance == null ? null : inheritance.schema();
  }

  /** Hands over the open region, if there is one. The caller must close it. */
  public @Nullable Follower takeFollower(long regionId) {
    Inheritance inheritance = byRegion.get(regionId);
    return inheritance == null ? null : inheritance.takeFollower();
  }

  public void countOpening(boolean isTakeover) {
    takeovers += isTakeover ? 1 : 0;
  }

  /** The region is now this node's. Returns the fields that its last owner's scans read. */
  public int[] inherit(long regionId) {
    if (!byRegion.containsKey(regionId)) {
      return new int[0];
    }
    Inheritance inheritance = renew(regionId);
    Briefing.Hot hot = inheritance.hot();
    inheritance.stopFetching();
    return hot == null ? new int[0] : hot.fields();
  }

  /** Returns the parts of objects that are here now or later. Any thread may read the map. */
  public Map<ObjectPart, byte[]> partsOf(long regionId) {
    Inheritance inheritance = byRegion.get(regionId);
    return inheritance == null ? Map.of() : inheritance.parts();
  }

  /** Reads as {@link SharedLog#read} does, but from the disks only what is not here. */
  public CompletableFuture<SharedLog.Page> read(long regionId, LogSpan span, int bytes) {
    // A replay's rows grow with each page, and no write need come meanwhile.
    giveWay();
    Inheritance inheritance = byRegion.get(regionId);
    // After an accepted loss, the copy may be of a log that the catalog does not know. The next
    // owner would not find its rows.
    return inheritance == null || span.mayBeFlushed()
        ? log.read(regionId, span, bytes)
        : inheritance.log.read(log, span, bytes);
  }

  /**
   * Frees the memory that the node's own rows have come to need. A failover lasts until its slowest
   * region serves, so all regions lose pages before any loses its log.
   */
  public void giveWay() {
    if (!memory.isExceeded()) {
      return;
    }
    for (boolean anyDropped = true; anyDropped; ) {
      anyDropped = false;
      for (Inheritance each : byRegion.values()) {
        anyDropped |= !memory.hasRoomForParts(0) && each.dropAPart();
      }
    }
    dropOldestWhile(_ -> !memory.hasRoomForParts(0));
  }

  private void dropOldestWhile(Predicate<Inheritance> unwanted) {
    while (!byRegion.isEmpty() && unwanted.test(byRegion.firstEntry().getValue())) {
      byRegion.pollFirstEntry().getValue().clear();
    }
  }

  public List<Metric> metrics() {
    long unready =
        byRegion.values().stream()
            .filter(each -> each.hot() == null || each.isIncomplete())
            .count();
    return List.of(
        Metric.of(
            "tallow_storage_heir_regions",
            "Other nodes' regions that this one is heir to",
            byRegion.size()),
        Metric.of(
            "tallow_storage_heir_regions_cold",
            "Those of which it still lacks pages or log",
            (double) unready),
        Metric.of(
            "tallow_storage_heir_regions_open",
            "Those that it keeps open",
            (double) byRegion.values().stream().filter(Inheritance::isOpen).count()),
        Metric.of(
            "tallow_storage_takeovers_total",
            "Regions that were open here before they became its own",
            (double) takeovers),
        Metric.of("tallow_storage_heir_bytes", "Memory held as an heir", (double) memory.held()));
  }
}
