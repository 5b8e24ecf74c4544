package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Observer;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class RackRisksTest {
  private final ClusterState state = new ClusterState(ClusterState.Image.EMPTY);

  @Test
  void anArbiterInACoordinatorsRackIsARiskWhileItVotes() {
    for (int host = 1; host <= 3; host++) {
      join("coordinator-" + host, Role.COORDINATOR, host, "r" + host);
      join("disk-" + host, Role.DISK, host, "r" + host);
    }
    assertThat(risks(false)).isEmpty();

    join("arbiter-1", Role.ARBITER, 4, "r3");

    assertThat(risks(false)).isEmpty();
    assertThat(risks(true))
        .singleElement()
        .asString()
        .startsWith("arbiter-1 and coordinator-3 share the rack r3");
  }

  @Test
  void aVotingArbiterOnACoordinatorsHostIsNamed() {
    for (int host = 1; host <= 3; host++) {
      join("coordinator-" + host, Role.COORDINATOR, host, null);
    }
    join("arbiter-1", Role.ARBITER, 3, null);

    var domains = new FailureDomains(state, 3);
    assertThat(ArbiterSite.advice(domains, false)).isEmpty();
    assertThat(ArbiterSite.advice(domains, true).orElseThrow())
        .startsWith("the arbiter could fail together with a coordinator");
  }

  @Test
  void anArbiterIsNotWellPlacedUntilEveryCoordinatorsHostIsKnown() {
    join("arbiter-1", Role.ARBITER, 4, null);
    for (int host = 1; host <= 3; host++) {
      assertThat(ArbiterSite.isWellPlaced(new FailureDomains(state, 3))).isFalse();
      join("coordinator-" + host, Role.COORDINATOR, host, null);
    }
    assertThat(ArbiterSite.isWellPlaced(new FailureDomains(state, 3))).isTrue();
  }

  private void join(String name, Role role, int host, String rack) {
    var node = new NodeIdentity(name, role, "host-" + host, new Address(name, 1), 1, rack);
    state.apply(new Change.NodeJoined(node), new Observer(_ -> {}, _ -> {}));
  }

  private List<String> risks(boolean arbiterVotes) {
    var domains = new FailureDomains(state, 3);
    return RackRisks.of(domains, new Strays(domains), arbiterVotes);
  }
}
