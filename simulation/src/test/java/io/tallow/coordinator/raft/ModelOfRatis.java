package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.consensus.Replica.Witnesses;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.Kind;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.JavaUtils;

/**
 * One of three members, which acts as Ratis does under {@link RatisSettings} and {@link
 * RatisSender}: pre-votes, one append at a time, and a leader that steps down without a majority.
 * It has no snapshots and no arbiter, and a leader's own syncs take no time.
 */
final class ModelOfRatis implements Consensus, Voter, Voter.Inbox {
  private static final long LEAST_WAIT = RatisSettings.ELECTION_WAIT.toNanos();
  private static final long LONGEST_WAIT = LEAST_WAIT * 3 / 2;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final Duration PAUSE = Duration.ofMillis(50);

  private final RaftConfig config;
  private final Loop loop;
  private final PeerLink link;
  private final SimulatedVoters.Disk disk;
  private final List<LogEntryProto> log;
  private final SimulatedVoters group;
  private final long bootId;
  private Replica replica;
  private Leadership leadership;

  /** A role's timers and replies count only while it is this one. */
  private Object role;

  private String leader;
  private int commitIndex = -1;
  private boolean admitted;
  private long heardAt;
  private long longerWait = LEAST_WAIT;
  private boolean waitsLonger;
  private long handedOverAt;

  ModelOfRatis(
      RaftConfig config,
      Loop loop,
      Network network,
      SimulatedVoters.Disk disk,
      SimulatedVoters group) {
    this.config = config;
    this.loop = loop;
    this.disk = disk;
    this.group = group;
    log = disk.log;
    link = new PeerLink(config, loop, network, new PeerAddresses(config));
    bootId = loop.random().nextLong();
    handedOverAt = loop.nanoTime() - 2 * SECOND;
  }

  @Override
  public void start(Replica started) {
    replica = started;
    leadership = new Leadership(config.name(), started);
    leadership.watch(this);
    link.open(this, _ -> {});
    follow(disk.term);
  }

  private Following follow(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = null;
      leader = null;
    }
    waitsLonger = false;
    var following = new Following();
    become(following);
    heardAt = loop.nanoTime();
    following.sleep();
    return following;
  }

  private void become(Object next) {
    Object last = role;
    role = next;
    if (last instanceof Leading led) {
      leader = null;
      led.proposals
          .values()
          .forEach(each -> loop.execute(() -> each.completeExceptionally(notLeader())));
    }
    loop.execute(leadership::refresh);
  }

  private long drawWait() {
    long least = waitsLonger ? longerWait : LEAST_WAIT;
    return loop.random().nextLong(least, least * 3 / 2);
  }

  private final class Following {
    long restUntil = loop.nanoTime();

    void sleep() {
      long wait = drawWait();
      long dueAt = loop.nanoTime() + wait;
      loop.schedule(
          Duration.ofNanos(wait),
          () -> {
            long now = loop.nanoTime();
            if (equals(role)) {
              if (now - heardAt >= wait && now >= restUntil && now - dueAt < LEAST_WAIT / 2) {
                new Round(true, true).begin();
              } else {
                sleep();
              }
            }
          });
    }
  }

  private final class Round {
    final boolean isPreVote;
    final boolean beginsWithPreVotes;
    int refusals;

    Round(boolean isPreVote, boolean beginsWithPreVotes) {
      this.isPreVote = isPreVote;
      this.beginsWithPreVotes = beginsWithPreVotes;
    }

    void begin() {
      become(this);
      leader = null;
      if (!isPreVote) {
        disk.term++;
        disk.votedFor = config.name();
      }
      // Ratis may draw its wait before the rules hear of the round. Here it always does.
      loop.schedule(
          Duration.ofNanos(drawWait()),
          () -> {
            if (equals(role)) {
              new Round(beginsWithPreVotes, beginsWithPreVotes).begin();
            }
          });
      var request =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(header())
              .setCandidateTerm(disk.term)
              .setCandidateLastEntry(lastEntry().toProto())
              .setPreVote(isPreVote)
              .build();
      for (Peer peer : config.others()) {
        link.askForVote(peer.name(), request)
            .thenApply(answer ->
                JavaUtils.callAsUnchecked(() -> RequestVoteReplyProto.parseFrom(answer.reply())))
            .exceptionally(_ -> RequestVoteReplyProto.getDefaultInstance())
            .thenAccept(this::count);
      }
    }

    void count(RequestVoteReplyProto reply) {
      if (!equals(role)) {
        return;
      }
      if (reply.getTerm() > disk.term) {
        follow(reply.getTerm());
      } else if (!reply.getServerReply().getSuccess()) {
        if (++refusals == config.others().size()) {
          follow(disk.term);
        }
      } else if (isPreVote) {
        new Round(false, true).begin();
      } else {
        new Leading().begin();
      }
    }
  }

  private final class Leading {
    final List<Appender> appenders =
        config.others().stream().map(peer -> new Appender(this, peer.name())).toList();
    final Map<Integer, CompletableFuture<Void>> proposals = new HashMap<>();
    final int firstIndex = log.size();

    void begin() {
      become(this);
      leader = config.name();
      waitsLonger = false;
      group.elected(config.name());
      var _ = add(ByteString.EMPTY);
      check();
    }

    CompletableFuture<Void> add(ByteString data) {
      var outcome = new CompletableFuture<Void>();
      proposals.put(log.size(), outcome);
      log.add(
          LogEntryProto.newBuilder()
              .setTerm(disk.term)
              .setIndex(log.size())
              .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(data))
              .build());
      appenders.forEach(Appender::sendIfDue);
      return outcome;
    }

    void check() {
      loop.schedule(
          Duration.ofNanos(LONGEST_WAIT),
          () -> {
            if (equals(role) && keepsLeading()) {
              check();
            }
          });
    }

    boolean keepsLeading() {
      if (appenders.stream().noneMatch(each -> loop.nanoTime() - each.answeredAt <= LONGEST_WAIT)) {
        follow(disk.term).restUntil += SECOND;
      }
      return equals(role);
    }
  }

  private final class Appender {
    final Leading leading;
    final String peer;
    int next = log.size();
    int match = -1;
    long answeredAt = loop.nanoTime();
    long sentAt;
    boolean isWaiting;
    boolean isHeir;

    Appender(Leading leading, String peer) {
      this.leading = leading;
      this.peer = peer;
      loop.execute(this::tick);
    }

    void tick() {
      if (leading.equals(role)) {
        loop.schedule(PAUSE, this::tick);
        if (isWaiting && link.isPresent(peer)) {
          answeredAt = loop.nanoTime();
        }
        sendIfDue();
      }
    }

    void sendIfDue() {
      if (isWaiting || !leading.equals(role)) {
        return;
      }
      if (isHeir && isHandingOver() && match == log.size() - 1) {
        isHeir = false;
        var _ = link.send(peer, Kind.CAMPAIGN, invitation());
      }
      if (next < log.size() || loop.nanoTime() - sentAt >= LEAST_WAIT / 2) {
        send();
      }
    }

    void send() {
      isWaiting = true;
      sentAt = loop.nanoTime();
      var request =
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(header())
              .setLeaderTerm(disk.term)
              .setPreviousLog(entryAt(next - 1).toProto())
              .addAllEntries(log.subList(next, log.size()))
              .setLeaderCommit(commitIndex);
      link.send(peer, Kind.APPEND, request.build())
          .whenComplete((answer, failure) -> {
            if (failure != null) {
              isWaiting = false;
            } else if (leading.equals(role)) {
              answered(
                  JavaUtils.callAsUnchecked(
                      () -> AppendEntriesReplyProto.parseFrom(answer.reply())));
            }
          });
    }

    void answered(AppendEntriesReplyProto reply) {
      isWaiting = false;
      answeredAt = loop.nanoTime();
      if (reply.getTerm() > disk.term) {
        follow(reply.getTerm());
        return;
      }
      next = (int) reply.getNextIndex();
      if (reply.getServerReply().getSuccess()) {
        match = next - 1;
        if (match >= leading.firstIndex) {
          commitUpTo(match);
        }
      }
      sendIfDue();
    }
  }

  private void commitUpTo(int index) {
    while (commitIndex < index) {
      LogEntryProto entry = log.get(++commitIndex);
      group.committed(entry);
      CompletableFuture<Void> proposal =
          role instanceof Leading leading ? leading.proposals.remove(commitIndex) : null;
      loop.execute(() -> {
        apply(entry);
        if (proposal != null) {
          proposal.complete(null);
        }
      });
    }
  }

  private void apply(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    if (data.isEmpty()) {
      leadership.reached(entry.getTerm());
    } else if (Entries.isForReplica(data)) {
      replica.apply(Entries.body(data));
    } else {
      admitted |= Entries.admits(data, bootId);
    }
  }

  @Override
  public RequestVoteReplyProto vote(RequestVoteRequestProto request) {
    String candidate = senderOf(request.getServerRequest());
    long term = request.getCandidateTerm();
    boolean isHeard =
        request.getPreVote()
            ? !hasOtherLeaderThan(candidate)
            : term > disk.term
                || (term == disk.term && disk.votedFor == null && !hasOtherLeaderThan(candidate));
    boolean grants = isHeard && isAsGood(TermIndex.valueOf(request.getCandidateLastEntry()));
    if (isHeard && !request.getPreVote()) {
      follow(term);
      disk.votedFor = grants ? candidate : null;
    }
    if (grants) {
      heardAt = loop.nanoTime();
    }
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(outcome(grants))
        .setTerm(disk.term)
        .build();
  }

  private boolean hasOtherLeaderThan(String candidate) {
    return role instanceof Leading leading
        ? leading.keepsLeading()
        : leader != null && !leader.equals(candidate) && loop.nanoTime() - heardAt < LEAST_WAIT;
  }

  @Override
  public AppendEntriesReplyProto append(AppendEntriesRequestProto request) {
    var reply = AppendEntriesReplyProto.newBuilder();
    if (request.getLeaderTerm() < disk.term) {
      return reply.setTerm(disk.term).build();
    }
    if (request.getLeaderTerm() > disk.term || !(role instanceof Following)) {
      follow(request.getLeaderTerm());
    }
    leader = senderOf(request.getServerRequest());
    heardAt = loop.nanoTime();
    loop.execute(leadership::refresh);
    reply.setTerm(disk.term);
    int last = (int) request.getPreviousLog().getIndex();
    if (last >= log.size() || entryAt(last).getTerm() != request.getPreviousLog().getTerm()) {
      return reply.setNextIndex(Math.min(last, log.size())).build();
    }
    for (LogEntryProto entry : request.getEntriesList()) {
      if (++last >= log.size() || log.get(last).getTerm() != entry.getTerm()) {
        log.subList(last, log.size()).clear();
        log.add(entry);
      }
    }
    commitUpTo((int) Math.min(request.getLeaderCommit(), last));
    return reply.setServerReply(outcome(true)).setNextIndex(last + 1L).build();
  }

  @Override
  public StartLeaderElectionReplyProto campaign(StartLeaderElectionRequestProto request) {
    TermIndex leaders = TermIndex.valueOf(request.getLeaderLastEntry());
    boolean stands =
        role instanceof Following
            && leaders.getTerm() >= disk.term
            && lastEntry().compareTo(leaders) >= 0;
    if (stands) {
      new Round(false, false).begin();
    }
    return StartLeaderElectionReplyProto.newBuilder().setServerReply(outcome(stands)).build();
  }

  @Override
  public RequestVoteReplyProto voteOnUnlisted(RequestVoteRequestProto request) {
    throw new AssertionError("the model has no arbiter");
  }

  @Override
  public InstallSnapshotReplyProto receive(InstallSnapshotRequestProto chunk) {
    throw new AssertionError("the model takes no snapshots");
  }

  @Override
  public boolean succeed(String lost) {
    return campaign(invitation()).getServerReply().getSuccess();
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] entry) {
    return submit(Entries.forReplica(entry));
  }

  @Override
  public CompletableFuture<Void> submit(ByteString entry) {
    return role instanceof Leading leading && !isHandingOver()
        ? leading.add(entry)
        : loop.sleep(Duration.ZERO).thenCompose(_ -> CompletableFuture.failedFuture(notLeader()));
  }

  @Override
  public void handOver(String member) {
    var _ = passLeadershipTo(member);
  }

  @Override
  public CompletableFuture<?> passLeadershipTo(String member) {
    if (role instanceof Leading leading) {
      handedOverAt = loop.nanoTime();
      for (Appender appender : leading.appenders) {
        appender.isHeir = appender.peer.equals(member);
        appender.sendIfDue();
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  private boolean isHandingOver() {
    return loop.nanoTime() - handedOverAt < SECOND;
  }

  @Override
  public boolean hasJustHandedOver() {
    return loop.nanoTime() - handedOverAt < 2 * SECOND;
  }

  @Override
  public void waitForVotes(Duration least) {
    longerWait = Math.max(longerWait, least.toNanos());
    waitsLonger = true;
  }

  @Override
  public void waitForVotesAsUsual() {
    waitsLonger = false;
  }

  @Override
  public Standing standing(
      boolean leaderLost, Pact pact, long promise, List<String> reaches, List<Address> reachedAt) {
    TermIndex last = lastEntry();
    return new Standing(
        bootId,
        disk.term,
        last.getTerm(),
        last.getIndex(),
        commitIndex,
        admitted,
        isLeader(),
        leaderLost,
        pact,
        promise,
        reaches,
        false,
        false,
        reachedAt,
        false);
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
    return link.addressOf(member);
  }

  @Override
  public void close() {
    link.close();
  }

  @Override
  public Inbox inbox() {
    return this;
  }

  @Override
  public long bootId() {
    return bootId;
  }

  @Override
  public long term() {
    return disk.term;
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(leader);
  }

  @Override
  public boolean isCandidate() {
    return role instanceof Round;
  }

  @Override
  public boolean isLeader() {
    return role instanceof Leading;
  }

  @Override
  public boolean isLeaderReady() {
    return role instanceof Leading leading && commitIndex >= leading.firstIndex;
  }

  @Override
  public boolean isAdmitted() {
    return admitted;
  }

  @Override
  public boolean listsArbiter() {
    return false;
  }

  @Override
  public boolean needsSnapshot() {
    return false;
  }

  @Override
  public Optional<Long> firstUnsynced() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Witnesses> witnesses() {
    return CompletableFuture.completedFuture(replica.witnesses());
  }

  private boolean isAsGood(TermIndex candidates) {
    return candidates.compareTo(lastEntry()) >= 0;
  }

  private TermIndex lastEntry() {
    return entryAt(log.size() - 1);
  }

  private TermIndex entryAt(int index) {
    return index < 0 ? TermIndex.INITIAL_VALUE : TermIndex.valueOf(log.get(index));
  }

  private StartLeaderElectionRequestProto invitation() {
    return StartLeaderElectionRequestProto.newBuilder()
        .setLeaderLastEntry(lastEntry().toProto())
        .build();
  }

  private RaftRpcRequestProto.Builder header() {
    return RaftRpcRequestProto.newBuilder().setRequestorId(ByteString.copyFromUtf8(config.name()));
  }

  private static String senderOf(RaftRpcRequestProto header) {
    return header.getRequestorId().toStringUtf8();
  }

  private static RaftRpcReplyProto.Builder outcome(boolean succeeded) {
    return RaftRpcReplyProto.newBuilder().setSuccess(succeeded);
  }

  private static TallowException notLeader() {
    return new TallowException(ErrorCode.NOT_LEADER, "this coordinator could not commit an entry");
  }
}
