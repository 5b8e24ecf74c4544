package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Replica.Witnesses;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * This process's Raft member, as the rules for elections and old disks see it. Ratis has threads
 * and clocks of its own, so the simulator runs those rules on a model of it. The methods that throw
 * IOException may block.
 */
interface Voter {
  /** Takes the messages that the rules have let through. */
  interface Inbox {
    RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException;

    RequestVoteReplyProto voteOnUnlisted(RequestVoteRequestProto request) throws IOException;

    AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException;

    InstallSnapshotReplyProto receive(InstallSnapshotRequestProto chunk) throws IOException;

    StartLeaderElectionReplyProto campaign(StartLeaderElectionRequestProto request)
        throws IOException;
  }

  Inbox inbox();

  long bootId();

  long term();

  Optional<String> leader();

  boolean isCandidate();

  boolean isLeader();

  /** Whether it leads, and has committed an entry of its term. */
  boolean isLeaderReady();

  /** Whether it has applied an entry that was proposed after it started (S15). */
  boolean isAdmitted();

  /** Whether the log names the arbiter as a voter, if only in an entry that has yet to commit. */
  boolean listsArbiter();

  boolean needsSnapshot();

  /** Returns the first entry that waits to be synced here, if any does. */
  Optional<Long> firstUnsynced();

  /** The disk nodes that can witness a pact. The result may complete on any thread. */
  CompletableFuture<Witnesses> witnesses();

  Standing standing(
      boolean leaderLost,
      @Nullable Pact pact,
      long promise,
      List<String> reaches,
      @Nullable List<Address> reachedAt);

  CompletableFuture<?> submit(ByteString entry) throws IOException;

  /** Sets the least time for which a candidate waits for votes, until it next follows. */
  void waitForVotes(Duration least);

  void waitForVotesAsUsual();

  CompletableFuture<?> passLeadershipTo(String member) throws IOException;

  boolean hasJustHandedOver();

  /** Stands for election at once, as if the leader had asked for that. */
  boolean succeed(String leader) throws IOException;
}
