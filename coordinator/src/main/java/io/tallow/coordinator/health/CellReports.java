package io.tallow.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.CellReport;
import io.tallow.wire.DeputyRequest.Member;
import io.tallow.wire.DeputyRequest.WatchCell;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the {@link Deputies} watch their cells, and turns their reports into evidence.
 *
 * <p>A node is <em>delegated</em> while its deputy vouches for it, and the leader then sends it no
 * probes. Any doubt <em>takes it back</em>: the {@link Prober} asks it directly, so every verdict
 * rests on the leader's own probes and on observers. A deputy's silence counts only against its own
 * host. The other nodes of its cell are taken back, and get a whole period.
 */
final class CellReports {
  /** Where more deputies are late at once, the leader's link may be full, and probes would add. */
  private static final int FEW_CELLS = 8;

  /** A node that was late stays with the leader until two observers can have found it slow. */
  private static final long KEEP = 8 * Health.SECOND;

  private static final int MOST_KEPT = 128;

  /** Where more are late now and then, that is usual, and singles none of them out. */
  private static final int MOST_KEPT_FOR_LATENESS = 12;

  private final Term term;
  private final ClusterState committed;
  private final Health health;
  private final Deputies deputies;
  private final Prober prober;
  private final List<Cell> cells = new ArrayList<>();
  private final Map<NodeWatch, Long> keptUntil = new HashMap<>();
  private boolean fewAreLate = true;

  CellReports(Term term, ClusterState committed, Health health, Deputies deputies, Prober prober) {
    this.term = term;
    this.committed = committed;
    this.health = health;
    this.deputies = deputies;
    this.prober = prober;
  }

  void review() {
    deputies.review();
    while (cells.size() > deputies.countCells()) {
      cells.removeLast().changeDeputy(null);
    }
    while (cells.size() < deputies.countCells()) {
      cells.add(new Cell(cells.size()));
    }
    keptUntil.values().removeIf(until -> until < health.now);
    fewAreLate =
        cells.stream().filter(Cell::isLate).count() <= FEW_CELLS && !health.seemsLinkFull();
    cells.forEach(Cell::review);
  }

  /** While many hosts are late a verdict waits longer, and probes would only add load. */
  private long lateAfter() {
    // A leader that has just started would need a handshake for each node that it took back.
    return health.ownLink.isExpectedFull(health.now)
        ? health.patience / 4
        : Math.clamp(health.commonPause, health.inquiry / 2, health.patience / 4);
  }

  /** The deputy's probe would undo its advice. */
  private static boolean isWithheld(NodeWatch node) {
    return node.finding.verdict().isWorseThan(HealthState.SUSPECT);
  }

  /** The first sign of a lost host is one late node, so its neighbours are asked at once. */
  private void doubt(NodeWatch node, long lateFor) {
    if (node.isDelegated) {
      prober.takeBack(node);
      health.lateFor(node, Math.min(lateFor, 2 * lateAfter()));
      List.copyOf(node.host.nodes).forEach(prober::takeBack);
    }
  }

  /** Has the leader probe a node for some time, unless it has its hands full of such nodes. */
  void keep(@Nullable NodeWatch node) {
    keep(node, MOST_KEPT);
  }

  private void keep(@Nullable NodeWatch node, int most) {
    if (node != null
        && !health.seemsLinkFull()
        && (keptUntil.size() < most || keptUntil.containsKey(node))) {
      keptUntil.put(node, health.now + KEEP);
      prober.takeBack(node);
    }
  }

  /** The members of a cell, with their leases, as committed at one moment. */
  private record Roster(List<String> names, List<Member> members, long digest) {
    static final Roster EMPTY = new Roster(List.of(), List.of(), 0);
  }

  private final class Cell {
    final int number;
    @Nullable NodeIdentity deputy;
    Roster roster = Roster.EMPTY;
    long topology = -1;

    /** Only the answer to the latest counts. */
    int calls;

    long lastReport;
    long reportedAt = health.now;
    long dueAt;

    Cell(int number) {
      this.number = number;
    }

    boolean isLate() {
      return deputy != null && health.now - dueAt > health.inquiry / 2;
    }

    void review() {
      refreshRoster();
      NodeIdentity chosen = deputies.ofCell(number);
      if (!Objects.equals(chosen, deputy)) {
        changeDeputy(chosen);
      }
      NodeWatch own = deputy == null ? null : health.find(deputy.name());
      if (own != null && isLate()) {
        awaitReport(own);
      }
      // However many deputies were tried, a node must be asked before its time is up.
      if (health.now - reportedAt > health.patience * 3 / 4) {
        takeBackAll();
      }
    }

    void awaitReport(NodeWatch own) {
      long late = health.now - dueAt;
      watches().filter(node -> node.isDelegated).forEach(node -> node.host.unreportedSince(dueAt));
      if (health.seemsLinkFull()) {
        prober.takeBack(own);
        return;
      }
      doubt(own, late);
      if (own.isMissed() || (fewAreLate && late > health.inquiry)) {
        takeBackAll();
      }
      if (late > health.patience / 2) {
        deputies.passOver(own.identity.name());
      }
    }

    void changeDeputy(@Nullable NodeIdentity chosen) {
      deputy = chosen;
      lastReport = 0;
      if (chosen == null) {
        calls++;
        takeBackAll();
      } else {
        ask(false);
      }
    }

    void takeBackAll() {
      prober.takeBackGradually(watches().filter(node -> node.isDelegated).toList());
    }

    Stream<NodeWatch> watches() {
      return roster.names().stream().map(health::find).filter(Objects::nonNull);
    }

    void refreshRoster() {
      if (topology == committed.topology()) {
        return;
      }
      topology = committed.topology();
      List<Node> nodes = new ArrayList<>(committed.sites().inCell(number, Role.DISK));
      nodes.addAll(committed.sites().inCell(number, Role.STORAGE));
      List<String> names = nodes.stream().map(Node::name).toList();
      if (!names.equals(roster.names())) {
        Set<String> staying = new HashSet<>(names);
        watches()
            .filter(node -> !staying.contains(node.identity.name()))
            .toList()
            .forEach(prober::takeBack);
      }
      List<Member> members = nodes.stream().map(this::member).toList();
      roster = new Roster(names, members, Member.digestOf(members));
    }

    Member member(Node node) {
      return new Member(
          node.identity().address(),
          node.identity().bootId(),
          committed.leases().findLive(node.lease()) == null ? 0 : node.lease(),
          node.role() == Role.STORAGE);
    }

    /** A deputy that served the last leader has the roster, so it is sent only when needed. */
    void ask(boolean withRoster) {
      NodeIdentity asked = Objects.requireNonNull(deputy);
      refreshRoster();
      Roster sent = roster;
      List<Integer> withheld = new ArrayList<>();
      for (int i = 0; i < sent.names().size(); i++) {
        NodeWatch node = health.find(sent.names().get(i));
        if (node == null || isWithheld(node)) {
          withheld.add(i);
          prober.takeBack(node);
        }
      }
      int call = ++calls;
      Probe probe = prober.probeForCell(asked, watches().toList());
      long hold = MILLISECONDS.toNanos(probe.holdMillis());
      dueAt = health.now + hold;
      long dueAtUptime = health.uptime + hold;
      term.call(
          asked.address(),
          new WatchCell(
              probe,
              sent.digest(),
              withRoster ? sent.members() : null,
              withheld,
              (int) NANOSECONDS.toMillis(lateAfter()),
              lastReport),
          Duration.ofNanos(health.patience),
          (report, _) -> {
            if (call != calls) {
              return;
            }
            if (report == null) {
              failed(asked);
            } else if (report.id() == 0) {
              ask(true);
            } else {
              // It may have waited to be read.
              heard(sent, withheld, report, Math.min(health.uptime, dueAtUptime) + hold);
              refreshRoster();
              ask(roster.digest() != sent.digest());
            }
          });
    }

    /** The same node may be chosen again, for want of another. */
    void failed(NodeIdentity asked) {
      NodeWatch own = health.find(asked.name());
      if (own != null) {
        doubt(own, 0);
      }
      deputies.passOver(asked.name());
      changeDeputy(null);
    }

    void heard(Roster sent, List<Integer> withheld, CellReport report, long vouchedUntil) {
      NodeWatch own = deputy == null ? null : health.find(deputy.name());
      if (own != null) {
        health.answeredLeader(own, health.now - dueAt);
      }
      lastReport = report.id();
      reportedAt = health.now;
      BitSet unvouched = new BitSet();
      withheld.forEach(unvouched::set);
      report.unheard().forEach(unvouched::set);
      for (CellReport.Late late : report.late()) {
        unvouched.set(late.member());
        NodeWatch node = find(sent, late.member());
        if (node != null) {
          doubt(node, MILLISECONDS.toNanos(late.millis()));
          if (late.millis() > 0) {
            keep(node, MOST_KEPT_FOR_LATENESS);
          }
        }
      }
      for (CellReport.News news : report.news()) {
        NodeWatch node = find(sent, news.member());
        if (node == null) {
          continue;
        }
        if (node.isDelegated || mayDelegate(node)) {
          node.host.lately.note(MILLISECONDS.toNanos(news.lateMillis()), health.now);
          prober.delegate(node, sent.members().get(news.member()).lease(), news.reply());
        } else if (news.reply().busy()) {
          health.wasBusy(node);
        }
      }
      boolean isOutOfReach = false;
      for (int i = unvouched.nextClearBit(0); i < sent.names().size(); ) {
        NodeWatch node = find(sent, i);
        if (node != null && !node.isDelegated && hasNothingToAdd(node) && mayDelegate(node)) {
          prober.handBack(node);
        }
        if (node != null && node.isDelegated) {
          // One late deputy must not put off the verdicts on its whole cell.
          node.host.lately.note(fewAreLate ? 0 : health.now - dueAt, health.now);
          health.vouched(node, vouchedUntil);
        } else if (node != null && !health.isUp(node)) {
          isOutOfReach = true;
        }
        i = unvouched.nextClearBit(i + 1);
      }
      // The leader misses a node that the deputy hears. Work must not go to others that it misses.
      if (isOutOfReach) {
        watches().toList().forEach(CellReports.this::keep);
      }
    }

    /** The deputy's next news of the node may be seconds away, so its last answer must do. */
    boolean hasNothingToAdd(NodeWatch node) {
      Probe.Reply reply = node.reply;
      return reply != null
          && !node.isTakenBack
          && health.isUp(node)
          && reply.healthy()
          && reply.complaints().isEmpty();
    }

    /**
     * A report may be older than the doubt, so the node must have answered the leader since. On a
     * full link that may take long, and the deputy knows better.
     */
    boolean mayDelegate(NodeWatch node) {
      boolean isCleared =
          !keptUntil.containsKey(node)
              && !node.isTakenBack
              && health.now - node.dueAt < health.inquiry / 2;
      return !isWithheld(node) && (isCleared || health.seemsLinkFull());
    }

    /** Returns null if the member has since left the cell, or has another life or lease. */
    @Nullable NodeWatch find(Roster sent, int member) {
      refreshRoster();
      String name = sent.names().get(member);
      boolean isCurrent =
          sent.digest() == roster.digest() || roster.members().contains(sent.members().get(member));
      NodeWatch node = isCurrent ? health.find(name) : null;
      return node != null && node.identity.bootId() == sent.members().get(member).bootId()
          ? node
          : null;
    }
  }
}
