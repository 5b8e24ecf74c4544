package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/** Consensus among one or three coordinators and perhaps an arbiter, on Apache Ratis. */
public final class RatisConsensus implements Consensus {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);
  private static final Duration FILE_CHECK_PERIOD = Duration.ofMillis(500);
  private static final int FILE_CHECKS = 4;

  private final RaftConfig config;
  private final Loop loop;
  private final Eras eras;
  private final PeerLink link;
  private final Consumer<Throwable> onFailure;

  /** Ratis's entry points block. One thread keeps them off the loop, and in order. */
  private final ExecutorService caller =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("raft-caller").daemon().factory());

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private @Nullable Session session;

  private record Session(
      ReplicaFeed feed, Leadership leadership, CompletableFuture<LocalMember> member) {}

  /**
   * Prepares a member.
   *
   * @param loop the replica's loop
   * @param peerLoop another loop, for the traffic between members
   * @param peerNetwork its network, at this member's address in {@code config}
   * @param onFailure called on any thread when the disk or the replica fails; it must stop the node
   */
  public RatisConsensus(
      RaftConfig config,
      Loop loop,
      Loop peerLoop,
      Network peerNetwork,
      Consumer<Throwable> onFailure) {
    this.config = config;
    this.loop = loop;
    var addresses = new PeerAddresses(config);
    this.eras = new Eras(config, peerLoop, peerNetwork, addresses, this::isPresent, onFailure);
    this.link = new PeerLink(config, peerLoop, eras.network(), addresses);
    this.onFailure = onFailure;
  }

  private boolean isPresent(String peer) {
    return link.isPresent(peer);
  }

  @Override
  public void start(Replica replica) {
    var leadership = new Leadership(config.name(), replica);
    var feed = new ReplicaFeed(config, loop, replica, leadership, onFailure);
    CompletableFuture<LocalMember> member =
        CompletableFuture.supplyAsync(() -> JavaUtils.callAsUnchecked(() -> launch(feed)), caller);
    session = new Session(feed, leadership, member);
    loop.adopt(member)
        .whenComplete((started, failure) -> {
          if (failure == null) {
            supervise(started, leadership);
            watchFiles(feed, 0);
          } else if (!link.isClosed()) {
            onFailure.accept(TallowException.unwrap(failure));
          }
        });
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] entry) {
    return propose(term, () -> entry);
  }

  @Override
  public CompletableFuture<Void> propose(long term, Supplier<byte[]> entry) {
    return ask(member -> {
      List<ByteString> parts = Parts.cut(entry.get());
      for (ByteString part : parts.subList(0, parts.size() - 1)) {
        var _ = member.submit(part);
      }
      return member.submit(parts.getLast());
    });
  }

  @Override
  public long era() {
    return eras.era();
  }

  @Override
  public void handOver(String member) {
    ask(self -> self.passLeadershipTo(member));
  }

  @Override
  public boolean couldLead(String member) {
    return link.couldLead(member);
  }

  @Override
  public void expectAFullLink() {
    link.expectAFullLink();
  }

  @Override
  public List<Member> members() {
    return link.members();
  }

  @Override
  public Optional<Address> addressOf(String member) {
    return link.addressOf(member).map(RaftPort::coordinatorAt);
  }

  @Override
  public void close() {
    Session closing = session;
    if (link.isClosed() || closing == null) {
      return;
    }
    link.close();
    closing.feed().stop();
    closing.leadership().watch(null);
    closing
        .member()
        .thenAcceptAsync(member -> JavaUtils.runAsUnchecked(member::close), caller)
        .whenComplete((_, _) -> {
          caller.shutdown();
          stopped.complete(null);
        });
  }

  /** Returns whether this member's disk is known to be current, so that it votes freely (S15). */
  public boolean isAdmitted() {
    return session != null && session.feed().isAdmitted();
  }

  /** Returns whether it is admitted or has no vote, and another member may restart in its turn. */
  public boolean isReady() {
    return (isAdmitted() && !link.owesAPact()) || link.standsBy();
  }

  /** Completes, on any thread, once a closed member has let go of its folder. */
  public CompletableFuture<Void> stopped() {
    return stopped;
  }

  CompletableFuture<LocalMember> member() {
    return session == null ? CompletableFuture.failedFuture(notLeader()) : session.member();
  }

  private LocalMember launch(ReplicaFeed feed) throws IOException {
    eras.enter(link::isClosed);
    new TermFile(config.folder()).mendIfEmptied();
    RaftProperties properties = RatisSettings.properties(config);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.name()))
            .setGroup(RatisSettings.group(config, link.isVoter().join()))
            .setProperties(properties)
            .setParameters(RatisRpcType.parameters(new RatisSender(link, feed, properties)))
            .setStateMachine(feed)
            .setOption(StartupOption.RECOVER)
            .build();
    server.start();
    var member = new LocalMember(config, server, feed, eras.isFounding());
    if (!config.isArbiter() && member.groupSize() != config.members().size()) {
      member.close();
      throw new IOException(
          "%s was made for a group of %d coordinators, not %d"
              .formatted(config.folder(), member.groupSize(), config.members().size()));
    }
    link.open(member);
    return member;
  }

  /** Ratis closes itself on some errors, and does not announce every loss of a leader. */
  private void supervise(LocalMember member, Leadership leadership) {
    if (link.isClosed()) {
      return;
    }
    if (!member.info().isAlive()) {
      onFailure.accept(new IOException("the Raft server stopped; the lines above say why"));
      return;
    }
    loop.schedule(CHECK_PERIOD, () -> supervise(member, leadership));
    leadership.watch(member);
  }

  /** Files are missing for a moment while a snapshot from the leader takes their place. */
  private void watchFiles(ReplicaFeed feed, int failures) {
    loop.offload(
            () -> {
              boolean installing = feed.getLifeCycleState() != LifeCycle.State.RUNNING;
              if (!installing) {
                feed.secureFiles();
              }
              return installing;
            })
        .whenComplete((_, failure) -> {
          if (link.isClosed()) {
            return;
          }
          if (failure != null && failures + 1 >= FILE_CHECKS) {
            onFailure.accept(TallowException.unwrap(failure));
          } else {
            loop.schedule(
                FILE_CHECK_PERIOD, () -> watchFiles(feed, failure == null ? 0 : failures + 1));
          }
        });
  }

  private CompletableFuture<Void> ask(
      CheckedFunction<LocalMember, CompletableFuture<RaftClientReply>, IOException> request) {
    if (link.isClosed()) {
      return CompletableFuture.failedFuture(notLeader());
    }
    return member()
        .thenComposeAsync(member -> JavaUtils.callAsUnchecked(() -> request.apply(member)), caller)
        .handleAsync((reply, failure) -> failure == null && reply.isSuccess(), loop)
        .thenAccept(succeeded -> {
          if (!succeeded) {
            throw notLeader();
          }
        });
  }

  private static TallowException notLeader() {
    return new TallowException(ErrorCode.NOT_LEADER, "this coordinator could not commit an entry");
  }
}
