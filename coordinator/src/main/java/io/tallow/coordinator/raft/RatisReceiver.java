package io.tallow.coordinator.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.RaftRequest.Deliver;
import io.tallow.wire.RaftRequest.Delivered;
import io.tallow.wire.RaftRequest.Sender;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the other members, and passes to Ratis only what the guard allows. */
final class RatisReceiver implements Network.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(RatisReceiver.class);
  private static final Duration FORCE_PERIOD = Duration.ofSeconds(20);

  private static final String REPLACED = "a process at another address has this member's vote";

  /** Only a hung disk holds this many, and it must not take every thread of the process. */
  private static final int MAX_IN_RATIS = 16;

  private final Loop loop;
  private final OldDiskGuard guard;
  private final PeerWatch peers;
  private final Voter self;
  private int inRatis;

  RatisReceiver(Loop loop, OldDiskGuard guard, PeerWatch peers, Voter self) {
    this.loop = loop;
    this.guard = guard;
    this.peers = peers;
    this.self = self;
  }

  @Override
  public CompletableFuture<?> handle(Request<?> request) {
    if (!(request instanceof RaftRequest<?> raft)) {
      return refuse("this port serves coordinators only; other nodes use the one below it");
    }
    return switch (raft) {
      case RaftRequest.AskStanding(Sender sender, String ballast) ->
          sender == null || peers.accept(sender)
              ? completedFuture(peers.withLinks(peers.ownStanding(), ballast))
              : refuse(REPLACED);
      case RaftRequest.AskPeers _ ->
          completedFuture(new RaftRequest.Peers(peers.addresses().all()));
      case RaftRequest.ForceStart _ -> forceStart();
      case RaftRequest.AskEra _, RaftRequest.AskStandingInEra _, RaftRequest.DeliverInEra _ ->
          refuse("this member knows no eras");
      case Deliver delivery ->
          peers.accept(delivery.sender())
              ? peers.receive(delivery.sender().name(), () -> tryToDeliver(delivery))
              : refuse(REPLACED);
    };
  }

  private CompletableFuture<Delivered> tryToDeliver(Deliver delivery) {
    try {
      return deliver(delivery);
    } catch (InvalidProtocolBufferException unreadable) {
      return failedFuture(unreadable);
    }
  }

  private CompletableFuture<Delivered> deliver(Deliver delivery)
      throws InvalidProtocolBufferException {
    Voter.Inbox inbox = self.inbox();
    return switch (delivery.kind()) {
      case VOTE -> {
        var request = RequestVoteRequestProto.parseFrom(delivery.message());
        yield peers.candidacy().votes().timed(vote(request, delivery));
      }
      case APPEND -> {
        var append = AppendEntriesRequestProto.parseFrom(delivery.message());
        // Ratis refuses a term below its own, and that answer makes the leader step down.
        boolean isOutranked = append.getLeaderTerm() < self.term();
        yield passIf(
            isOutranked || guard.mayFollow(append.getLeaderTerm()), () -> inbox.append(append));
      }
      case SNAPSHOT -> {
        var chunk = InstallSnapshotRequestProto.parseFrom(delivery.message());
        yield passIf(guard.mayFollow(chunk.getLeaderTerm()), () -> inbox.receive(chunk));
      }
      case CAMPAIGN -> {
        var handOver = StartLeaderElectionRequestProto.parseFrom(delivery.message());
        yield passIf(self.isAdmitted(), () -> inbox.campaign(handOver));
      }
    };
  }

  private CompletableFuture<Delivered> vote(RequestVoteRequestProto request, Deliver delivery) {
    if (!guard.mayVoteIn(request.getCandidateTerm(), request.getPreVote())) {
      return refuse("it may have voted in that term already (S15)");
    }
    if (peers.isTooOldToLead(delivery.sender())) {
      return refuse("release 0.5.0 cannot lead this cluster");
    }
    if (request.getPreVote() && peers.candidacy().discouragesRivals()) {
      return refuse("it stands itself, with a log that is as good");
    }
    boolean isArbiter = delivery.sender().name().equals(RaftConfig.ARBITER);
    boolean isUnlisted = isArbiter && !self.listsArbiter() && peers.areFourVoters();
    Callable<MessageLite> vote =
        () -> isUnlisted ? self.inbox().voteOnUnlisted(request) : self.inbox().vote(request);
    // The arbiter needs the votes of two coordinators, and one of any two took part in each
    // decision.
    if (self.isAdmitted() && (delivery.senderAdmitted() || isArbiter)) {
      return passIf(true, vote);
    }
    TermIndex candidate =
        request.hasCandidateLastEntry()
            ? TermIndex.valueOf(request.getCandidateLastEntry())
            : TermIndex.INITIAL_VALUE;
    return peers.isBestOfAll(candidate).thenCompose(isBest -> passIf(isBest, vote));
  }

  private CompletableFuture<Delivered> passIf(boolean allowed, Callable<MessageLite> intoRatis) {
    if (!allowed) {
      return refuse("a disk may be out of date (S15)");
    }
    if (inRatis >= MAX_IN_RATIS) {
      return refuse("its disk is not answering");
    }
    inRatis++;
    return loop.offload(() -> new Delivered(intoRatis.call().toByteArray()))
        .whenComplete((_, _) -> inRatis--)
        .exceptionallyCompose(failure -> refuse(TallowException.unwrap(failure).toString()));
  }

  private CompletableFuture<Done> forceStart() {
    LOG.warn("an operator forced a start; changes that only an absent member holds will be lost");
    guard.force(true);
    loop.schedule(FORCE_PERIOD, () -> guard.force(false));
    return completedFuture(Done.DONE);
  }

  private static <T> CompletableFuture<T> refuse(String reason) {
    return failedFuture(new TallowException(ErrorCode.UNAVAILABLE, reason));
  }
}
