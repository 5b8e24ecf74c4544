package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Consensus.Member;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.Deliver;
import io.tallow.wire.RaftRequest.Delivered;
import io.tallow.wire.RaftRequest.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This member's end of the traffic between coordinators. It runs on a loop of its own, so that a
 * busy state machine delays no heartbeat. Its methods may be called on any thread.
 */
final class PeerLink {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Ratis sends a message again after its time-out, so a narrow link must get time to carry it. */
  private static final int SLOWEST_BYTES_A_SECOND = 64 << 10;

  private static final Duration SYNC_LIMIT = Duration.ofSeconds(2);

  private final RaftConfig config;
  private final Loop loop;
  private final Network network;
  private final PeerAddresses addresses;
  private final OldDiskGuard guard;
  private volatile @Nullable PeerWatch peers;
  private volatile boolean closed;
  private final CompletableFuture<Boolean> isVoter = new CompletableFuture<>();
  private @Nullable Voter self;
  private boolean diskStalled;

  PeerLink(RaftConfig config, Loop loop, Network network, PeerAddresses addresses) {
    this.addresses = addresses;
    this.config = config;
    this.loop = loop;
    this.network = network;
    this.guard = new OldDiskGuard(config.others().size());
  }

  /** Gives false for an arbiter that has yet to be added to the group. */
  CompletableFuture<Boolean> isVoter() {
    if (config.isArbiter() && Files.notExists(LocalMember.fourVotersFile(config))) {
      loop.execute(
          () -> ArbiterStart.isVoter(loop, network, addresses).thenAccept(isVoter::complete));
    } else {
      isVoter.complete(true);
    }
    return isVoter;
  }

  void open(LocalMember member) {
    open(member, new ArbiterSeat(config, loop, member)::tend);
  }

  void open(Voter member, Consumer<Contenders> afterEachAnswer) {
    var watch = new PeerWatch(config, loop, network, addresses, guard, member, afterEachAnswer);
    peers = watch;
    loop.execute(() -> {
      self = member;
      network.serve(new RatisReceiver(loop, guard, watch, member));
      watch.start();
      watchDisk(member, Optional.empty());
    });
  }

  void close() {
    closed = true;
    isVoter.cancel(false);
  }

  boolean isClosed() {
    return closed;
  }

  boolean owesAPact() {
    PeerWatch watch = peers;
    return watch != null && watch.owesAPact();
  }

  boolean standsBy() {
    PeerWatch watch = peers;
    return watch != null && watch.standsBy();
  }

  boolean isPresent(String peer) {
    PeerWatch watch = peers;
    return watch != null && watch.isPresent(peer);
  }

  void expectAFullLink() {
    PeerWatch watch = peers;
    if (watch != null) {
      loop.execute(watch::expectAFullLink);
    }
  }

  boolean couldLead(String member) {
    PeerWatch watch = peers;
    return watch != null && watch.contenders().couldLead(member);
  }

  Optional<Address> addressOf(String member) {
    return Optional.ofNullable(peers).flatMap(watch -> watch.addresses().find(member));
  }

  List<Member> members() {
    PeerWatch watch = peers;
    return watch != null
        ? watch.members()
        : config.members().stream().map(member -> new Member(member.name(), false)).toList();
  }

  CompletableFuture<Delivered> askForVote(String peer, RequestVoteRequestProto request) {
    BooleanSupplier allowed =
        () ->
            guard.mayVoteIn(request.getCandidateTerm(), request.getPreVote())
                && Objects.requireNonNull(peers).candidacy().mayAsk(request.getPreVote());
    return sendIf(allowed, peer, Kind.VOTE, request.toByteArray());
  }

  CompletableFuture<Delivered> send(String peer, Kind kind, MessageLite message) {
    return sendIf(() -> true, peer, kind, message.toByteArray());
  }

  private CompletableFuture<Delivered> sendIf(
      BooleanSupplier allowed, String peer, Kind kind, byte[] message) {
    return CompletableFuture.completedFuture(peer)
        .thenComposeAsync(
            _ -> {
              PeerWatch watch = peers;
              if (self == null || watch == null || diskStalled || !allowed.getAsBoolean()) {
                return CompletableFuture.failedFuture(new IOException("this member holds back"));
              }
              watch.candidacy().noteLeading();
              var delivery = new Deliver(watch.sender(), kind, message, self.isAdmitted());
              Duration limit =
                  TIMEOUT
                      .plus(watch.patienceWith(peer))
                      .plusSeconds(message.length / SLOWEST_BYTES_A_SECOND);
              CompletableFuture<Delivered> reply =
                  watch.send(peer, () -> network.call(addresses.of(peer), delivery, limit));
              return kind == Kind.VOTE ? watch.candidacy().votes().timed(reply) : reply;
            },
            loop);
  }

  /** A leader whose disk hangs commits nothing. It falls silent, so the others elect a new one. */
  private void watchDisk(Voter member, Optional<Long> unsyncedBefore) {
    Optional<Long> unsynced = member.firstUnsynced();
    boolean stalled = unsynced.isPresent() && unsynced.equals(unsyncedBefore);
    if (stalled && !diskStalled) {
      LOG.warn("the disk has synced nothing for {} s; not leading", SYNC_LIMIT.toSeconds());
    }
    diskStalled = stalled;
    loop.schedule(SYNC_LIMIT, () -> watchDisk(member, unsynced));
  }
}
