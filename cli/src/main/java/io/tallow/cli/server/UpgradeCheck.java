package io.tallow.cli.server;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.VersionReport;
import io.tallow.wire.peers.ReleaseQuestion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Finds out whether a node of this release may join the nodes that are running. It changes nothing.
 * A cluster that does not answer passes, as after a full stop; its next leader checks again.
 */
public final class UpgradeCheck {
  private static final VersionRange OWN = VersionRange.OF_THIS_BUILD;
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final String ADVICE =
      "; this release rolls only from 0.5.1 with cluster version 5 on. Go there first, or stop all"
          + " nodes on all hosts and then start them from this release";

  private UpgradeCheck() {}

  public static void run(NodeClient client, List<Address> coordinators) throws IOException {
    boolean mayBeOlder = false;
    for (Address coordinator : coordinators) {
      VersionRange theirs = client.versionsOf(coordinator).orElse(OWN);
      if (!theirs.overlaps(OWN)) {
        throw new IOException(
            "the coordinator at %s speaks %s and this build %s%s"
                .formatted(coordinator, theirs, OWN, theirs.newest() < OWN.oldest() ? ADVICE : ""));
      }
      if (ReleaseQuestion.isNeededFor(theirs)) {
        refuseCoordinators(client.findTooOld(List.of(coordinator)));
        mayBeOlder = true;
      }
    }
    if (mayBeOlder) {
      checkTheRest(client);
    }
  }

  /**
   * For a node that has passed before. It refuses only a cluster that has gone back to 0.5.0, since
   * one stray node must not keep every restarted one down.
   */
  static void runAgain(NodeClient client, List<Address> coordinators) throws IOException {
    List<Address> tooOld;
    try {
      tooOld = client.findTooOld(coordinators);
    } catch (IOException noAnswer) {
      return;
    }
    if (2 * tooOld.size() > coordinators.size()) {
      refuseCoordinators(tooOld);
    }
  }

  private static void refuseCoordinators(List<Address> tooOld) throws IOException {
    refuse(tooOld.stream().map(at -> "the coordinator at " + at).toList());
  }

  private static void checkTheRest(NodeClient client) throws IOException {
    VersionReport report;
    List<Reports.Node> nodes;
    try {
      report = client.askLeader(new AdminRequest.RaiseVersion(0), PATIENCE);
      nodes = client.askLeader(new AdminRequest.ListNodes(), PATIENCE).nodes();
    } catch (IOException noLeader) {
      return;
    }
    if (report.version() < OWN.oldest()) {
      throw new IOException("the cluster runs at version " + report.version() + ADVICE);
    }
    List<Address> tooOld = client.findTooOld(nodes.stream().map(Reports.Node::address).toList());
    refuse(
        nodes.stream()
            .filter(node -> tooOld.contains(node.address()))
            .map(Reports.Node::node)
            .toList());
  }

  private static void refuse(List<String> tooOld) throws IOException {
    if (!tooOld.isEmpty()) {
      throw new IOException("release 0.5.0 runs on " + String.join(", ", tooOld) + ADVICE);
    }
  }
}
