package io.tallow.storage.region;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.KeyRange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VersionCheckTest {
  /** The block's rows can be stored, and its hold ended, while the region waits for the answer. */
  @Test
  void aScanThatPinnedBeforeItsRegionKnewOfABlocksRowsBeginsAgain() {
    var time = new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME);
    var old =
        new TableSchema(1, 1, "t", 1, 1, List.of(time), TableSchema.NO_TAG, 1, 0, Long.MIN_VALUE);
    var answer =
        new CoordinatorRequest.Versions(List.of(), List.of(old.after(TableChange.Kind.ROWS_ADDED)));
    var world = new World(1);
    Machine leader = world.machine("leader");
    leader.boot().network().serve(_ -> completedFuture(answer));
    Environment own = world.machine("owner").boot();
    var check =
        new VersionCheck(
            new CoordinatorClient(own.loop(), own.network(), List.of(leader.address())));
    var spec =
        new RegionSpec(
            2,
            1,
            1,
            RegionSpec.Goal.SERVE,
            KeyRange.ALL,
            old,
            RegionSpec.Mark.FULL,
            null,
            null,
            List.of(),
            null);
    var region = new Region(spec, null, null, null);

    assertThat(world.await(check.forScan(region, 2, null, false))).isEqualTo(Outcome.NOT_SERVING);
    assertThat(world.await(check.forScan(region, 2, null, false))).isEqualTo(Outcome.DONE);
  }
}
