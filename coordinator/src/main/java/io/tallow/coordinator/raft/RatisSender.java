package io.tallow.coordinator.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallow.wire.RaftRequest.Delivered;
import io.tallow.wire.RaftRequest.Kind;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transport that Ratis calls, on its own threads, to reach the other members. */
final class RatisSender implements RaftServerRpc, ServerFactory {
  private static final Logger LOG = LoggerFactory.getLogger(RatisSender.class);
  private static final Duration SNAPSHOT_PAUSE = Duration.ofMillis(300);
  private static final long KEEP_ALIVE_MILLIS = 100;

  private final PeerLink link;
  private final ReplicaFeed feed;
  private final RaftProperties properties;
  private final Map<String, Follower> followers = new ConcurrentHashMap<>();
  private final JoiningOrder joining = new JoiningOrder(this::matchIndexes);

  private record Follower(LeaderState leader, long ledTerm, FollowerInfo info) {
    /**
     * Tells the leader of a later term. Ratis's appender would do so under the lock that the leader
     * holds while it waits for that appender to stop, which freezes the member for 5 s.
     */
    IOException refusedIn(long term) {
      leader.onFollowerTerm(info, term);
      return new IOException(info.getId() + " has moved on to term " + term);
    }
  }

  RatisSender(PeerLink link, ReplicaFeed feed, RaftProperties properties) {
    this.properties = properties;
    this.feed = feed;
    this.link = link;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    String peer = recipient(request.getServerRequest());
    RatisSettings.useUsualTimeouts(properties);
    return RequestVoteReplyProto.parseFrom(await(peer, link.askForVote(peer, request)));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    String peer = recipient(request.getServerRequest());
    Follower follower = requireNonNull(followers.get(peer));

    var reply =
        AppendEntriesReplyProto.parseFrom(send(peer, Kind.APPEND, joining.allowed(peer, request)));
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      throw follower.refusedIn(reply.getTerm());
    }
    if (reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.info().getMatchIndex()) {
      // The follower has lost entries that it acknowledged. Ratis would never send them again, and
      // this is the one call that lowers its match index.
      follower.info().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  private Map<String, Long> matchIndexes() {
    return followers.entrySet().stream()
        .filter(follower -> link.isPresent(follower.getKey()))
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, follower -> follower.getValue().info().getMatchIndex()));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    String peer = recipient(request.getServerRequest());
    Follower follower = requireNonNull(followers.get(peer));
    // Ratis stamps a chunk with this member's term of the moment, even if another leads in it. The
    // recipient would take this member for that term's leader, and refuse the true one.
    if (request.getLeaderTerm() != follower.ledTerm()) {
      throw new IOException("this member no longer leads");
    }
    try {
      if (request.getSnapshotChunk().getRequestIndex() == 0) {
        feed.checkSnapshot();
      }
      var reply = InstallSnapshotReplyProto.parseFrom(send(peer, Kind.SNAPSHOT, request));
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        throw follower.refusedIn(reply.getTerm());
      }
      return reply;
    } catch (IOException failure) {
      if (link.isPresent(peer)) {
        LOG.warn("cannot send a snapshot to {} yet: {}", peer, failure.getMessage());
      }
      // Ratis would begin again at once.
      LockSupport.parkNanos(SNAPSHOT_PAUSE.toNanos());
      throw failure;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    String peer = recipient(request.getServerRequest());
    return StartLeaderElectionReplyProto.parseFrom(send(peer, Kind.CAMPAIGN, request));
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    // Ratis starts with every follower overdue, so a winner that is slow to send would step down.
    follower.updateLastRpcResponseTime();
    followers.put(
        follower.getId().toString(),
        new Follower(leader, server.getInfo().getCurrentTerm(), follower));
    return ServerFactory.super.newLogAppender(server, leader, follower);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new RatisRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  // The node's network opens, repairs and closes its own connections.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}

  private byte[] send(String peer, Kind kind, MessageLite message) throws IOException {
    return await(peer, link.send(peer, kind, message));
  }

  private byte[] await(String peer, CompletableFuture<Delivered> reply) throws IOException {
    while (!link.isClosed()) {
      try {
        return reply.get(KEEP_ALIVE_MILLIS, MILLISECONDS).reply();
      } catch (TimeoutException _) {
        // No heartbeat goes out behind an append, and a slow sync must not depose the leader.
        Follower follower = followers.get(peer);
        if (follower != null && link.isPresent(peer)) {
          follower.info().updateLastRpcResponseTime();
        }
      } catch (ExecutionException failure) {
        throw new IOException(peer + " did not take the message", failure.getCause());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    throw new InterruptedIOException("stopped waiting for " + peer);
  }

  private static String recipient(RaftRpcRequestProto header) {
    return header.getReplyId().toStringUtf8();
  }
}
