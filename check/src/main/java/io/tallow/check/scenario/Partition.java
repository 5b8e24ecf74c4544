package io.tallow.check.scenario;

import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Parts the coordinators and one gateway from all other nodes. No relay leads across, and no lease
 * can be fenced, so the owners and the other gateway go on with what they last heard.
 */
final class Partition {
  static final int WITH_COORDINATORS = 0;
  static final int WITH_OWNERS = 1;

  private Partition() {}

  static Active begin(Run run) throws IOException {
    var side = new ArrayList<>(run.testbed().nodes(Role.COORDINATOR));
    side.add(run.testbed().nodes(Role.GATEWAY).get(WITH_COORDINATORS));
    return run.faults().begin(FaultKind.ISOLATE, side);
  }

  /** An operator on the coordinators' side. */
  static Admin admin(Run run) {
    var client = new TallowClient(run.testbed().gatewayUrls().get(WITH_COORDINATORS));
    return new Admin(new Gateways(List.of(client)));
  }
}
