package io.tallow.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Deputies;
import io.tallow.coordinator.state.Sites;
import io.tallow.wire.DeputyRequest.Branch;
import io.tallow.wire.DeputyRequest.Delivery;
import io.tallow.wire.DeputyRequest.Notice;
import io.tallow.wire.DeputyRequest.Spread;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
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
 *
 * <p>The detour makes a schema change take half as long again, so the leader makes the calls itself
 * for as long as its link can spare them.
 */
final class Spreads {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** With fewer, the extra hop saves too little. */
  private static final int FEWEST_CALLS = 3;

  /**
   * The direct calls of a second, times the number of cells. The larger a cluster, the more of the
   * link must stay free for an election or a rack's loss. A thousand hosts get about 400 calls.
   */
  private static final int SPARE_CALLS = 16_000;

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
  private final Sites sites;
  private final boolean always;

  /** When the direct calls so far will have been paid for. */
  private long paidAt;

  Spreads(Workspace workspace, Deputies deputies) {
    this.deputies = deputies;
    term = workspace.term();
    sites = workspace.committed().cluster().sites();
    always = workspace.config().deputiesAlways();
    paidAt = term.nanoTime();
  }

  boolean reach(int cell) {
    return deputies.isPrompt(cell);
  }

  void send(long index, List<Notice> notices, List<? extends Errand> errands) {
    if (errands.size() < FEWEST_CALLS || (!always && spend(errands.size()))) {
      errands.forEach(Errand::makeDirectly);
      return;
    }
    Map<Integer, List<Delivery>> byCell = new TreeMap<>();
    for (Errand errand : errands) {
      byCell.computeIfAbsent(errand.cell(), _ -> new ArrayList<>()).add(errand.delivery());
    }
    int cell = errands.get(term.random().nextInt(errands.size())).cell();
    List<Delivery> own = requireNonNull(byCell.remove(cell));
    List<Branch> branches = new ArrayList<>();
    byCell.forEach((other, theirs) -> branches.add(new Branch(deputyOf(other).address(), theirs)));
    new Sent(cell, errands).start(new Spread(index, notices, own, branches));
  }

  /** Takes calls out of the allowance, which may be drawn on a second ahead. */
  private boolean spend(int calls) {
    long now = term.nanoTime();
    long owed = Math.max(0, paidAt - now) + SECOND * sites.countCells() / SPARE_CALLS * calls;
    if (owed <= SECOND) {
      paidAt = now + owed;
    }
    return owed <= SECOND;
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
      if (reach(cell) && deputy.equals(deputies.ofCell(cell))) {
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
