package io.tallow.coordinator.consensus;

import io.tallow.wire.Address;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One member's view of a replicated log of opaque entries.
 *
 * <p>Every method is called on the node's loop and must not block. Every future completes there.
 */
public interface Consensus extends AutoCloseable {
  /** With this file in their folders, coordinators go on although they have lost changes. */
  String ACCEPT_LOSS = "accept-loss";

  /** Beside that file, it says that the acceptance has begun its era. Both go after the salvage. */
  String ERA_BEGUN = "era-begun";

  /**
   * Returns the random number that the last accepted loss gave this log, or 0. Members of different
   * eras never talk (S15). It is known before the replica hears anything.
   */
  default long era() {
    return 0;
  }

  /** Begins to deliver the latest snapshot, later entries and leadership changes to the replica. */
  void start(Replica replica);

  /**
   * Asks for an entry to be appended. The caller learns of its commit through {@link
   * Replica#apply}, and uses the future only to learn that it should propose the entry again.
   *
   * <p>Entries name their predecessor, and the replica skips one that does not follow it. So a
   * proposal that is repeated, fails and commits anyway, or commits in a later term is harmless.
   */
  CompletableFuture<Void> propose(long term, byte[] entry);

  /** The same for an entry that any thread may encode, which spares the loop that work. */
  default CompletableFuture<Void> propose(long term, Supplier<byte[]> entry) {
    return propose(term, entry.get());
  }

  /** Tries to make another member the leader. Nothing is reported if it fails. */
  void handOver(String member);

  /** Has the members bear a silent leader for seconds, from now and for a minute and a half. */
  default void expectAFullLink() {}

  /** Whether a member reaches enough voters to lead, as far as this one knows. */
  default boolean couldLead(String member) {
    return true;
  }

  /** All members, this one included. */
  List<Member> members();

  /** Whether the arbiter is a member beside the three coordinators. */
  default boolean arbiterVotes() {
    return members().size() > 3;
  }

  /** Where another member serves nodes, by this member's own dealings with it. */
  default Optional<Address> addressOf(String member) {
    return Optional.empty();
  }

  /** Stops taking part in the log. */
  @Override
  void close();

  /**
   * A coordinator.
   *
   * @param name its node name
   * @param caughtUp whether it votes freely and holds the recent entries, as far as this member
   *     knows; only the leader's answer is used
   */
  record Member(String name, boolean caughtUp) {}
}
