package io.tallow.coordinator.consensus;

import io.tallow.wire.NodeIdentity;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state machine that a {@link Consensus} feeds. Every method is called on the node's loop. */
public interface Replica {
  /** Applies the next committed entry. Entries of the protocol's own are not passed on. */
  void apply(byte[] entry);

  /** This member leads the term, and every entry of earlier terms has been applied. */
  void lead(long term);

  /**
   * This member does not lead, or no longer does.
   *
   * @param leader the name of the member believed to lead, if any
   */
  void follow(@Nullable String leader);

  /**
   * Captures the state as of the last applied entry. This is quick; the supplier does the encoding
   * and may be called on any thread.
   */
  Supplier<byte[]> snapshot();

  /** Replaces the whole state with a snapshot's. */
  void restore(byte[] snapshot);

  Witnesses witnesses();

  /**
   * Who can witness a pact between members (S15).
   *
   * @param disks in a steady order
   * @param membersHosts the coordinators' host labels. One host may have many addresses.
   */
  record Witnesses(List<NodeIdentity> disks, Set<String> membersHosts) {
    public boolean sharesAMembersHost(NodeIdentity disk) {
      return membersHosts.contains(disk.host());
    }
  }

  /** Whether an arbiter has registered that would not fail together with any coordinator. */
  default boolean mayAddArbiter() {
    return false;
  }
}
