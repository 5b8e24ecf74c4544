package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Replica.Witnesses;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
final class LocalMember implements Voter {
  private static final long HAND_OVER_MILLIS = 1_000;

  private static final RaftPeerId ARBITER = RaftPeerId.valueOf(RaftConfig.ARBITER);

  private final RaftConfig config;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ReplicaFeed feed;
  private final RatisInbox inbox;
  private final ClientId client = ClientId.randomId();

  private volatile boolean fourVoters;
  private volatile boolean refilling;
  private volatile long handingOverUntil = System.nanoTime();

  LocalMember(RaftConfig config, RaftServer server, ReplicaFeed feed, boolean isFounding)
      throws IOException {
    this.config = config;
    this.fourVoters = Files.exists(fourVotersFile(config));
    this.server = server;
    this.division = server.getDivision(RatisSettings.GROUP);
    this.feed = feed;
    this.inbox = new RatisInbox(division, feed);
    if (!isAdmitted() && !isFounding && lastEntry().getIndex() < 0) {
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

  void close() throws IOException {
    RatisSettings.stopEvicting(division.getRaftLog());
    server.close();
  }

  RaftServer server() {
    return server;
  }

  @Override
  public Inbox inbox() {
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

  @Override
  public boolean listsArbiter() {
    return division.getRaftConf().getPeer(ARBITER) != null;
  }

  boolean hasAppliedArbiter() {
    long applied = feed.getLastAppliedTermIndex().getIndex();
    RaftConfiguration voters = division.getRaftConf();
    return voters.getPeer(ARBITER) != null
        && voters.getLogEntryIndex() >= 0
        && voters.getLogEntryIndex() <= applied;
  }

  /**
   * Ratis forgets what was committed when it restarts, so a file records {@link
   * #hasAppliedArbiter}.
   */
  static Path fourVotersFile(RaftConfig config) {
    return config.folder().resolve("four-voters");
  }

  boolean hasFourVoters() {
    return fourVoters;
  }

  void recordFourVoters() throws IOException {
    DurableFiles.replace(fourVotersFile(config), "");
    fourVoters = true;
  }

  CompletableFuture<RaftClientReply> addArbiter() throws IOException {
    var change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setServersInNewConf(List.of(RatisSettings.peer(RaftConfig.ARBITER)))
            .setMode(SetConfigurationRequest.Mode.ADD)
            .build();
    return server.setConfigurationAsync(
        new SetConfigurationRequest(
            client, server.getId(), RatisSettings.GROUP, CallId.getAndIncrement(), change));
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(info().getLeaderId()).map(RaftPeerId::toString);
  }

  @Override
  public long bootId() {
    return feed.bootId();
  }

  @Override
  public long term() {
    return info().getCurrentTerm();
  }

  @Override
  public boolean isCandidate() {
    return info().isCandidate();
  }

  @Override
  public boolean isLeader() {
    return info().isLeader();
  }

  @Override
  public boolean isLeaderReady() {
    return info().isLeaderReady();
  }

  @Override
  public boolean needsSnapshot() {
    return feed.needsSnapshot();
  }

  @Override
  public CompletableFuture<Witnesses> witnesses() {
    return feed.witnesses();
  }

  ReplicaFeed feed() {
    return feed;
  }

  @Override
  public boolean isAdmitted() {
    return feed.isAdmitted();
  }

  @Override
  public Standing standing(
      boolean leaderLost,
      @Nullable Pact pact,
      long promise,
      List<String> reaches,
      @Nullable List<Address> reachedAt) {
    boolean four = fourVoters;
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
        four,
        config.isArbiter(),
        reachedAt,
        partial);
  }

  @Override
  public Optional<Long> firstUnsynced() {
    RaftLog log = division.getRaftLog();
    long first = log.getFlushIndex() + 1;
    return first < log.getNextIndex() ? Optional.of(first) : Optional.empty();
  }

  @Override
  public CompletableFuture<RaftClientReply> submit(ByteString entry) throws IOException {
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

  @Override
  public void waitForVotes(Duration least) {
    RatisSettings.raiseFirstWait(server.getProperties(), least);
    RatisSettings.useFirstWait(division, true);
  }

  @Override
  public void waitForVotesAsUsual() {
    RatisSettings.useFirstWait(division, false);
  }

  @Override
  public boolean hasJustHandedOver() {
    return System.nanoTime() - handingOverUntil < 0;
  }

  @Override
  public CompletableFuture<RaftClientReply> passLeadershipTo(String member) throws IOException {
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

  @Override
  public boolean succeed(String leader) throws IOException {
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
