package io.tallow.coordinator.raft;

import io.tallow.coordinator.raft.OldDiskGuard.Memory;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three members of a tiny Raft around real guards. Any member may restart, and the second may come
 * back with any prefix of its log. Each message is one atomic step, and any may never be sent.
 *
 * @param committed the longest log that two members have held in its leader's term
 * @param pacts like {@code restarts} and {@code entries}, how many more may be made
 * @param led one bit for each term that has had a leader
 * @param voided one bit for each pact whose end the witnesses have recorded
 */
record GuardModel(
    List<Member> members,
    String committed,
    int led,
    int restarts,
    int entries,
    int pacts,
    int voided) {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final int FORGETFUL = 1;

  /** At worst, the fewest witnesses recorded a pact's end, and one of them has forgotten it. */
  private static final boolean A_VOID_PACT_MAY_BE_UPHELD =
      IntStream.rangeClosed(PactWitnesses.TO_VOID, PactWitnesses.MOST)
          .anyMatch(all -> all - (PactWitnesses.TO_VOID - 1) >= PactWitnesses.toUphold(all));

  /** A log has one digit for each entry: its term. */
  record Member(
      int term, boolean voted, String log, boolean leads, boolean admitted, Memory memory) {
    OldDiskGuard guard() {
      return new OldDiskGuard(2, memory);
    }

    Member with(OldDiskGuard guard) {
      return new Member(term, voted, log, leads, admitted, guard.memory());
    }

    Standing standing() {
      Pact promise = guard().promise(admitted);
      long lastTerm = log.isEmpty() ? 0 : log.charAt(log.length() - 1) - '0';
      return new Standing(
          0,
          term,
          lastTerm,
          log.length(),
          0,
          admitted,
          leads,
          false,
          memory.own(),
          promise == null ? 0 : promise.id(),
          List.of(),
          false,
          false,
          null,
          false);
    }
  }

  static GuardModel start(int restarts, int entries, int pacts) {
    var current = new Memory(Map.of(), 0, null, Map.of());
    var follower = new Member(1, true, "1", false, true, current);
    var leader = new Member(1, true, "1", true, true, current);
    return new GuardModel(
        List.of(follower, follower, leader), "1", 1 << 1, restarts, entries, pacts, 0);
  }

  /** Gives every state that one step leads to, and throws if a step breaks Raft's safety. */
  void forEachNext(int mostTerms, Consumer<GuardModel> next) {
    for (int one = 0; one < 3; one++) {
      restart(one, next);
      propose(one, next);
      for (int other = 0; other < 3; other++) {
        if (other != one) {
          poll(one, other, next);
          changePact(one, other, next);
          voidPact(one, other, next);
          if (mayDeal(one, other)) {
            replicate(one, other, next);
            elect(one, other, mostTerms, next);
          }
        }
      }
    }
  }

  private void restart(int index, Consumer<GuardModel> next) {
    if (restarts == 0) {
      return;
    }
    Member old = members.get(index);
    var spent = new GuardModel(members, committed, led, restarts - 1, entries, pacts, voided);
    next.accept(
        spent.with(index, new Member(old.term, old.voted, old.log, false, false, Memory.AT_START)));
    for (int kept = 0; index == FORGETFUL && kept <= old.log.length(); kept++) {
      int term = kept == 0 ? 0 : old.log.charAt(kept - 1) - '0';
      next.accept(
          spent.with(
              index,
              new Member(term, false, old.log.substring(0, kept), false, false, Memory.AT_START)));
    }
  }

  private void propose(int index, Consumer<GuardModel> next) {
    Member leader = members.get(index);
    if (leader.leads && entries > 0) {
      next.accept(
          new GuardModel(members, committed, led, restarts, entries - 1, pacts, voided)
              .with(
                  index,
                  new Member(
                      leader.term,
                      true,
                      leader.log + leader.term,
                      true,
                      leader.admitted,
                      leader.memory)));
    }
  }

  private void poll(int index, int peer, Consumer<GuardModel> next) {
    Member asker = members.get(index);
    OldDiskGuard guard = asker.guard();
    Standing theirs = members.get(peer).standing();
    guard.reported(NAMES.get(peer), theirs, asker.standing(), isUpheld(theirs));
    next.accept(with(index, asker.with(guard)));
  }

  private void changePact(int index, int absent, Consumer<GuardModel> next) {
    Member holder = members.get(index);
    OldDiskGuard guard = holder.guard();
    if (holder.memory.own() != null) {
      guard.leaveNobodyOut();
      next.accept(with(index, holder.with(guard)));
    } else if (holder.admitted && pacts > 0) {
      guard.leaveOut(NAMES.get(absent), pacts, null);
      next.accept(
          new GuardModel(members, committed, led, restarts, entries, pacts - 1, voided)
              .with(index, holder.with(guard)));
    }
  }

  private void voidPact(int index, int holder, Consumer<GuardModel> next) {
    Member partner = members.get(index);
    OldDiskGuard guard = partner.guard();
    Pact pact = guard.barredBy(NAMES.get(holder), NAMES.get(3 - index - holder));
    if (pact != null) {
      guard.voided(NAMES.get(holder), pact);
      next.accept(
          new GuardModel(
                  members, committed, led, restarts, entries, pacts, voided | (1 << pact.id()))
              .with(index, partner.with(guard)));
    }
  }

  private boolean isUpheld(Standing holder) {
    Pact pact = holder.pact();
    if (pact == null || !pact.vouches()) {
      return false;
    }
    return (voided & (1 << pact.id())) == 0 || A_VOID_PACT_MAY_BE_UPHELD;
  }

  /** Whether two members that run can commit an entry while the third does nothing at all. */
  boolean commitsWithout(int third) {
    int one = (third + 1) % 3;
    int other = (third + 2) % 3;
    if (!members.get(one).admitted || !members.get(other).admitted) {
      return true;
    }
    GuardModel free = endPacts(one, other).endPacts(other, one);
    List<GuardModel> commits = new ArrayList<>();
    int term = 1 + members.stream().mapToInt(Member::term).max().orElseThrow();
    if (free.mayDeal(one, other)) {
      free.elect(one, other, term, elected -> elected.replicate(one, other, commits::add));
      free.elect(other, one, term, elected -> elected.replicate(other, one, commits::add));
    }
    return !commits.isEmpty();
  }

  /** What a member does when it reaches one peer and not the other. */
  private GuardModel endPacts(int index, int peer) {
    GuardModel[] now = {this};
    poll(index, peer, next -> now[0] = next);
    now[0].voidPact(index, 3 - index - peer, next -> now[0] = next);
    return now[0];
  }

  private boolean mayDeal(int one, int other) {
    return !members.get(one).guard().shuns(NAMES.get(other))
        && !members.get(other).guard().shuns(NAMES.get(one));
  }

  /** An exchange commits the leader's log, and with it an entry that admits the two. */
  private void replicate(int from, int to, Consumer<GuardModel> next) {
    Member leader = members.get(from);
    Member follower = members.get(to);
    if (!leader.leads || follower.term > leader.term || !follower.guard().mayFollow(leader.term)) {
      return;
    }
    if (!leader.log.startsWith(committed)) {
      throw new AssertionError("the committed log " + committed + " is lost in " + this);
    }
    next.accept(
        new GuardModel(members, leader.log, led, restarts, entries, pacts, voided)
            .with(from, new Member(leader.term, true, leader.log, true, true, leader.memory))
            .with(
                to,
                new Member(
                    leader.term,
                    follower.voted && follower.term == leader.term,
                    leader.log,
                    false,
                    true,
                    follower.memory)));
  }

  private void elect(int from, int to, int mostTerms, Consumer<GuardModel> next) {
    Member candidate = members.get(from);
    Member voter = members.get(to);
    var last = OldDiskGuard.lastEntry(candidate.standing());
    Standing third = members.get(3 - from - to).standing();
    boolean trusted =
        (candidate.admitted && voter.admitted)
            || Stream.of(
                    List.of(candidate.standing()),
                    List.of(third),
                    List.of(candidate.standing(), third))
                .anyMatch(answers ->
                    voter
                        .guard()
                        .isBestOfAll(
                            last,
                            answers,
                            isUpheld(voter.standing())
                                || answers.stream().anyMatch(this::isUpheld)));
    if (!trusted || last.compareTo(OldDiskGuard.lastEntry(voter.standing())) < 0) {
      return;
    }
    for (int term = candidate.term + 1; term <= mostTerms; term++) {
      boolean free = term > voter.term || (term == voter.term && !voter.voted);
      if (free
          && candidate.guard().mayVoteIn(term, false)
          && voter.guard().mayVoteIn(term, false)) {
        if ((led & (1 << term)) != 0) {
          throw new AssertionError("term " + term + " has two leaders in " + this);
        }
        next.accept(
            new GuardModel(members, committed, led | (1 << term), restarts, entries, pacts, voided)
                .with(
                    from,
                    new Member(
                        term,
                        true,
                        candidate.log + term,
                        true,
                        candidate.admitted,
                        candidate.memory))
                .with(to, new Member(term, true, voter.log, false, voter.admitted, voter.memory)));
      }
    }
  }

  private GuardModel with(int index, Member member) {
    var changed = new ArrayList<>(members);
    changed.set(index, member);
    // The record of a pact that nobody holds no longer matters, and would only multiply the states.
    int held = 0;
    for (Member each : changed) {
      held |= each.memory.own() == null ? 0 : 1 << each.memory.own().id();
    }
    return new GuardModel(changed, committed, led, restarts, entries, pacts, voided & held);
  }
}
