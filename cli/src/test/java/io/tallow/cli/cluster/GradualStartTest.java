package io.tallow.cli.cluster;

import static io.tallow.cli.server.NodeKind.COORDINATOR;
import static io.tallow.cli.server.NodeKind.DISK;
import static io.tallow.cli.server.NodeKind.GATEWAY;
import static io.tallow.cli.server.NodeKind.STORAGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.cluster.GradualStart.Outage;
import io.tallow.cli.server.NodeKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

class GradualStartTest {
  private static final List<NodeKind> HOST =
      List.of(COORDINATOR, DISK, DISK, STORAGE, STORAGE, STORAGE, STORAGE, GATEWAY);

  private long millis;

  @Test
  void onFullCoresOnlyVotersAndDisksStartAtOnceButEveryNodeStarts() throws IOException {
    assertThat(startTimes(Outage.FEW_NODES, _ -> 0))
        .containsExactly(0L, 0L, 0L, 3000L, 3000L, 3750L, 3750L, 4500L);
  }

  @Test
  void theOthersStartAsCoresFallIdle() throws IOException {
    assertThat(startTimes(Outage.FEW_NODES, time -> time <= 250 ? 3 : 8.5))
        .containsExactly(0L, 0L, 0L, 500L, 500L, 500L, 500L, 750L);
  }

  @Test
  void aHostWithCoresOfItsOwnOnlyGivesVotersAndDisksAHeadStart() throws IOException {
    assertThat(startTimes(Outage.HOST, time -> time == 750 ? 4 : 0))
        .containsExactly(0L, 0L, 0L, 750L, 750L, 750L, 750L, 750L);
  }

  @Test
  void afterABlackoutAllStartAtOnce() throws IOException {
    assertThat(startTimes(Outage.CLUSTER, _ -> 0)).containsOnly(0L);
  }

  private List<Long> startTimes(Outage outage, LongToDoubleFunction idleAt) throws IOException {
    var pace =
        new GradualStart(
            outage,
            16,
            time -> {
              millis += time.toMillis();
              return idleAt.applyAsDouble(millis);
            });
    List<Long> times = new ArrayList<>();
    for (NodeKind kind : HOST) {
      pace.awaitTurn(kind);
      times.add(millis);
    }
    return times;
  }
}
