package io.tallow.wire;

/** Requests between coordinators, on a port of their own. */
public sealed interface RaftRequest<R> extends Request<R> {
  /**
   * Carries a message of the Raft library, and its reply.
   *
   * @param senderAdmitted whether the sender's disk is known to be current (S15)
   */
  record Deliver(Kind kind, byte[] message, boolean senderAdmitted)
      implements RaftRequest<Delivered> {}

  /** Which of the library's messages a delivery holds. */
  enum Kind {
    VOTE,
    APPEND,
    SNAPSHOT,
    CAMPAIGN
  }

  record Delivered(byte[] reply) {}

  /** Asks where a member stands. It answers even while it takes no part in the log. */
  record AskStanding() implements RaftRequest<Standing> {}

  /**
   * A member's place in the log.
   *
   * @param term the highest that it has seen
   * @param admitted whether it has applied an entry proposed after it started (S15)
   * @param leaderLost whether the leader that it follows has stopped answering it
   */
  record Standing(
      long bootId,
      long term,
      long lastTerm,
      long lastIndex,
      long appliedIndex,
      boolean admitted,
      boolean leading,
      boolean leaderLost) {}

  /** The operator's order to stop waiting for absent members, at the risk of losing entries. */
  record ForceStart() implements RaftRequest<Done> {}
}
