package io.tallow.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.memory.MemoryBudget;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.SpreadCorrections;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.SnapshotOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Follows gateways' orders about snapshots, and drops those that a gateway has left behind. */
final class SnapshotKeeper {
  /** A statement works for at most a minute without starting again. */
  private static final Duration LONGEST_LIFE = Duration.ofSeconds(65);

  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  private final Services services;
  private final Regions regions;
  private final Map<Long, Share> shares = new HashMap<>();

  SnapshotKeeper(Services services, Regions regions) {
    this.services = services;
    this.regions = regions;
  }

  CompletableFuture<RegionRequest.Load> follow(SnapshotOrder order) {
    Share share = shares.computeIfAbsent(order.id(), _ -> new Share(order));
    return canFollow(order, share)
        .thenApply(could -> new RegionRequest.Load(List.of(), null, could ? share.report() : null));
  }

  private CompletableFuture<Boolean> canFollow(SnapshotOrder order, Share share) {
    return switch (order.action()) {
      case PAUSE -> completedFuture(share.pause());
      // A write that has failed for its client must not count as a later one (S9).
      case TAKE, TAKE_PAUSED ->
          regions
              .readable(order.regions())
              .thenApplyAsync(
                  _ -> share.take(order.action() == SnapshotOrder.Action.TAKE_PAUSED),
                  services.loop());
      case DROP, TELL_RELEASE -> {
        share.drop();
        yield completedFuture(true);
      }
    };
  }

  /**
   * This node's regions in one snapshot. It is remembered after its end, since a delayed copy of an
   * order must not put other rows under the same id.
   */
  private final class Share {
    private final SnapshotOrder order;
    private final MemoryBudget.Reservation account;
    private final CompletableFuture<Done> resumed = new CompletableFuture<>();
    private final List<Runnable> drops = new ArrayList<>();
    private final List<SpreadCorrections> corrections = new ArrayList<>();
    private boolean hasPaused;

    Share(SnapshotOrder order) {
      this.order = order;
      account = services.engine().scanMemory().open(order.tenant());
      services
          .loop()
          .schedule(
              LONGEST_LIFE,
              () -> {
                drop();
                shares.remove(order.id());
              });
    }

    /** A held region, or one that is behind, may have only a part of a block's rows (S19). */
    private List<Region> ready() {
      return order.regions().stream()
          .flatMap(target ->
              Stream.ofNullable(regions.serving(target))
                  .filter(
                      region -> !region.isHeld() && region.schema().version() >= target.version()))
          .toList();
    }

    boolean pause() {
      List<Region> ready = ready();
      if (!hasPaused && ready.size() == order.regions().size()) {
        hasPaused = true;
        ready.forEach(region -> region.snapshots().pauseUntil(resumed));
        services.loop().schedule(SnapshotOrder.LONGEST_PAUSE, () -> resumed.complete(Done.DONE));
      }
      return hasPaused;
    }

    boolean take(boolean needsPause) {
      List<Region> ready = ready();
      if (!resumed.isDone() && hasPaused == needsPause && ready.size() == order.regions().size()) {
        ready.forEach(region ->
            drops.add(
                region
                    .snapshots()
                    .take(order.id(), account, region.schema().id() == order.correctedTableId())));
        ready.forEach(region -> corrections.add(SpreadCorrections.of(region)));
        dropOnceStopped();
      }
      resumed.complete(Done.DONE);
      return !drops.isEmpty();
    }

    RegionRequest.FollowedOrder report() {
      return new RegionRequest.FollowedOrder(
          corrections.stream()
              .map(SpreadCorrections::staged)
              .filter(id -> id != 0)
              .distinct()
              .toList(),
          corrections.stream().map(each -> each.settled().latest()).distinct().toList());
    }

    /** The engine stops the account if writes need the memory that the snapshot holds. */
    private void dropOnceStopped() {
      if (account.isStopped()) {
        drop();
      } else {
        services.loop().schedule(CHECK_PERIOD, this::dropOnceStopped);
      }
    }

    void drop() {
      drops.forEach(Runnable::run);
      drops.clear();
      corrections.clear();
      account.close();
      resumed.complete(Done.DONE);
    }
  }
}
