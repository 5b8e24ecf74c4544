package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Replica;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the replica whether it leads. Ratis announces changes from several threads in no fixed
 * order, so each announcement only prompts a fresh look. Use it on the replica's loop.
 */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final long NONE = -1;

  private final String name;
  private final Replica replica;
  private @Nullable Voter self;
  private long appliedTerm = NONE;
  private long ledTerm = NONE;
  private @Nullable String followed;

  Leadership(String name, Replica replica) {
    this.name = name;
    this.replica = replica;
  }

  /** Starts to watch a member, or with null stops for good. */
  void watch(@Nullable Voter member) {
    self = member;
    refresh();
  }

  /** The replica has applied everything before this term's first entry. */
  void reached(long term) {
    appliedTerm = term;
    refresh();
  }

  void refresh() {
    if (self == null) {
      return;
    }
    // The term is read last: it only grows, so the role cannot belong to a later one.
    boolean leads = self.isLeader() && self.term() == appliedTerm;
    String leader = self.leader().filter(other -> !other.equals(name)).orElse(null);
    if (leads && ledTerm == appliedTerm) {
      return;
    }
    if (ledTerm != NONE || !Objects.equals(leader, followed)) {
      ledTerm = NONE;
      followed = leader;
      replica.follow(leader);
    }
    if (leads) {
      LOG.info("leading the coordinators in term {}", appliedTerm);
      ledTerm = appliedTerm;
      replica.lead(ledTerm);
    }
  }
}
