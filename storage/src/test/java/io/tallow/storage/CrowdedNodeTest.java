package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.RegionSpec.Goal;
import io.tallow.wire.RegionSpec.Mark;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A storage node that waits for its core several times as long as it runs. */
final class CrowdedNodeTest {
  private final Bench bench =
      new Bench(64 << 20, world -> world.machine("storage").runOn(new Cores(world, 1)));
  private final World world = bench.world;
  private final Machine node = world.machine("storage");

  @Test
  void scansThatWaitForTheCoordinatorHoldUpNoOther() {
    node.warmUp();
    world.await(bench.command(10, Goal.SERVE, Mark.FULL));
    bench.coordinatorAnswers = new CompletableFuture<>();
    bench.tagFilters = List.of(new ScanPlan.TagFilter(TableSchema.NO_TAG, List.of("north")));
    node.cores().lose(0.85);

    List<CompletableFuture<Outcome>> stuck = new ArrayList<>();
    List<CompletableFuture<Outcome>> free = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      node.loop().execute(() -> world.spend("requests", 10_000_000));
      bench.vouched = false;
      stuck.add(bench.scan(1));
      bench.vouched = true;
      free.add(bench.scan(1));
      world.runFor(Duration.ofMillis(200));
    }

    assertThat(stuck).noneMatch(scan -> scan.getNow(null) == Outcome.DONE);
    assertThat(free).allMatch(scan -> scan.getNow(null) == Outcome.DONE);
  }
}
