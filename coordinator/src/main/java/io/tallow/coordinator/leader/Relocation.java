package io.tallow.coordinator.leader;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.procedures.ChangeArchive;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.procedure.Event;
import io.tallow.procedure.Procedure;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps coordinators that run on copies of another group's folders away from that group's nodes,
 * which have the same cluster id and would obey them (S17). One coordinator moves at a time, so a
 * group of which most are elsewhere is taken for a copy. So is a folder that last ran in another
 * place, until a leader vouches for the state. A copy knows only the nodes that come to it.
 */
public final class Relocation {
  private static final Logger LOG = LoggerFactory.getLogger(Relocation.class);

  /** A running node that gets no probes calls about every second. */
  private static final Duration CALLERS_WAIT = Duration.ofSeconds(3);

  private static final Duration CHECK_PERIOD = Duration.ofMillis(50);

  private static final String BACKUP_NOT_BEGUN =
      "the cluster was rebooted, moved or copied before this backup began; run it again";

  private final CoordinatorConfig config;
  private final Set<NodeIdentity> callers = new HashSet<>();
  private final CompletableFuture<Done> cleared = new CompletableFuture<>();
  private boolean suspect;
  private long clearedAt = Long.MAX_VALUE;

  public Relocation(CoordinatorConfig config) {
    this.config = config;
  }

  /** The folder last ran in another place, perhaps under the same name and port. */
  public CompletableFuture<Done> suspect() {
    suspect = true;
    return cleared;
  }

  /** A leader probes only once it knows that the addresses in its state are its own nodes'. */
  public void probed(Probe probe, ClusterState applied) {
    clearedAt = Math.min(clearedAt, probe.index());
    if (suspect && applied.index() >= clearedAt) {
      suspect = false;
      callers.clear();
      cleared.complete(Done.DONE);
    }
  }

  /** A node registers when no leader probes it, so one that does so here has no other. */
  public void heard(Request<?> request) {
    NodeIdentity caller = CoordinatorRequest.joinerOf(request);
    if (suspect && caller != null) {
      callers.add(caller);
    }
  }

  /** After a reboot, gives the nodes that have kept running time to call. */
  void awaitCallers(Term term, ClusterState state, Runnable then) {
    awaitCallers(term, state, term.nanoTime(), then);
  }

  private void awaitCallers(Term term, ClusterState state, long since, Runnable then) {
    if (suspect && term.nanoTime() - since < CALLERS_WAIT.toNanos() && lacksCallers(state)) {
      term.schedule(CHECK_PERIOD, () -> awaitCallers(term, state, since, then));
    } else {
      then.run();
    }
  }

  private boolean lacksCallers(ClusterState state) {
    Set<String> names = callers.stream().map(NodeIdentity::name).collect(Collectors.toSet());
    return !hasNewAddresses(state)
        && state.nodes().stream()
            .filter(node -> node.identity().address().port() != 0 && state.isNeeded(node))
            .anyMatch(node -> !names.contains(node.name()));
  }

  public boolean mayBeACopy(ClusterState state) {
    return suspect || hasNewAddresses(state);
  }

  /** One that stayed proves nothing: its list may just not have followed the others' moves. */
  private boolean hasNewAddresses(ClusterState state) {
    List<String> elsewhere =
        state.nodes(Role.COORDINATOR).stream()
            .filter(node -> isElsewhere(node.identity().address(), config))
            .map(Node::name)
            .toList();
    return elsewhere.contains(config.self().name())
        && elsewhere.size() > config.coordinators().size() / 2;
  }

  /** A copy's nodes are all new processes, so it is never called by a life that is on record. */
  void forgetAddresses(Workspace workspace, Membership membership) {
    List<Node> nodes = new ArrayList<>(workspace.state().nodes());
    if (!nodes.isEmpty()) {
      LOG.warn(
          "the coordinators may have moved or rebooted, so they call only those that call them");
    }
    boolean isOriginal =
        !hasNewAddresses(workspace.state())
            && nodes.removeIf(node -> callers.contains(node.identity()));
    if (!isOriginal) {
      setBackupsApart(workspace);
      ChangeArchive.newHistory(workspace.context()).ifPresent(workspace::change);
    }
    // Disks go first, before a failover can fence them. Coordinators go last, so that a successor
    // does the rest if only some of this commits.
    for (Node node : nodes.stream().sorted(Comparator.comparingInt(Relocation::turn)).toList()) {
      workspace.change(new Change.NodeJoined(node.identity().withoutPort()));
      membership.revoke(node.lease(), "the coordinators have moved or rebooted");
    }
  }

  static void setBackupsApart(Workspace workspace) {
    for (Procedure<Task> procedure : List.copyOf(workspace.ledger().unfinished())) {
      Context context = workspace.context();
      Task step =
          ChangeArchive.apartFromOriginal(
              context, Backup.apartFromOriginal(context, procedure.step()));
      if (step instanceof Backup.Plan) {
        // It would take the original's latest backup for its own, follow it and prune it.
        workspace.executor().cancel(procedure.id(), BACKUP_NOT_BEGUN);
      } else if (!step.equals(procedure.step())) {
        workspace.record(
            new Event.Advanced<>(procedure.id(), step, null, workspace.wallClockMillis()));
      }
    }
  }

  private static boolean isElsewhere(Address recorded, CoordinatorConfig config) {
    return recorded.port() != 0 && !config.coordinators().contains(recorded);
  }

  private static int turn(Node node) {
    return switch (node.role()) {
      case DISK -> 0;
      case STORAGE, GATEWAY, ARBITER -> 1;
      case COORDINATOR -> 2;
    };
  }
}
