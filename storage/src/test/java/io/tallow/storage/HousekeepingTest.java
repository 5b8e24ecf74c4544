package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallow.model.KeyRange;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.ApplyRegions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What is allocated stands for the work, since it does not depend on the machine's load. */
class HousekeepingTest {
  private static final int REGIONS = 5000;
  private static final Duration WATCHED = Duration.ofHours(1);

  @Test
  void idleRegionsCostNextToNothing() {
    long more = allocatedWhileIdle(REGIONS) - allocatedWhileIdle(1);

    assertThat(more / REGIONS).as("bytes for a region").isLessThan(WATCHED.toSeconds());
  }

  private static long allocatedWhileIdle(int regions) {
    Bench bench = new Bench(1 << 30);
    List<RegionSpec> specs =
        LongStream.range(0, regions)
            .mapToObj(id ->
                new RegionSpec(
                    id,
                    1,
                    1,
                    RegionSpec.Goal.SERVE,
                    KeyRange.ALL,
                    Bench.schema(1),
                    RegionSpec.Mark.NONE,
                    new Placement(1, List.of()),
                    null,
                    List.of(),
                    null))
            .toList();
    var applied =
        bench.world.await(bench.send(new ApplyRegions(bench.lease, specs, List.of(), List.of())));
    assertThat(applied.regions()).hasSize(regions);
    bench.world.runFor(WATCHED.multipliedBy(2));

    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    bench.world.runFor(WATCHED);
    return thread.getCurrentThreadAllocatedBytes() - before;
  }
}
