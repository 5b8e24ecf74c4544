package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.disk.ObjectStore;
import io.tallow.model.ObjectName;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds up the copies that owners make of remote objects, so that tests meet such objects (S29).
 */
final class Fetches {
  private final Supplier<ClusterState> committed;
  private Supplier<CompletableFuture<?>> pause;
  private boolean areDropped;
  private int count;

  Fetches(Supplier<ClusterState> committed) {
    this.committed = committed;
  }

  /** Until the result is completed. */
  CompletableFuture<Void> hold() {
    var release = new CompletableFuture<Void>();
    pause = () -> release;
    return release;
  }

  /** Each copy takes up to so long. */
  void slowDown(World world, Duration most) {
    pause =
        () -> {
          var over = new CompletableFuture<Void>();
          world.schedule(
              Duration.ofNanos(world.random().nextLong(most.toNanos())), () -> over.complete(null));
          return over;
        };
  }

  /** A planted fault: a copy is reported as stored, and is not. */
  void drop() {
    areDropped = true;
  }

  /** How many have been held up. */
  int count() {
    return count;
  }

  /**
   * An owner names its own objects after its epoch. So does a former one that is still flushing.
   */
  private boolean isFetch(String node, long regionId, ObjectName name) {
    ClusterState state = committed.get();
    Region region = state.regions().find(regionId);
    return region != null
        && region.lease() != Tenure.NO_OWNER
        && state.leases().get(region.lease()).node().name().equals(node)
        && name.epoch() < region.epoch();
  }

  ObjectStore around(ObjectStore real, String node, Loop loop) {
    return new ObjectStore() {
      @Override
      public CompletableFuture<Done> put(
          Placement placement, long regionId, ObjectName name, byte[] bytes) {
        if (pause == null || !isFetch(node, regionId, name)) {
          return real.put(placement, regionId, name, bytes);
        }
        count++;
        return loop.adopt(pause.get())
            .thenCompose(_ ->
                areDropped
                    ? completedFuture(Done.DONE)
                    : real.put(placement, regionId, name, bytes));
      }

      @Override
      public CompletableFuture<Done> putToFreeRoom(
          Placement placement, long regionId, ObjectName name, byte[] bytes) {
        return real.putToFreeRoom(placement, regionId, name, bytes);
      }

      @Override
      public CompletableFuture<byte[]> get(
          Placement placement, long regionId, ObjectName name, int offset, int length) {
        return real.get(placement, regionId, name, offset, length);
      }

      @Override
      public CompletableFuture<Done> retain(
          Placement placement, long regionId, List<ObjectName> live, ObjectName bound) {
        return real.retain(placement, regionId, live, bound);
      }

      @Override
      public CompletableFuture<Done> link(
          Placement placement, long parentId, long childId, List<ObjectName> names) {
        return real.link(placement, parentId, childId, names);
      }
    };
  }
}
