package io.tallow.coordinator.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.consensus.Consensus.Member;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.RaftRequest.AskStanding;
import io.tallow.wire.RaftRequest.Sender;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking the other members where they stand. The answers feed the guard, tell the leader whom
 * to admit, and tell a follower that the leader is gone.
 */
final class PeerWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PeerWatch.class);
  private static final Duration PERIOD = Duration.ofMillis(50);

  /** Between members that are in order, neither of which waits for the other to lead. */
  private static final Duration CALM_PERIOD = Duration.ofMillis(250);

  /** While the followers agree on a successor. */
  private static final Duration URGENT_PERIOD = Duration.ofMillis(10);

  private static final Duration REMINDER_PERIOD = Duration.ofSeconds(15);
  private static final long CAUGHT_UP_ENTRIES = 256;

  private final RaftConfig config;
  private final Loop loop;
  private final Network network;
  private final OldDiskGuard guard;
  private final Voter self;
  private final Sender sender;
  private final PeerAddresses addresses;
  private final PactWitnesses witnesses;
  private final Absences absences;
  private final Consumer<Contenders> afterEachAnswer;
  private final Patience patience;
  private final RoundTrips roundTrips;
  private final LargePackets largePackets;
  private final Candidacy candidacy;
  private final Set<String> polled = new HashSet<>();

  /** The peers that have answered, and have not been given up since. Read on any thread. */
  private final Map<String, Standing> present = new ConcurrentHashMap<>();

  /** Each peer's last answer since this start, even if it has been too slow or silent since. */
  private final Map<String, Standing> latest = new HashMap<>();

  private final Map<String, Long> answeredAt = new HashMap<>();
  private final Map<String, Loop.Timer> nextPolls = new HashMap<>();
  private @Nullable String lastLeader;
  private long lastLeadersTerm;
  private boolean admitting;
  private long lastSuccessionTerm;

  PeerWatch(
      RaftConfig config,
      Loop loop,
      Network network,
      PeerAddresses addresses,
      OldDiskGuard guard,
      Voter self,
      Consumer<Contenders> afterEachAnswer) {
    this.config = config;
    this.loop = loop;
    this.network = network;
    this.guard = guard;
    this.self = self;
    this.afterEachAnswer = afterEachAnswer;
    sender = new Sender(config.name(), config.address(), self.bootId());
    this.addresses = addresses;
    witnesses = new PactWitnesses(network);
    absences = new Absences(config, loop, guard, witnesses, self::witnesses);
    patience = new Patience(loop::nanoTime);
    roundTrips = new RoundTrips(loop::nanoTime);
    largePackets =
        new LargePackets(
            loop, this::patienceWith, (peer, limit) -> ask(peer, LargePackets.BALLAST, limit));
    candidacy =
        new Candidacy(
            config,
            loop,
            self,
            patience,
            this::isPatientWith,
            this::contenders,
            this::leaderOfTerm);
  }

  void start() {
    pollNewPeers();
    loop.schedule(REMINDER_PERIOD, this::explainWait);
  }

  private void pollNewPeers() {
    addresses.names().stream().filter(polled::add).forEach(this::poll);
  }

  /** Returns false for a process that would give its member a second vote. */
  boolean accept(Sender caller) {
    boolean isSecondArbiter =
        caller.name().equals(RaftConfig.ARBITER)
            && isPresent(caller.name())
            && !addresses.of(caller.name()).equals(caller.address());
    if (isSecondArbiter || !addresses.accept(caller)) {
      return false;
    }
    pollNewPeers();
    return true;
  }

  /** Every release after 0.5.0 lists its jammed links, even if it has none. */
  boolean isTooOldToLead(Sender candidate) {
    Standing standing = latest.get(candidate.name());
    return standing != null && standing.bootId() == candidate.bootId() && standing.jammed() == null;
  }

  boolean areFourVoters() {
    return FourVoters.areInForce(latest.values());
  }

  void expectAFullLink() {
    patience.raiseBeforehand();
  }

  Candidacy candidacy() {
    return candidacy;
  }

  /**
   * How long a peer may be silent. The leader is allowed only the round trips that any majority
   * would need, so a leader that alone is far away is replaced.
   */
  Duration patienceWith(String peer) {
    Duration forLink =
        peer.equals(lastLeader)
            ? roundTrips.allowanceForAny(self.listsArbiter() ? 2 : 1)
            : roundTrips.allowanceFor(peer);
    return longer(self.isAdmitted() ? patience.current() : patience.atStart(), forLink);
  }

  private boolean isPatientWith(String peer) {
    return patienceWith(peer).compareTo(Patience.USUAL) > 0;
  }

  private static Duration longer(Duration one, Duration other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  /** Any thread may ask. */
  Contenders contenders() {
    Map<String, Standing> standings = new HashMap<>(present);
    Standing own = self.standing(false, null, 0, List.copyOf(standings.keySet()), null);
    standings.put(config.name(), withLinks(own, null));
    return new Contenders(config.name(), standings, self.listsArbiter() || config.isArbiter());
  }

  Standing withLinks(Standing own, @Nullable String ballast) {
    return own.withLinks(largePackets.jammed(), patience.nanosUntilCalm(), ballast);
  }

  boolean owesAPact() {
    return absences.owesAPact() && !self.listsArbiter();
  }

  /** Whether this is an arbiter on whose vote the leader does not count. Any thread may ask. */
  boolean standsBy() {
    return config.isArbiter()
        && present.values().stream()
            .anyMatch(peer -> peer.leading() && peer.admitted() && !peer.fourVoters());
  }

  boolean isPresent(String peer) {
    return present.containsKey(peer);
  }

  Sender sender() {
    return sender;
  }

  PeerAddresses addresses() {
    return addresses;
  }

  /** Takes a peer's Raft message, unless this member has promised to shun that peer. */
  <T> CompletableFuture<T> receive(String peer, Supplier<CompletableFuture<T>> message) {
    return unlessShunned(peer, () -> absences.during(peer, message));
  }

  /**
   * Sends one. A call to a silent peer lasts seconds, so it holds back no promise. Its reply is
   * dropped instead, as the network might have done.
   */
  <T> CompletableFuture<T> send(String peer, Supplier<CompletableFuture<T>> call) {
    return unlessShunned(peer, call)
        .thenCompose(reply -> unlessShunned(peer, () -> completedFuture(reply)));
  }

  private <T> CompletableFuture<T> unlessShunned(String peer, Supplier<CompletableFuture<T>> step) {
    return guard.shuns(peer)
        ? CompletableFuture.failedFuture(
            new TallowException(ErrorCode.UNAVAILABLE, peer + " is left out (S15)"))
        : step.get();
  }

  Standing ownStanding() {
    // The promise is read first, so that the log that is reported has all that came before it.
    long promise = absences.promise(self.isAdmitted());
    List<String> reached = List.copyOf(present.keySet());
    return self.standing(
        isLeaderLost(),
        guard.pact(),
        promise,
        reached,
        reached.stream().map(addresses::of).toList());
  }

  /** Ratis forgets the leader as soon as it asks whether it could win, and even if it could not. */
  private Optional<String> leaderOfTerm() {
    long term = self.term();
    lastLeader = self.leader().orElse(term == lastLeadersTerm ? lastLeader : null);
    lastLeadersTerm = term;
    return Optional.ofNullable(lastLeader);
  }

  private boolean isLeaderLost() {
    return leaderOfTerm()
        .filter(name -> !name.equals(config.name()) && !isPresent(name))
        .isPresent();
  }

  List<Member> members() {
    Standing own = self.standing(false, null, 0, List.of(), null);
    List<Member> members = new ArrayList<>();
    List<String> names = new ArrayList<>(config.members().stream().map(Peer::name).toList());
    if (self.listsArbiter()) {
      names.add(RaftConfig.ARBITER);
    }
    for (String name : names) {
      Standing standing = name.equals(config.name()) ? own : present.get(name);
      boolean caughtUp =
          standing != null
              && standing.admitted()
              && !standing.refilling()
              && standing.fourVoters() == self.listsArbiter()
              && standing.appliedIndex() + CAUGHT_UP_ENTRIES >= own.appliedIndex();
      members.add(new Member(name, caughtUp));
    }
    return members;
  }

  /**
   * Finds out whether any member could have more in its log than the candidate. Three voters must
   * ask afresh. Among four, any answers since this start will do, which keeps a vote to one call.
   */
  CompletableFuture<Boolean> isBestOfAll(TermIndex candidate) {
    if (areFourVoters() && guard.isBestOfEnough(candidate, latest.values(), ownStanding())) {
      return completedFuture(true);
    }
    return askAll()
        .thenCompose(answers -> {
          boolean isBest = guard.isBestOfEnough(candidate, answers, ownStanding());
          if (isBest || FourVoters.areInForce(answers)) {
            return completedFuture(isBest);
          }
          CompletableFuture<Boolean> vouched = witnesses.uphold(guard.pact());
          for (Standing peer : answers) {
            vouched = vouched.thenCombine(witnesses.uphold(peer.pact()), Boolean::logicalOr);
          }
          return vouched.thenApply(any -> guard.isBestOfAll(candidate, answers, any));
        });
  }

  /** Returns the answers that came in time. */
  private CompletableFuture<List<Standing>> askAll() {
    List<Standing> answers = new ArrayList<>();
    // A forced start has to be decided within one election time-out, despite a silent member.
    return CompletableFuture.allOf(
            addresses.names().stream()
                .map(peer -> ask(peer, null, timeToShowItsLog(peer)))
                .map(answer -> answer.thenAccept(answers::add))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> answers);
  }

  private Duration timeToShowItsLog(String peer) {
    return longer(isPresent(peer) ? Patience.USUAL : PERIOD, roundTrips.allowanceFor(peer));
  }

  /** The call outlasts the limit, since a late answer still shows how long the link takes. */
  private CompletableFuture<Standing> askAndTime(String peer, Duration limit) {
    long askedAt = loop.nanoTime();
    CompletableFuture<Standing> call = ask(peer, null, longer(limit, RoundTrips.LONGEST));
    CompletableFuture<Standing> inTime =
        call.whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    roundTrips.answered(peer, askedAt);
                  }
                })
            .copy();
    Loop.Timer timer =
        loop.schedule(limit, () -> inTime.completeExceptionally(new TimeoutException()));
    return inTime.whenComplete((_, _) -> timer.cancel());
  }

  private CompletableFuture<Standing> ask(String peer, @Nullable String ballast, Duration limit) {
    return network.call(addresses.of(peer), new AskStanding(sender, ballast), limit);
  }

  private void poll(String peer) {
    nextPolls.remove(peer);
    long askedAt = loop.nanoTime();
    Duration limit = isPresent(peer) ? patienceLeft(peer) : patienceWith(peer);
    askAndTime(peer, longer(limit, Patience.USUAL))
        .thenCompose(standing -> {
          patience.heard(askedAt, standing.nanosUntilCalm());
          largePackets.answeredPoll(peer, askedAt);
          return witnesses
              .uphold(guard.knowsFloor() ? null : standing.pact())
              .thenAccept(upheld -> answered(peer, standing, upheld));
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            missed(peer, TallowException.unwrap(failure));
          }
          pollAfter(periodFor(peer), peer);
          candidacy.review();
        });
  }

  private Duration patienceLeft(String peer) {
    long now = loop.nanoTime();
    return patienceWith(peer).minusNanos(now - answeredAt.getOrDefault(peer, now));
  }

  /** A full link also breaks connections, so only a refusal ends a raised patience early. */
  private void missed(String peer, Throwable failure) {
    largePackets.missedPoll(peer);
    boolean isGone = failure instanceof CallFailure call && call.kind() == CallFailure.Kind.REFUSED;
    if (isGone) {
      absences.refused(peer);
    }
    boolean isAwaited = !isGone && isPatientWith(peer) && patienceLeft(peer).isPositive();
    if (!isAwaited && present.remove(peer) != null) {
      List.copyOf(nextPolls.keySet()).forEach(other -> pollAfter(Duration.ZERO, other));
    }
  }

  private void pollAfter(Duration pause, String peer) {
    Loop.Timer replaced = nextPolls.put(peer, loop.schedule(pause, () -> poll(peer)));
    if (replaced != null) {
      replaced.cancel();
    }
  }

  private Duration periodFor(String peer) {
    Standing standing = present.get(peer);
    if (standing == null || !standing.admitted() || !self.isAdmitted()) {
      return PERIOD;
    }
    if (isLeaderLost() || RaftConfig.ARBITER.equals(lastLeader)) {
      return URGENT_PERIOD;
    }
    return lastLeader == null || lastLeader.equals(peer) ? PERIOD : CALM_PERIOD;
  }

  private void answered(String peer, Standing standing, boolean upheld) {
    present.put(peer, standing);
    latest.put(peer, standing);
    answeredAt.put(peer, loop.nanoTime());
    addresses.learnFrom(standing, this::isPresent);
    pollNewPeers();
    if (areFourVoters() || (self.listsArbiter() && guard.knowsFloor())) {
      guard.reportedAmongFour(latest.values(), ownStanding());
      guard.windUpPacts(peer, standing);
    } else if (!standing.isArbiter()) {
      guard.reported(peer, standing, ownStanding(), upheld);
    }
    if (!standing.isArbiter()
        && !config.isArbiter()
        && (!self.listsArbiter() || guard.shuns(peer))) {
      Set<String> coordinators = new HashSet<>(present.keySet());
      coordinators.remove(RaftConfig.ARBITER);
      absences.answered(peer, standing, self.isAdmitted(), coordinators);
    }
    admitNewcomers();
    afterEachAnswer.accept(contenders());
    if (standing.leaderLost()) {
      considerSucceeding();
    }
  }

  /** The present peers, but for an arbiter that has yet to be added. */
  private List<Standing> voters() {
    return present.values().stream()
        .filter(peer -> !peer.isArbiter() || self.listsArbiter())
        .toList();
  }

  /** An entry that holds a member's boot id was certainly proposed after that member started. */
  private void admitNewcomers() {
    if (admitting || !self.isLeaderReady()) {
      return;
    }
    List<Standing> everyone = new ArrayList<>(voters());
    everyone.add(ownStanding());
    List<Long> newcomers =
        everyone.stream().filter(member -> !member.admitted()).map(Standing::bootId).toList();
    // Ratis takes a snapshot only after an entry.
    if (!newcomers.isEmpty() || self.needsSnapshot()) {
      admitting = true;
      loop.offload(() -> self.submit(Entries.admission(newcomers)))
          .thenCompose(loop::adopt)
          .whenComplete((_, _) -> loop.schedule(PERIOD, () -> admitting = false));
    }
  }

  /**
   * When all followers have lost the leader, the favourite stands at once. That is sooner than a
   * random time-out, and cannot split the vote.
   */
  private void considerSucceeding() {
    Standing own = ownStanding();
    if (own.leaderLost()
        && own.term() > lastSuccessionTerm
        && voters().stream().allMatch(rival -> rival.leaderLost() && own.term() == rival.term())
        && contenders().isFavourite()) {
      lastSuccessionTerm = own.term();
      self.leader().ifPresent(leader -> loop.offload(() -> self.succeed(leader)));
    }
  }

  private void explainWait() {
    if (self.isAdmitted()) {
      return;
    }
    List<String> absent =
        config.others().stream().map(Peer::name).filter(name -> !isPresent(name)).toList();
    if (!absent.isEmpty()) {
      LOG.warn(
          "waiting for {} before taking part, since this member's disk may be out of date;"
              + " see `tallow coordinators --help` if it will not return",
          String.join(" and ", absent));
    }
    loop.schedule(REMINDER_PERIOD, this::explainWait);
  }
}
