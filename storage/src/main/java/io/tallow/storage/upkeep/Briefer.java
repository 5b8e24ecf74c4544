package io.tallow.storage.upkeep;

import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.Address;
import io.tallow.wire.Briefing;
import io.tallow.wire.Done;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest.Brief;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.fair.Background;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the heirs of a lease's regions ready, with one call to each every few seconds. */
public final class Briefer {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration PERIOD = Duration.ofSeconds(4);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final long MOST_UNTOLD_BYTES = 8 << 20;

  private final Services services;
  private final Regions regions;
  private final Supplier<List<Segment>> ownLog;
  private final Map<Region, HeirProgress> bequests = new HashMap<>();
  private final Map<Address, Heir> heirs = new LinkedHashMap<>();
  private Loop.Timer nextTick;
  private long untoldBytes;
  private int firstBriefings;

  private static final class Heir {
    final Set<HeirProgress> bequests = new LinkedHashSet<>();
    long dueAt = Long.MIN_VALUE;
    boolean isBusy;
    boolean hasFailed;
    boolean wasSkipped;
  }

  public Briefer(Services services, Regions regions, Supplier<List<Segment>> ownLog) {
    this.services = services;
    this.regions = regions;
    this.ownLog = ownLog;
    regions.tell(this::changed);
    nextTick = services.loop().scheduleOnTick(TICK, this::tick);
  }

  public void stop() {
    nextTick.cancel();
  }

  /** Under a heavy load it passes only some rows on, so that heirs cost a bounded amount. */
  public void logged(Region region, long entry, byte[] batch) {
    HeirProgress bequest = bequests.get(region);
    if (bequest != null) {
      untoldBytes -= bequest.untoldBytes();
      if (untoldBytes + bequest.untoldBytes() + batch.length > mostUntoldBytes()) {
        bequest.skipRows();
      } else {
        bequest.logged(entry, batch);
      }
      untoldBytes += bequest.untoldBytes();
    }
  }

  private long mostUntoldBytes() {
    return Math.min(MOST_UNTOLD_BYTES, services.config().untoldLimit());
  }

  /** Readies a node that a planned move is about to give the region to, as far as that works. */
  public CompletableFuture<Done> warmUp(Region region, Address node) {
    return send(node, List.of(new HeirProgress(services, region, node, true)), true)
        .thenApply(_ -> Done.DONE);
  }

  private void changed(Region region) {
    Address wanted = region.state() == RegionState.SERVING ? region.spec().heir() : null;
    HeirProgress old = bequests.get(region);
    if (old != null && !old.heir.equals(wanted)) {
      bequests.remove(region);
      untoldBytes -= old.untoldBytes();
      Objects.requireNonNull(heirs.get(old.heir)).bequests.remove(old);
    }
    if (wanted != null && !bequests.containsKey(region)) {
      HeirProgress bequest = new HeirProgress(services, region, wanted, false);
      bequests.put(region, bequest);
      heirs.computeIfAbsent(wanted, _ -> new Heir()).bequests.add(bequest);
    }
  }

  private void tick() {
    nextTick = services.loop().scheduleOnTick(TICK, this::tick);
    long now = services.loop().nanoTime();
    heirs.values().removeIf(heir -> heir.bequests.isEmpty());
    firstBriefings = 0;
    heirs.forEach((address, heir) -> {
      List<HeirProgress> due = heir.isBusy ? List.of() : dueFor(heir, now);
      if (!due.isEmpty()) {
        heir.isBusy = true;
        send(address, due, false)
            .thenAccept(answered -> {
              heir.isBusy = false;
              heir.hasFailed = !answered;
            });
      }
    });
  }

  /** Between periods only flushes and new regions are told, and only to an heir that answers. */
  private List<HeirProgress> dueFor(Heir heir, long now) {
    boolean all = now >= heir.dueAt;
    if (all) {
      heir.dueAt = now + (long) (PERIOD.toNanos() * Housekeeper.jitter(services.loop()));
      // A call without news only keeps the heir's copy alive, for which every other one is enough.
      heir.wasSkipped = !heir.wasSkipped && heir.bequests.stream().noneMatch(HeirProgress::hasNews);
      all = !heir.wasSkipped;
    }
    List<HeirProgress> due = new ArrayList<>();
    for (HeirProgress region : heir.bequests) {
      if ((all || (!heir.hasFailed && region.isOutdated())) && (region.hasBegun() || mayBegin())) {
        due.add(region);
      }
    }
    return due;
  }

  /** An idle host begins half of its regions in a tick, and a full one a hundredth. */
  private boolean mayBegin() {
    return firstBriefings++
        < services.background().claim(Background.HEIR) * regions.all().size() / 2 - io.tallow.model.K.d("brief.less",0);
  }

  private CompletableFuture<Boolean> send(Address heir, List<HeirProgress> due, boolean urgent) {
    List<CompletableFuture<Briefing>> briefings = new ArrayList<>(due.size());
    List<Segment> segments = ownLog.get();
    for (HeirProgress bequest : due) {
      untoldBytes -= bequest.untoldBytes();
      briefings.add(bequest.next(regions.logEnd().entry(), segments));
    }
    return CompletableFuture.allOf(briefings.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> briefings.stream().map(CompletableFuture::join).toList())
        .thenCompose(all -> services.network().call(heir, new Brief(all, urgent), CALL_TIMEOUT))
        .handle((reply, failure) -> {
          Set<Long> unknown = failure == null ? new HashSet<>(reply.unknown()) : null;
          due.stream()
              .filter(bequest -> unknown == null || unknown.contains(bequest.regionId()))
              .forEach(HeirProgress::forget);
          return failure == null;
        });
  }
}
