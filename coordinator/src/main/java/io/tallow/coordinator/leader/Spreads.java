package io.tallow.coordinator.leader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Deputies;
import io.tallow.wire.DeputyRequest.Branch;
import io.tallow.wire.DeputyRequest.Delivery;
import io.tallow.wire.DeputyRequest.Notice;
import io.tallow.wire.DeputyRequest.Spread;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Has deputies make the calls of {@link TableRounds}. The leader sends one message to the deputy of
 * one of the owners' cells, which passes it on to the others. This is only a short cut: any call
 * that does not come back wholly confirmed is left for the leader to make.
 */
final class Spreads {
  /** With fewer, the extra hop saves too little. */
  private static final int FEWEST_CALLS = 3;

  /** The leader calls so many deputies itself, since each hop may wait for a busy host. */
  private static final int MOST_CELLS_CALLED = 4;

  /** A call to one owner. Exactly one of its two endings is reported. */
  interface Errand {
    long lease();

    int cell();

    Delivery delivery();

    void confirmed();

    void makeDirectly();
  }

  private final Term term;
  private final Deputies deputies;

  Spreads(Term term, Deputies deputies) {
    this.term = term;
    this.deputies = deputies;
  }

  boolean reach(int cell) {
    return deputies.ofCell(cell) != null;
  }

  void send(long index, List<Notice> notices, List<? extends Errand> errands) {
    if (errands.size() < FEWEST_CALLS) {
      errands.forEach(Errand::makeDirectly);
      return;
    }
    Map<Integer, List<Errand>> byCell =
        errands.stream().collect(groupingBy(Errand::cell, TreeMap::new, toList()));
    if (byCell.size() <= MOST_CELLS_CALLED) {
      byCell.forEach((cell, own) ->
          new Sent(cell, own).start(new Spread(index, notices, deliveries(own), List.of())));
      return;
    }
    int cell = errands.get(term.random().nextInt(errands.size())).cell();
    List<Delivery> own = deliveries(requireNonNull(byCell.remove(cell)));
    List<Branch> branches = new ArrayList<>();
    byCell.forEach(
        (other, theirs) -> branches.add(new Branch(deputyOf(other).address(), deliveries(theirs))));
    new Sent(cell, errands).start(new Spread(index, notices, own, branches));
  }

  private static List<Delivery> deliveries(List<Errand> errands) {
    return errands.stream().map(Errand::delivery).toList();
  }

  private NodeIdentity deputyOf(int cell) {
    return requireNonNull(deputies.ofCell(cell));
  }

  private final class Sent {
    final int cell;
    final NodeIdentity deputy;
    List<? extends Errand> errands;
    Loop.@Nullable Timer nextLook;

    Sent(int cell, List<? extends Errand> errands) {
      this.cell = cell;
      this.errands = errands;
      deputy = deputyOf(cell);
    }

    void start(Spread spread) {
      look();
      term.call(
          deputy.address(),
          spread,
          Reconciler.CALL_TIMEOUT,
          (reply, _) -> end(reply == null ? _ -> true : Set.copyOf(reply.leases())::contains));
    }

    /** It goes by the deputy's health, since a short time-out would flood a link that is full. */
    void look() {
      if (deputy.equals(deputies.ofCell(cell))) {
        nextLook = term.schedule(Loop.TICK, this::look);
      } else {
        end(_ -> true);
      }
    }

    void end(LongPredicate isUnconfirmed) {
      if (nextLook != null) {
        nextLook.cancel();
      }
      List<? extends Errand> ended = errands;
      errands = List.of();
      for (Errand errand : ended) {
        if (isUnconfirmed.test(errand.lease())) {
          errand.makeDirectly();
        } else {
          errand.confirmed();
        }
      }
    }
  }
}
