package io.tallow.coordinator.drain;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Node;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.List;

/** Forgets a node that is down for good, once its regions and copies are elsewhere. */
public sealed interface RemoveNode extends Task {
  static Submission<Task> of(String node) {
    return Submission.system("remove_node", node, List.of(), new Check(node));
  }

  record Check(String name) implements RemoveNode, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (context.state().findNode(name) == null) {
        throw new TallowException(ErrorCode.UNKNOWN_OBJECT, "no node is named \"" + name + "\"");
      }
      requireNoVote(context, name);
      requireDown(context, name);
      boolean undrains = !context.state().node(name).draining();
      List<Submission<Task>> children = new ArrayList<>(List.of(Drain.of(name)));
      if (undrains) {
        children.add(Submission.system("watch_removal", name, List.of(), new Watch(name)));
      }
      return new Outcome.Next<>(
          List.of(new Change.NodeDraining(name, true)), new Forget(name, undrains), children);
    }
  }

  /** Ends the drain if the node answers again, since a running node's may have nowhere to go. */
  @Since(5)
  record Watch(String name) implements RemoveNode, First {

    @Override
    public Outcome<Task, Change> run(Context context) {
      Node node = context.state().findNode(name);
      if (node == null || !node.draining() || !context.state().isNeeded(node)) {
        return context.done();
      }
      return isRunning(context, name)
          ? context.done(new Change.NodeDraining(name, false))
          : context.waitForNodes("everything to leave " + name);
    }
  }

  /** {@code undrains} is set if only this removal has drained the node. */
  record Forget(String name, @Since(5) boolean undrains) implements RemoveNode, Reversible {
    @Override
    public Task rollback() {
      return new Drain.Rollback(undrains ? List.of(name) : List.of());
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      Node node = context.state().findNode(name);
      if (node == null) {
        return context.done();
      }
      requireNoVote(context, name);
      requireDown(context, name);
      if (!node.draining()) {
        throw new TallowException(ErrorCode.CANCELLED, "the drain of " + name + " was given up");
      }
      return context.state().isNeeded(node)
          ? context.waitForNodes("everything to leave " + name)
          : context.done(new Change.NodeRemoved(name));
    }
  }

  private static boolean isRunning(Context context, String name) {
    return context.liveness().isUp(name) && context.liveness().lastReply(name) != null;
  }

  private static void requireNoVote(Context context, String name) {
    Role role = context.state().node(name).role();
    if (role == Role.COORDINATOR) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          name
              + " is a coordinator, and the others count on its vote; start it on another host instead");
    }
    if (role == Role.ARBITER && context.arbiterVotes()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "the coordinators count on the arbiter's vote; start it on another host instead");
    }
  }

  private static void requireDown(Context context, String name) {
    if (isRunning(context, name)) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, name + " is running; drain it and stop it first");
    }
  }
}
