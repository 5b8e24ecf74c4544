package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Searches every state of a small Raft group that gains an arbiter, while one member may come back
 * once with an older disk. The real {@link OldDiskGuard} decides what that member may do.
 *
 * <p>Each leader appends one entry, which may be the one that adds the arbiter. A log is thus a set
 * of terms, with one bit for each. Votes and acknowledgements are gathered one at a time.
 */
final class FourVotersModel {
  private static final int TERMS = 3;
  private static final int MEMBERS = 4;
  private static final int ARBITER = 3;

  /** {@code heard} is the set of those that have voted for it or taken its entry. */
  private record Member(int term, boolean voted, int log, boolean leads, int heard) {
    Member following(int leadersTerm) {
      return new Member(leadersTerm, voted && leadersTerm == term, log, false, 0);
    }

    long packed() {
      return term | (voted ? 4 : 0) | log << 3 | (leads ? 64 : 0) | heard << 7;
    }
  }

  private enum Phase {
    INTACT,
    GUARDED,
    ADMITTED
  }

  private static final class State {
    Member[] members = new Member[MEMBERS];
    int ledTerms;
    int arbiterEntries;
    int committed;
    Phase phase = Phase.INTACT;
    int floor;

    State with(int index, Member member) {
      State next = new State();
      next.members = members.clone();
      next.members[index] = member;
      next.ledTerms = ledTerms;
      next.arbiterEntries = arbiterEntries;
      next.committed = committed;
      next.phase = phase;
      next.floor = floor;
      return next;
    }

    /** The multiplication is one-to-one, and spreads the hash codes. */
    long key() {
      long bits = ledTerms | arbiterEntries << 3 | committed << 6 | floor << 9;
      bits |= phase == Phase.INTACT ? 0 : phase == Phase.GUARDED ? 1 << 11 : 1 << 12;
      for (Member member : members) {
        bits = bits << 11 | member.packed();
      }
      return bits * 0x9E3779B97F4A7C15L;
    }

    boolean listsArbiter(Member member) {
      return (member.log & arbiterEntries) != 0;
    }

    boolean hasQuorum(Member member) {
      return listsArbiter(member)
          ? Integer.bitCount(member.heard) >= 3
          : Integer.bitCount(member.heard & ~(1 << ARBITER)) >= 2;
    }
  }

  private final int forgetful;
  private final boolean claimsFourAtOnce;
  private final Set<Long> seen = new HashSet<>();
  private final Queue<State> open = new ArrayDeque<>();

  /** The planted fault makes members report four voters before that entry has committed. */
  FourVotersModel(int forgetful, boolean plantedFault) {
    this.forgetful = forgetful;
    this.claimsFourAtOnce = plantedFault;
  }

  /** Returns the number of states, or throws at the first that is unsafe. */
  int search() {
    State first = new State();
    Arrays.fill(first.members, new Member(0, false, 0, false, 0));
    reach(first);
    for (State state = open.poll(); state != null; state = open.poll()) {
      if (state.phase == Phase.INTACT) {
        rollBack(state);
      }
      for (int from = 0; from < MEMBERS; from++) {
        stand(state, from);
        Member sender = state.members[from];
        for (int to = 0; to < MEMBERS; to++) {
          if (to != from && sender.heard != 0 && state.members[to].term <= sender.term) {
            if (sender.leads) {
              append(state, from, to);
            } else {
              vote(state, from, to);
            }
          }
        }
      }
    }
    return seen.size();
  }

  private void reach(State state) {
    if (seen.add(state.key())) {
      open.add(state);
    }
  }

  private void rollBack(State state) {
    Member was = state.members[forgetful];
    for (int term = 0; term <= was.term; term++) {
      for (int kept = 0; kept <= term; kept++) {
        State back = state.with(forgetful, new Member(term, false, upTo(was.log, kept), false, 0));
        Standing self = standing(back, forgetful, false);
        for (List<Standing> answers : possibleAnswers(back, forgetful)) {
          OldDiskGuard guard = guardOf(forgetful);
          if (FourVoters.areInForce(answers)) {
            guard.reportedAmongFour(answers, self);
          } else {
            answers.stream()
                .filter(peer -> !peer.isArbiter())
                .forEach(peer -> guard.reported("c" + peer.bootId(), peer, self, false));
          }
          if (guard.knowsFloor()) {
            State next = back.with(forgetful, back.members[forgetful]);
            next.phase = Phase.GUARDED;
            next.floor = (int) guard.memory().floor();
            reach(next);
          }
        }
      }
    }
  }

  private void stand(State state, int index) {
    Member member = state.members[index];
    int term = Math.max(member.term, floorOf(state, index)) + 1;
    if (term <= TERMS && (index != ARBITER || state.listsArbiter(member))) {
      reach(state.with(index, new Member(term, true, member.log, false, 1 << index)));
    }
  }

  private void vote(State state, int from, int to) {
    Member candidate = state.members[from];
    Member voter = state.members[to].following(candidate.term);

    boolean isStranger =
        from == ARBITER
            && !state.listsArbiter(voter)
            && (state.committed & state.arbiterEntries) == 0;
    if (voter.voted || candidate.term <= floorOf(state, to) || isStranger) {
      return;
    }
    if (rank(candidate.log) < rank(voter.log)) {
      reach(state.with(to, voter));
      return;
    }
    if (state.phase == Phase.GUARDED
        && (to == forgetful || (from == forgetful && from != ARBITER))) {
      var lastEntry = OldDiskGuard.lastEntry(standing(state, from, false));
      Standing self = standing(state, to, false);
      if (possibleAnswers(state, to).stream()
          .map(answers -> FourVoters.areInForce(answers) ? oldest(state, answers) : answers)
          .noneMatch(answers -> guardOf(to).isBestOfEnough(lastEntry, answers, self))) {
        return;
      }
    }
    State next = state.with(to, new Member(voter.term, true, voter.log, false, 0));
    var backed = new Member(candidate.term, true, candidate.log, false, candidate.heard | 1 << to);
    if (state.hasQuorum(backed)) {
      lead(next, from);
    } else {
      reach(next.with(from, backed));
    }
  }

  private void lead(State state, int index) {
    Member winner = state.members[index];
    int entry = 1 << (winner.term - 1);
    require((state.ledTerms & entry) == 0, "two leaders in one term");
    require(
        startsWith(winner.log, upTo(state.committed, winner.term)) || state.committed > entry,
        "a leader lacks a committed entry");
    var leader = new Member(winner.term, true, winner.log | entry, true, 1 << index);
    for (int adds : state.listsArbiter(winner) ? List.of(0) : List.of(0, entry)) {
      State next = state.with(index, leader);
      next.ledTerms |= entry;
      next.arbiterEntries |= adds;
      reach(next);
    }
  }

  private void append(State state, int from, int to) {
    Member leader = state.members[from];
    if (leader.term < floorOf(state, to)) {
      return;
    }
    boolean voted = state.members[to].following(leader.term).voted;
    var backed = new Member(leader.term, true, leader.log, true, leader.heard | 1 << to);
    State next =
        state.with(to, new Member(leader.term, voted, leader.log, false, 0)).with(from, backed);
    if (state.hasQuorum(backed)) {
      if (!startsWith(state.committed, leader.log)) {
        require(startsWith(leader.log, state.committed), "two commits conflict");
        next.committed = leader.log;
      }
      // The entry of a term above the floor was proposed after the restart.
      if (state.phase == Phase.GUARDED
          && leader.term > state.floor
          && next.members[forgetful].log == leader.log) {
        next.phase = Phase.ADMITTED;
      }
    }
    reach(next);
  }

  /** Any peers may answer, and they may or may not have applied what is committed. */
  private List<List<Standing>> possibleAnswers(State state, int asker) {
    List<List<Standing>> all = new ArrayList<>();
    for (int peers = 1; peers < 1 << MEMBERS; peers++) {
      for (int applied = 0; applied < 2 && (peers >> asker & 1) == 0; applied++) {
        List<Standing> answers = new ArrayList<>();
        for (int peer = 0; peer < MEMBERS; peer++) {
          if ((peers >> peer & 1) == 1) {
            answers.add(standing(state, peer, applied == 1));
          }
        }
        all.add(answers);
      }
    }
    return all;
  }

  /**
   * Among four voters, a vote may rest on earlier answers. The most lenient are those from when the
   * entry that added the arbiter was the last.
   */
  private List<Standing> oldest(State state, List<Standing> answers) {
    int joined = lastTerm(state.committed & state.arbiterEntries);
    return answers.stream()
        .map(peer -> {
          int index = (int) peer.bootId();
          int log = state.members[index].log;
          return standing(state, index, peer.fourVoters(), joined == 0 ? log : upTo(log, joined));
        })
        .toList();
  }

  private Standing standing(State state, int index, boolean applied) {
    return standing(state, index, applied, state.members[index].log);
  }

  private Standing standing(State state, int index, boolean applied, int log) {
    return new Standing(
        index,
        state.members[index].term,
        lastTerm(log),
        Integer.bitCount(log) - 1,
        0,
        false,
        false,
        false,
        null,
        0,
        List.of(),
        applied && (claimsFourAtOnce || (log & state.committed & state.arbiterEntries) != 0),
        index == ARBITER,
        null,
        log == 0);
  }

  private static OldDiskGuard guardOf(int index) {
    return new OldDiskGuard(index == ARBITER ? 3 : 2);
  }

  private int floorOf(State state, int index) {
    return index == forgetful ? state.floor : 0;
  }

  private static int lastTerm(int log) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(log);
  }

  private static int rank(int log) {
    return lastTerm(log) * (TERMS + 1) + Integer.bitCount(log);
  }

  private static int upTo(int log, int term) {
    return log & ((1 << term) - 1);
  }

  private static boolean startsWith(int log, int prefix) {
    return upTo(log, lastTerm(prefix)) == prefix;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
