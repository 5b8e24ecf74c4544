package io.tallow.coordinator.raft;

import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.RaftRequest.Voters;
import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** The running Ratis server of this process. The methods that throw IOException may block. */
final class LocalMember {
  private static final long HAND_OVER_MILLIS = 1_000;

  private static final RaftPeerId ARBITER = RaftPeerId.valueOf(RaftConfig.ARBITER);

  private final RaftConfig config;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ReplicaFeed feed;
  private final RatisInbox inbox;
  private final ClientId client = ClientId.randomId();
  private final VoterFiles files;

  private volatile boolean refilling;
  private volatile long handingOverUntil = System.nanoTime();

  LocalMember(RaftConfig config, RaftServer server, ReplicaFeed feed) throws IOException {
    this.config = config;
    this.files = new VoterFiles(config.folder());
    this.server = server;
    this.division = server.getDivision(RatisSettings.GROUP);
    this.feed = feed;
    this.inbox = new RatisInbox(division, feed, files);
    if (!isAdmitted() && lastEntry().getIndex() < 0) {
      DurableFiles.replace(refillingFile(), "");
    }
    this.refilling = Files.exists(refillingFile());
  }

  /** A log that was empty may lack acknowledged entries until it is whole, across restarts too. */
  private Path refillingFile() {
    return config.folder().resolve("refilling");
  }

  boolean isRefilling() {
    return refilling;
  }

  void recordRefilled() throws IOException {
    DurableFiles.delete(refillingFile());
    refilling = false;
  }

  RaftServer server() {
    return server;
  }

  RatisInbox inbox() {
    return inbox;
  }

  DivisionInfo info() {
    return division.getInfo();
  }

  /**
   * Counts coordinators. The stored configuration wins over the one that Ratis was started with.
   */
  int groupSize() {
    return division.getRaftConf().getAllPeers().size() - (listsArbiter() ? 1 : 0);
  }

  /** Whether the log names the arbiter as a voter, if only in an entry that has yet to commit. */
  boolean listsArbiter() {
    return division.getRaftConf().getPeer(ARBITER) != null;
  }

  /** The files' record, and a list of three voters that is the latest in the log. */
  private Voters voters() {
    // In this order, since the list is recorded before a later one hides it.
    RaftConfiguration latest = division.getRaftConf();
    Voters recorded = files.recorded();
    return endsWithArbiter(latest)
        ? recorded
        : new Voters(
            recorded.fourAt(),
            Math.max(recorded.threeAt(), latest.getLogEntryIndex()),
            recorded.wereEverFour());
  }

  private static boolean endsWithArbiter(RaftConfiguration voters) {
    return voters.getCurrentPeers().contains(RatisSettings.peer(RaftConfig.ARBITER));
  }

  boolean everHadFourVoters() {
    return files.recorded().wereEverFour();
  }

  boolean hasFourVoters() {
    return voters().areFour();
  }

  /** The applied index, if the arbiter is a voter there and that has yet to be recorded. */
  private OptionalLong unrecordedFour() {
    long applied = feed.getLastAppliedTermIndex().getIndex();
    RaftConfiguration latest = division.getRaftConf();
    Voters known = voters();
    return (!known.areFour() || known.fourAt() == Voters.UNKNOWN)
            && endsWithArbiter(latest)
            && latest.getLogEntryIndex() >= 0
            && Math.max(latest.getLogEntryIndex(), known.threeAt()) <= applied
        ? OptionalLong.of(applied)
        : OptionalLong.empty();
  }

  boolean hasUnrecordedVoters() {
    return unrecordedFour().isPresent() || voters().isFourOutdated();
  }

  void recordVoters() throws IOException {
    OptionalLong four = unrecordedFour();
    if (four.isPresent()) {
      files.recordFourAt(four.getAsLong());
    } else {
      files.recordThreeAt(voters().threeAt());
    }
  }

  void recordThreeAt(long index) throws IOException {
    files.recordThreeAt(index);
  }

  /** A leader that was elected while the arbiter left goes on feeding it, and so cannot add it. */
  boolean feedsArbiter() {
    return info().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
        .anyMatch(follower -> follower.getId().getId().equals(ARBITER.toByteString()));
  }

  CompletableFuture<RaftClientReply> addArbiter() throws IOException {
    files.recordThreeAt(voters().threeAt());
    return setVoters(Stream.of(RaftConfig.ARBITER));
  }

  CompletableFuture<RaftClientReply> removeArbiter() throws IOException {
    return setVoters(Stream.empty());
  }

  private CompletableFuture<RaftClientReply> setVoters(Stream<String> besideCoordinators)
      throws IOException {
    Stream<String> coordinators = config.members().stream().map(RaftConfig.Peer::name);
    var change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setServersInNewConf(
                Stream.concat(coordinators, besideCoordinators).map(RatisSettings::peer).toList())
            .build();
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            client, server.getId(), RatisSettings.GROUP, CallId.getAndIncrement(), change));
  }

  Optional<String> leader() {
    return Optional.ofNullable(info().getLeaderId()).map(RaftPeerId::toString);
  }

  ReplicaFeed feed() {
    return feed;
  }

  boolean isAdmitted() {
    return feed.isAdmitted();
  }

  Standing standing(
      boolean leaderLost,
      @Nullable Pact pact,
      long promise,
      List<String> reaches,
      @Nullable List<Address> reachedAt) {
    Voters voters = voters();
    boolean partial = refilling;
    TermIndex last = lastEntry();
    return new Standing(
        feed.bootId(),
        // Ratis does not sync the rename of its term file, so power loss can leave the log ahead.
        Math.max(info().getCurrentTerm(), last.getTerm()),
        last.getTerm(),
        last.getIndex(),
        feed.getLastAppliedTermIndex().getIndex(),
        isAdmitted(),
        info().isLeader(),
        leaderLost,
        pact,
        promise,
        reaches,
        voters.areFour(),
        config.isArbiter(),
        reachedAt,
        partial,
        voters);
  }

  /** Returns the first entry that waits to be synced here, if any does. */
  Optional<Long> firstUnsynced() {
    RaftLog log = division.getRaftLog();
    long first = log.getFlushIndex() + 1;
    return first < log.getNextIndex() ? Optional.of(first) : Optional.empty();
  }

  CompletableFuture<RaftClientReply> submit(ByteString entry) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(RatisSettings.GROUP)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(entry))
            .setType(RaftClientRequest.writeRequestType())
            .build());
  }

  /**
   * Sets the least time for which a candidate waits for votes, until it next becomes a follower.
   */
  void waitForVotes(Duration least) {
    RatisSettings.raiseFirstWait(server.getProperties(), least);
    RatisSettings.useFirstWait(division, true);
  }

  void waitForVotesAsUsual() {
    RatisSettings.useFirstWait(division, false);
  }

  boolean hasJustHandedOver() {
    return System.nanoTime() - handingOverUntil < 0;
  }

  CompletableFuture<RaftClientReply> handOver(String member) throws IOException {
    handingOverUntil = System.nanoTime() + Duration.ofMillis(2 * HAND_OVER_MILLIS).toNanos();
    return server.transferLeadershipAsync(
        new TransferLeadershipRequest(
            client,
            server.getId(),
            RatisSettings.GROUP,
            CallId.getAndIncrement(),
            RaftPeerId.valueOf(member),
            HAND_OVER_MILLIS));
  }

  /** Stands for election at once, as if the leader had asked for that. */
  boolean succeed(String leader) throws IOException {
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
            .setReplyId(server.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP));
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderLastEntry(lastEntry().toProto());
    return inbox.campaign(request.build()).getServerReply().getSuccess();
  }

  private TermIndex lastEntry() {
    TermIndex logged = division.getRaftLog().getLastEntryTermIndex();
    if (logged != null) {
      return logged;
    }
    SnapshotInfo snapshot = feed.getLatestSnapshot();
    return snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
  }
}
