package io.tallow.coordinator.procedures;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every state of one move or split that names its successor (S8).
 *
 * <p>The old owner logs up to two rows and flushes, one schema change runs, and either node's lease
 * can be sealed. Any message can be lost, or arrive at any later time, so the coordinators may seem
 * to be away at any point. The children of a split do not affect each other, and one stands for
 * both.
 */
final class SuccessionModel {
  private static final int MOST_ROWS = 2;

  enum Rule {
    OWNER_DRAINS_BEFORE_IT_HANDS_OVER,
    NO_FLUSH_COMMITS_AFTER_THE_PROMISE,
    HANDOVER_USES_THE_ORDERED_MANIFEST,
    CHILDREN_HOLD_THE_PROMISED_MANIFEST,
    FAILOVER_KEEPS_THE_PROMISE,
    SUCCESSORS_LOG_IS_KEPT,
    RELEASE_CONFIRMS_NO_MARK,
    NO_HANDOVER_UNDER_A_DROPS_MARK
  }

  private enum Phase {
    SERVING,
    PROMISED,
    WITH_SUCCESSOR,
    WITH_ANOTHER,
    CALLED_OFF
  }

  private enum SchemaChange {
    NONE,
    MARKED,
    CONFIRMED,
    COMMITTED
  }

  /** A manifest is named by how many of the old owner's rows it holds. */
  private record Orders(int index, boolean release, boolean marked, int manifest) {}

  /** What a successor opens from: a manifest, and the old owner's log up to {@code logEnd}. */
  private record Opening(int index, boolean marked, int manifest, int logEnd) {}

  private static final class State implements Cloneable {
    // The coordinators.
    Phase phase = Phase.SERVING;
    SchemaChange change = SchemaChange.NONE;
    int index;
    int manifest;
    int linkedManifest = -1;
    boolean ownerSealed;
    boolean successorSealed;
    boolean successorsLogDeleted;

    // All that was ever sent.
    Set<Orders> ordersSent = Set.of();
    Set<Opening> openingsSent = Set.of();

    // The old owner.
    Orders orders = new Orders(0, false, false, 0);
    boolean writeInLog;
    int rows;
    int knownManifest;
    int proposedManifest;

    // The successor.
    @Nullable Opening opened;
    boolean successorHasWritten;

    State with(Consumer<State> edit) {
      try {
        State next = (State) clone();
        edit.accept(next);
        return next;
      } catch (CloneNotSupportedException impossible) {
        throw new AssertionError(impossible);
      }
    }

    List<@Nullable Object> key() {
      return Arrays.asList(
          phase,
          change,
          index,
          manifest,
          linkedManifest,
          ownerSealed,
          successorSealed,
          successorsLogDeleted,
          ordersSent,
          openingsSent,
          orders,
          writeInLog,
          rows,
          knownManifest,
          proposedManifest,
          opened,
          successorHasWritten);
    }

    boolean isReleased() {
      return orders.release && !writeInLog;
    }

    /** Sends the state that was just committed to whoever has the region on record (S2). */
    void sendOrders() {
      index++;
      boolean marked = change != SchemaChange.NONE;
      if (phase == Phase.WITH_SUCCESSOR) {
        openingsSent = plus(openingsSent, new Opening(index, marked, manifest, rows));
      } else {
        ordersSent = plus(ordersSent, new Orders(index, phase == Phase.PROMISED, marked, manifest));
      }
    }

    void enter(Phase next) {
      phase = next;
      sendOrders();
    }
  }

  private final Set<Rule> rules;
  private final boolean isSplit;
  private final boolean isDrop;
  private final Set<List<@Nullable Object>> seen = new HashSet<>();
  private final Deque<State> unexplored = new ArrayDeque<>();
  private boolean servesWithoutCoordinators;

  SuccessionModel(Set<Rule> rules, boolean isSplit, boolean isDrop) {
    this.rules = rules;
    this.isSplit = isSplit;
    this.isDrop = isDrop;
  }

  /** Returns the first violation that can be reached. */
  Optional<String> search() {
    unexplored.add(new State());
    while (!unexplored.isEmpty()) {
      State state = unexplored.remove();
      String violation = violationIn(state);
      if (violation != null) {
        return Optional.of(violation + " in " + state.key());
      }
      servesWithoutCoordinators |= state.successorHasWritten && state.phase == Phase.PROMISED;
      runOwner(state);
      runSuccessor(state);
      runProcedure(state);
      runSchemaChange(state);
      runFailovers(state);
    }
    return Optional.empty();
  }

  boolean servesWithoutCoordinators() {
    return servesWithoutCoordinators;
  }

  private static @Nullable String violationIn(State s) {
    if (isSplitWithoutObjects(s)) {
      return "a child lacks the objects of its manifest";
    }
    Opening opened = s.opened;
    if (opened == null) {
      return null;
    }
    if (opened.logEnd != s.rows) {
      return "the successor lacks an acknowledged row";
    }
    if (opened.manifest != s.manifest) {
      return "the successor takes committed objects for garbage";
    }
    boolean isRecorded = s.phase == Phase.PROMISED || s.phase == Phase.WITH_SUCCESSOR;
    if (s.successorHasWritten && (s.successorsLogDeleted || !isRecorded)) {
      return "a write that the successor acknowledged is lost";
    }
    if (s.change == SchemaChange.COMMITTED && !opened.marked && !s.successorSealed) {
      return "the successor serves under the old schema";
    }
    return null;
  }

  private static boolean isSplitWithoutObjects(State s) {
    return s.phase == Phase.WITH_SUCCESSOR
        && s.linkedManifest >= 0
        && s.linkedManifest != s.manifest;
  }

  private void runOwner(State s) {
    for (Orders orders : s.ordersSent) {
      step(s, orders.index > s.orders.index, next -> next.orders = orders);
    }
    step(s, !s.orders.release && s.rows < MOST_ROWS, next -> next.writeInLog = true);
    step(
        s,
        s.writeInLog && !s.ownerSealed,
        next -> {
          next.writeInLog = false;
          next.rows++;
        });
    step(s, s.proposedManifest == s.knownManifest, next -> next.proposedManifest = s.rows);
    step(s, true, next -> next.knownManifest = s.manifest);
    boolean mayHandOver =
        s.orders.release
            && keeps(Rule.OWNER_DRAINS_BEFORE_IT_HANDS_OVER, !s.writeInLog)
            && keeps(Rule.NO_HANDOVER_UNDER_A_DROPS_MARK, !(isDrop && s.orders.marked));
    int manifest =
        rules.contains(Rule.HANDOVER_USES_THE_ORDERED_MANIFEST)
            ? s.orders.manifest
            : s.knownManifest;
    var opening = new Opening(s.orders.index, s.orders.marked, manifest, s.rows);
    step(s, mayHandOver, next -> next.openingsSent = plus(s.openingsSent, opening));
  }

  /** Later orders to an open region change only its mark. */
  private void runSuccessor(State s) {
    Opening opened = s.opened;
    for (Opening sent : s.openingsSent) {
      if (opened == null) {
        step(s, true, next -> next.opened = sent);
      } else {
        var updated = new Opening(sent.index, sent.marked, opened.manifest, opened.logEnd);
        step(s, sent.index > opened.index, next -> next.opened = updated);
      }
    }
    boolean mayWrite = opened != null && !s.successorSealed && s.change != SchemaChange.COMMITTED;
    step(s, mayWrite, next -> next.successorHasWritten = true);
  }

  private void runProcedure(State s) {
    boolean serves = s.phase == Phase.SERVING;
    boolean isPromised = s.phase == Phase.PROMISED;
    boolean mayFlush =
        serves || (isPromised && !rules.contains(Rule.NO_FLUSH_COMMITS_AFTER_THE_PROMISE));
    step(s, mayFlush, next -> next.manifest = s.proposedManifest);
    step(s, isSplit && serves, next -> next.linkedManifest = s.knownManifest);
    boolean isLinked =
        s.linkedManifest >= 0
            && keeps(Rule.CHILDREN_HOLD_THE_PROMISED_MANIFEST, s.linkedManifest == s.manifest);
    step(
        s,
        serves && (isLinked || !isSplit) && !s.successorSealed,
        next -> next.enter(Phase.PROMISED));
    step(
        s,
        isPromised && s.isReleased() && s.orders.index == s.index,
        next -> next.enter(Phase.WITH_SUCCESSOR));
  }

  private void runSchemaChange(State s) {
    step(
        s,
        s.change == SchemaChange.NONE,
        next -> {
          next.change = SchemaChange.MARKED;
          next.sendOrders();
        });
    boolean isConfirmed =
        switch (s.phase) {
          case SERVING -> s.orders.marked;
          case PROMISED -> s.orders.marked && !rules.contains(Rule.RELEASE_CONFIRMS_NO_MARK);
          case WITH_SUCCESSOR -> s.successorSealed || (s.opened != null && s.opened.marked);
          case WITH_ANOTHER, CALLED_OFF -> true;
        };
    step(
        s,
        s.change == SchemaChange.MARKED && isConfirmed,
        next -> next.change = SchemaChange.CONFIRMED);
    step(
        s,
        s.change == SchemaChange.CONFIRMED,
        next -> {
          next.change = SchemaChange.COMMITTED;
          next.phase = isDrop && isSplit && s.phase == Phase.PROMISED ? Phase.CALLED_OFF : s.phase;
        });
  }

  private void runFailovers(State s) {
    boolean isPromised = s.phase == Phase.PROMISED;
    step(
        s,
        s.phase == Phase.SERVING || isPromised,
        next -> {
          next.ownerSealed = true;
          boolean isKept = isPromised && rules.contains(Rule.FAILOVER_KEEPS_THE_PROMISE);
          next.enter(isKept ? Phase.WITH_SUCCESSOR : Phase.WITH_ANOTHER);
        });
    step(s, true, next -> next.successorSealed = true);
    boolean isNeeded =
        s.phase == Phase.WITH_SUCCESSOR
            || (isPromised && rules.contains(Rule.SUCCESSORS_LOG_IS_KEPT));
    step(s, s.successorSealed && !isNeeded, next -> next.successorsLogDeleted = true);
  }

  private boolean keeps(Rule rule, boolean condition) {
    return condition || !rules.contains(rule);
  }

  private void step(State from, boolean isPossible, Consumer<State> edit) {
    if (isPossible) {
      State next = from.with(edit);
      if (seen.add(next.key())) {
        unexplored.add(next);
      }
    }
  }

  private static <T> Set<T> plus(Set<T> set, T item) {
    Set<T> larger = new HashSet<>(set);
    larger.add(item);
    return larger;
  }
}
