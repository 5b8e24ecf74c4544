package io.tallow.coordinator.drain;

import io.tallow.coordinator.disks.DrainDisk;
import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Empties a node, or all nodes of a host, and keeps it empty until it is undrained. A draining
 * coordinator gives up its leadership. Rolling back only makes the nodes usable again.
 */
public sealed interface Drain extends Task {
  /** Each move flushes a region, so only a few of a node's run at once. */
  int MOVES_AT_ONCE = 8;

  static Submission<Task> of(String nodeOrHost) {
    return Submission.system("drain", nodeOrHost, List.of(), new Mark(nodeOrHost));
  }

  static Submission<Task> undo(String nodeOrHost) {
    return Submission.system("undrain", nodeOrHost, List.of(), new Unmark(nodeOrHost));
  }

  record Mark(String nodeOrHost) implements Drain, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<String> nodes = resolve(context, nodeOrHost);
      DrainDisk.requireOtherHosts(context, nodes.stream().map(context.state()::node).toList());
      return context.next(new MoveRegions(nodes), setDraining(context, nodes, true));
    }
  }

  record Unmark(String nodeOrHost) implements Drain, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(setDraining(context, resolve(context, nodeOrHost), false));
    }
  }

  /** Starts moves in rounds, and looks afresh after each, so a move that fails is tried again. */
  record MoveRegions(List<String> nodes) implements Drain, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      ClusterState state = context.state();
      List<Region> leaving = new ArrayList<>();
      List<Node> draining = stillDraining(context, nodes);
      for (Node node : draining) {
        if (node.role() == Role.STORAGE && node.lease() != Tenure.NO_OWNER) {
          state.regions().ownedBy(node.lease()).stream()
              .sorted(Comparator.comparing(Region::isFlushHeld))
              .limit(MOVES_AT_ONCE)
              .forEach(leaving::add);
          for (Region coming : state.regions().promisedTo(node.lease())) {
            if (coming.lease() == Tenure.NO_OWNER) {
              return context.waitOn(coming.id(), "the split that makes region " + coming.id());
            }
            if (!leaving.contains(coming)) {
              leaving.add(coming);
            }
          }
        }
      }
      if (leaving.isEmpty()) {
        List<Submission<Task>> disks =
            draining.stream()
                .filter(node -> node.role() == Role.DISK)
                .map(node -> DrainDisk.of(node.name()))
                .toList();
        return context.after(disks, new Finish(nodes));
      }
      // Not to their heirs: a rolling restart would then never fill the nodes that it has emptied.
      Predicate<Lease> staying = lease -> !state.isDraining(lease);
      OwnerChooser owners = context.owners(staying, leaving.size());
      if (owners == null) {
        leaving = leaving.subList(0, 1);
        owners = context.owners(staying, 1);
      }
      if (owners == null) {
        return context.waitForNodes("a storage node that is not draining");
      }
      List<Submission<Task>> moves = new ArrayList<>();
      for (Region region : leaving) {
        OwnerChooser able =
            MoveRegion.needsItsOwnersMemory(context, region)
                ? context.owners(staying.and(to -> MoveRegion.mayGoTo(context, region, to)), 1)
                : owners;
        if (able != null) {
          Lease next = state.leases().get(able.choose(region));
          moves.add(MoveRegion.of(region.id(), next.node().name()));
        }
      }
      return moves.isEmpty()
          ? context.waitForNodes(
              "the end of the hold on the flush of region %d, or a node with as much memory"
                  .formatted(leaving.getFirst().id()))
          : context.after(moves, this);
    }

    @Override
    public Task rollback() {
      return new Rollback(nodes);
    }
  }

  record Finish(List<String> nodes) implements Drain, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      // A child that was cancelled has left its disk node in use.
      boolean again =
          stillDraining(context, nodes).stream()
              .anyMatch(node -> context.regions().countPlacedOn(node.name()) > 0);
      return again ? context.next(new MoveRegions(nodes)) : context.done();
    }

    @Override
    public Task rollback() {
      return new Rollback(nodes);
    }
  }

  record Rollback(List<String> nodes) implements Drain, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(setDraining(context, nodes, false));
    }
  }

  private static List<String> resolve(Context context, String nodeOrHost) {
    if (context.state().findNode(nodeOrHost) != null) {
      return List.of(nodeOrHost);
    }
    List<String> onHost =
        context.state().nodes().stream()
            .filter(node -> node.identity().host().equals(nodeOrHost))
            .map(Node::name)
            .toList();
    if (onHost.isEmpty()) {
      throw new TallowException(
          ErrorCode.UNKNOWN_OBJECT, "no node or host is named \"" + nodeOrHost + "\"");
    }
    return onHost;
  }

  private static List<Node> stillDraining(Context context, List<String> names) {
    List<Node> nodes = new ArrayList<>();
    for (String name : names) {
      Node node = context.state().findNode(name);
      if (node != null && !node.draining()) {
        throw new TallowException(ErrorCode.CANCELLED, name + " was undrained");
      }
      if (node != null) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  private static List<Change> setDraining(Context context, List<String> nodes, boolean draining) {
    return nodes.stream()
        .filter(name -> context.state().findNode(name) != null)
        .<Change>map(name -> new Change.NodeDraining(name, draining))
        .toList();
  }
}
