package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Requests between coordinators, on a port of their own. */
public sealed interface RaftRequest<R> extends Request<R> {
  /**
   * Carries a message of the Raft library, and its reply.
   *
   * @param senderAdmitted whether the sender's disk is known to be current (S15)
   */
  record Deliver(Sender sender, Kind kind, byte[] message, boolean senderAdmitted)
      implements RaftRequest<Delivered> {}

  /** The life of a member that sends a request, and where it answers. */
  record Sender(String name, Address address, long bootId) {}

  /** Which of the library's messages a delivery holds. */
  enum Kind {
    VOTE,
    APPEND,
    SNAPSHOT,
    CAMPAIGN
  }

  record Delivered(byte[] reply) {}

  /** Asks where the other members are now. Only commands send it, and they take a refusal. */
  @Since(4)
  record AskPeers() implements RaftRequest<Peers> {}

  record Peers(List<Address> addresses) {}

  /**
   * Asks where a member stands. It answers even while it takes no part in the log.
   *
   * @param ballast comes back with the answer, to show that large packets pass both ways
   */
  record AskStanding(
      @Nullable Sender sender, @Since(value = 5, hint = true) @Nullable String ballast)
      implements RaftRequest<Standing> {
    public AskStanding(@Nullable Sender sender) {
      this(sender, null);
    }
  }

  /**
   * A member's place in the log.
   *
   * @param term the highest that it has seen
   * @param admitted whether it has applied an entry proposed after it started (S15)
   * @param leaderLost whether the leader that it follows has stopped answering it
   * @param pact the one that it holds
   * @param promise the id of the peer's pact that it keeps, or 0
   * @param reaches the peers that answer it
   * @param fourVoters whether it has applied the entry that made the arbiter a voter
   * @param reachedAt the addresses of the peers that answer it, in the same order
   * @param refilling whether it has started on an empty disk, and not been admitted since
   * @param jammed the peers with which it can exchange only small packets
   * @param nanosUntilCalm for how long recent elections still make it more patient
   * @param ballast that of the question
   */
  record Standing(
      long bootId,
      long term,
      long lastTerm,
      long lastIndex,
      long appliedIndex,
      boolean admitted,
      boolean leading,
      boolean leaderLost,
      @Nullable Pact pact,
      long promise,
      List<String> reaches,
      @Since(value = 5, hint = true) boolean fourVoters,
      @Since(value = 5, hint = true) boolean isArbiter,
      @Since(value = 5, hint = true) @Nullable List<Address> reachedAt,
      @Since(value = 5, hint = true) boolean refilling,
      @Since(value = 5, hint = true) @Nullable List<String> jammed,
      @Since(value = 5, hint = true) long nanosUntilCalm,
      @Since(value = 5, hint = true) @Nullable String ballast) {
    public Standing(
        long bootId,
        long term,
        long lastTerm,
        long lastIndex,
        long appliedIndex,
        boolean admitted,
        boolean leading,
        boolean leaderLost,
        @Nullable Pact pact,
        long promise,
        List<String> reaches,
        boolean fourVoters,
        boolean isArbiter,
        @Nullable List<Address> reachedAt,
        boolean refilling) {
      this(
          bootId,
          term,
          lastTerm,
          lastIndex,
          appliedIndex,
          admitted,
          leading,
          leaderLost,
          pact,
          promise,
          reaches,
          fourVoters,
          isArbiter,
          reachedAt,
          refilling,
          null,
          0,
          null);
    }

    /** Adds what the member has found out about its links. */
    public Standing withLinks(List<String> jammedPeers, long untilCalm, @Nullable String echo) {
      return new Standing(
          bootId,
          term,
          lastTerm,
          lastIndex,
          appliedIndex,
          admitted,
          leading,
          leaderLost,
          pact,
          promise,
          reaches,
          fourVoters,
          isArbiter,
          reachedAt,
          refilling,
          jammedPeers,
          untilCalm,
          echo);
    }

    /** Where a peer answers this member, if it does. */
    public Optional<Address> addressOf(String peer) {
      int index = reaches.indexOf(peer);
      return reachedAt == null || index < 0 ? Optional.empty() : Optional.of(reachedAt.get(index));
    }
  }

  /**
   * A member's request that its partner have no dealings with the third (S15).
   *
   * @param vouches whether the partner has promised that, and the holder has all that was decided
   * @param witnesses the disk nodes at which the partner can void it, should the holder be away
   * @param witnessNames their names, in the same order. A holder of 0.3.0 gives none.
   */
  record Pact(
      String leftOut,
      long id,
      boolean vouches,
      @Since(3) @Nullable List<Address> witnesses,
      @Since(value = 4, hint = true) @Nullable List<String> witnessNames) {
    public Pact(String leftOut, long id, boolean vouches, @Nullable List<NodeIdentity> witnesses) {
      this(
          leftOut,
          id,
          vouches,
          witnesses == null ? null : witnesses.stream().map(NodeIdentity::address).toList(),
          witnesses == null ? null : witnesses.stream().map(NodeIdentity::name).toList());
    }
  }

  /** Asks which era a member is in (S15). It answers before it has read its log. */
  @Since(7)
  record AskEra() implements RaftRequest<EraStanding> {}

  /**
   * A member's era, which is 0 until a loss has been accepted.
   *
   * @param isFounding it began or joined that era in an acceptance whose salvage is still due
   * @param offeredIndex the last entry of its log, while it waits to begin a new era
   * @param baseIndex while it is founding, the last entry that it had offered for its era
   */
  @Since(7)
  record EraStanding(long era, boolean isFounding, @Nullable Long offeredIndex, long baseIndex) {}

  /** A question from a member in an era other than 0. Earlier releases cannot answer it. */
  @Since(7)
  record AskStandingInEra(long era, AskStanding question) implements RaftRequest<Standing> {}

  /** The same for a delivery. */
  @Since(7)
  record DeliverInEra(long era, Deliver delivery) implements RaftRequest<Delivered> {}

  /** The operator's order to stop waiting for absent members, at the risk of losing entries. */
  record ForceStart() implements RaftRequest<Done> {}
}
