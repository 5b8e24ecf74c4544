package io.tallow.coordinator.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Passes the other members' messages to Ratis, one at a time. Every method blocks.
 *
 * <p>Ratis checks an append under its lock, and extends the log after it has let go. A vote in
 * between could elect a leader that lacks entries which are then acknowledged (RATIS-2644). A later
 * leader's append in between could be acknowledged without being stored. So each message is
 * finished before the next begins. That costs nothing, since a leader waits for each reply anyway.
 */
final class RatisInbox implements Voter.Inbox {
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ReplicaFeed feed;
  private long votedTerm;
  private long latestTerm;
  private long latestCall;

  RatisInbox(RaftServer.Division division, ReplicaFeed feed) {
    this.server = division.getRaftServer();
    this.division = division;
    this.feed = feed;
  }

  @Override
  public synchronized RequestVoteReplyProto vote(RequestVoteRequestProto request)
      throws IOException {
    // Ratis would repeat a vote, though the candidate may have led that term and then lost its
    // disk.
    if (!request.getPreVote() && request.getCandidateTerm() == votedTerm) {
      throw new IOException("it has voted in that term already (S15)");
    }
    // Ratis discounts the vote of an empty log unless the log is left out. The guard is stricter,
    // and with it two empty members can elect the one that has everything.
    RequestVoteReplyProto reply = server.requestVote(request).toBuilder().clearLastEntry().build();
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      votedTerm = request.getCandidateTerm();
    }
    feed.secureFiles();
    return reply;
  }

  /**
   * Votes on an arbiter that peers know to be a voter, though this member's old or empty log does
   * not. Ratis ignores strangers, so the vote is recorded under this member's own name, which bars
   * all others as well.
   */
  @Override
  public synchronized RequestVoteReplyProto voteOnUnlisted(RequestVoteRequestProto request)
      throws IOException {
    var header =
        request.getServerRequest().toBuilder().setRequestorId(server.getId().toByteString());

    if (!request.getPreVote() && request.getCandidateTerm() == term()) {
      throw new IOException("it may be a candidate in that term itself");
    }
    return vote(request.toBuilder().setServerRequest(header).build());
  }

  @Override
  public synchronized AppendEntriesReplyProto append(AppendEntriesRequestProto request)
      throws IOException {
    if (request.getLeaderTerm() >= term()) {
      refuseIfOvertaken(request);
      if (request.hasPreviousLog()) {
        stopIfForked(TermIndex.valueOf(request.getPreviousLog()));
      }
      for (LogEntryProto entry : request.getEntriesList()) {
        stopIfForked(TermIndex.valueOf(entry));
      }
    }
    AppendEntriesReplyProto reply = server.appendEntries(withSafeCommit(request));
    // This member's own time-out does not come through here, and may have begun an election.
    if (reply.getServerReply().getSuccess() && term() != request.getLeaderTerm()) {
      throw new IOException("a later term began during the append");
    }
    feed.secureFiles();
    return reply;
  }

  /** Ratis gives each attempt a temporary folder, and leaves those of failed attempts behind. */
  @Override
  public synchronized InstallSnapshotReplyProto receive(InstallSnapshotRequestProto chunk)
      throws IOException {
    if (chunk.getLeaderTerm() >= term()) {
      stopIfForked(TermIndex.valueOf(chunk.getSnapshotChunk().getTermIndex()));
      if (chunk.getSnapshotChunk().getRequestIndex() == 0) {
        feed.snapshots().dropReceived();
      }
    }
    return server.installSnapshot(chunk);
  }

  @Override
  public synchronized StartLeaderElectionReplyProto campaign(
      StartLeaderElectionRequestProto request) throws IOException {
    return server.startLeaderElection(request);
  }

  /** Ratis would forget each change of members that the log holds after a late append's start. */
  private void refuseIfOvertaken(AppendEntriesRequestProto request) throws IOException {
    long call = request.getServerRequest().getCallId();
    if (request.getLeaderTerm() == latestTerm && call < latestCall) {
      throw new IOException("a later append has overtaken this one");
    }
    latestTerm = request.getLeaderTerm();
    latestCall = call;
  }

  /** At the log's start, Ratis would commit one entry more than it has compared with the leader. */
  private static AppendEntriesRequestProto withSafeCommit(AppendEntriesRequestProto request) {
    return request.hasPreviousLog()
        ? request
        : request.toBuilder()
            .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L))
            .build();
  }

  /**
   * A leader has every entry that anybody has applied. After a forced start it may not, and Ratis
   * would leave this member with its wrong state, refusing the leader's entries for ever.
   */
  private void stopIfForked(TermIndex leaders) throws IOException {
    TermIndex applied = feed.getLastAppliedTermIndex();
    if (leaders.getIndex() > applied.getIndex()) {
      return;
    }
    // An entry that a snapshot has replaced may linger in the log, though it was never applied.
    TermIndex own =
        leaders.getIndex() > feed.snapshotIndex()
            ? division.getRaftLog().getTermIndex(leaders.getIndex())
            : null;
    if (own == null ? leaders.getTerm() > applied.getTerm() : !own.equals(leaders)) {
      var fork =
          new IOException(
              "this member has applied entry %d, which the leader's log lacks. Start it again on an empty folder"
                  .formatted(leaders.getIndex()));
      feed.fail(fork);
      throw fork;
    }
  }

  private long term() {
    return division.getInfo().getCurrentTerm();
  }
}
