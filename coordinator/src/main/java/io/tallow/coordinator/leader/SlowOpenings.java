package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.state.Region;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a region to another node when its owner works but does not get it open, as when that node
 * alone cannot reach the region's disks (S4). Each owner gets twice as long as the last, so that an
 * opening that is merely slow succeeds in the end.
 */
final class SlowOpenings {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration FIRST_DEADLINE = Duration.ofSeconds(15);

  private record Watch(long epoch, long since, long patienceNanos, boolean givenUp) {}

  private final Workspace workspace;
  private Map<Long, Watch> watches = new HashMap<>();

  SlowOpenings(Workspace workspace) {
    this.workspace = workspace;
  }

  void start() {
    workspace.term().every(PERIOD, this::check);
  }

  private void check() {
    Map<Long, Watch> stillOpening = new HashMap<>();
    for (Region region : workspace.state().regions().unconfirmed()) {
      if (region.tenure().confirmedAt() == 0) {
        stillOpening.put(region.id(), follow(region, watches.get(region.id())));
      }
    }
    watches = stillOpening;
  }

  private Watch follow(Region region, @Nullable Watch last) {
    long now = workspace.term().nanoTime();
    if (last == null) {
      return new Watch(region.epoch(), now, FIRST_DEADLINE.toNanos(), false);
    }
    if (last.epoch() != region.epoch()) {
      return new Watch(region.epoch(), now, last.patienceNanos() * (last.givenUp() ? 2 : 1), false);
    }
    if (last.givenUp()
        || now - last.since() < last.patienceNanos()
        || workspace.context().owners(lease -> lease.id() != region.lease(), 1) == null) {
      return last;
    }
    workspace.executor().submit(MoveRegion.unopened(region));
    return new Watch(last.epoch(), last.since(), last.patienceNanos(), true);
  }
}
