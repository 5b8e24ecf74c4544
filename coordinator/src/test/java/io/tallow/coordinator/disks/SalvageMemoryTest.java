package io.tallow.coordinator.disks;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Observer;
import io.tallow.model.ObjectName;
import io.tallow.wire.DiskRequest.CompareFolders;
import io.tallow.wire.DiskRequest.FolderDigest;
import io.tallow.wire.DiskRequest.Listing;
import io.tallow.wire.DiskRequest.Listings;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.DiskRequest.TakeStock;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A salvage's memory grows with the regions, as the catalog does, and not with their objects. */
@Isolated
class SalvageMemoryTest {
  private static final int REGIONS = 2000;
  private static final int OBJECTS = 500;

  private final World world = new World(1);
  private final Machine disk = world.machine("disk");
  private final Salvage salvage;
  private int listed;
  private int mostAtOnce;

  SalvageMemoryTest() {
    var state = new ClusterState(ClusterState.Image.EMPTY);
    var identity = new NodeIdentity("disk", Role.DISK, "host", disk.address(), 1);
    state.apply(new Change.NodeJoined(identity), new Observer(_ -> {}, _ -> {}));
    disk.boot().network().serve(request -> completedFuture(answer(request)));
    salvage = new Salvage(world.machine("leader").boot(), state);
  }

  @Test
  void itListsAFewFoldersAtATimeAndKeepsNoNames() {
    long before = liveBytes();

    assertThat(world.await(salvage.survey(Set.of()))).isEmpty();

    assertThat(liveBytes() - before).isLessThan(16L * REGIONS * OBJECTS);
    assertThat(salvage.silent()).isEmpty();
    assertThat(listed).isEqualTo(REGIONS);
    assertThat(mostAtOnce).isLessThan(100);
  }

  @Test
  void aDiskThatFailsBeforeItHasListedAllCountsAsSilent() {
    var survey = salvage.survey(Set.of());
    world.runUntil(() -> listed > 0, Duration.ofSeconds(5));
    disk.kill();

    world.await(survey);

    assertThat(salvage.silent()).hasSize(1);
  }

  private Object answer(Request<?> request) {
    if (request instanceof CompareFolders compare) {
      return new Listings(
          list(compare.digests().stream().mapToLong(FolderDigest::regionId)), null, false);
    }
    LongStream all = LongStream.range(0, REGIONS);
    List<Listing> folders =
        ((TakeStock) request).withoutObjects()
            ? all.mapToObj(id -> new Listing(id, List.of(), null)).toList()
            : list(all);
    return new Stock(true, List.of(), folders, null, null);
  }

  private List<Listing> list(LongStream regionIds) {
    List<ObjectName> names =
        LongStream.range(0, OBJECTS).mapToObj(n -> new ObjectName(1, n)).toList();
    List<Listing> listings = regionIds.mapToObj(id -> new Listing(id, names, null)).toList();
    listed += listings.size();
    mostAtOnce = Math.max(mostAtOnce, listings.size());
    return listings;
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
