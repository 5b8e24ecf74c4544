package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.AskEra;
import io.tallow.wire.RaftRequest.EraStanding;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a member's era before its log is opened (S15). An <em>era</em> is the history since an
 * accepted loss. It begins with one coordinator's log, and every other voter joins it empty, so no
 * entry, term or snapshot of the abandoned history can come back.
 *
 * <p>An acceptance waits for all coordinators. The one with the longest log then draws the era.
 * Until its salvage has committed the era may come to nothing, so it binds only its founders.
 */
final class Eras {
  private static final Logger LOG = LoggerFactory.getLogger(Eras.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration REMINDER_PERIOD = Duration.ofSeconds(15);

  /** An arbiter can do nothing before a coordinator runs, unless all of those have moved. */
  private static final Duration ARBITERS_PATIENCE = Duration.ofSeconds(10);

  private static final EraStanding OF_EARLIER_RELEASE = new EraStanding(0, false, null, 0);

  /** The bits of an era above these count the acceptances that have led to it. */
  private static final int RANDOM_BITS = 44;

  /** A log of a later era is better than any, since the operator has given the others up. */
  private static final Comparator<Map.Entry<String, EraStanding>> BY_LOG =
      Comparator.<Map.Entry<String, EraStanding>, Long>comparing(
              offer -> salvagesOf(offer.getValue()))
          .thenComparing(offer -> Objects.requireNonNull(offer.getValue().offeredIndex()))
          .thenComparing(Map.Entry::getKey);

  private final RaftConfig config;
  private final Loop loop;
  private final Network direct;
  private final PeerAddresses addresses;
  private final EraNetwork network;
  private final EraFiles files;
  private final Consumer<Throwable> onFailure;
  private final CompletableFuture<Boolean> hasRead = new CompletableFuture<>();
  private volatile long era;

  /** It stays as it was made, or a peer could see half of a decision and decide too. */
  private volatile @Nullable EraStanding offer;

  private boolean isChecking;

  /** The loop is that of the traffic between members. */
  Eras(
      RaftConfig config,
      Loop loop,
      Network direct,
      PeerAddresses addresses,
      Predicate<String> isPresent,
      Consumer<Throwable> onFailure) {
    this.addresses = addresses;
    this.config = config;
    this.loop = loop;
    this.direct = direct;
    this.onFailure = onFailure;
    files = new EraFiles(config.folder());
    network =
        new EraNetwork(
            direct,
            this::era,
            this::checkIfAbandoned,
            caller -> addresses.learnFrom(caller, isPresent));
  }

  /** Carries the member's traffic. */
  Network network() {
    return network;
  }

  long era() {
    return era;
  }

  /** Whether an empty log is all that this member has ever had in its era. It blocks. */
  boolean isFounding() {
    return files.isFounding();
  }

  /** Blocks until the member's folder is of the era in which it should start. */
  void enter(BooleanSupplier isClosed) throws IOException {
    loop.execute(() ->
        network.open(() -> loop.adopt(hasRead).thenCompose(_ -> loop.offload(this::standing))));
    files.recover();
    era = files.era();
    if (files.isAccepting() && !config.isArbiter() && !(config.isAlone() && files.isFounding())) {
      offerLog();
    }
    hasRead.complete(true);
    boolean isSure =
        offer == null && (config.isAlone() || files.hasWholeLog()) && !config.isArbiter();
    long start = System.nanoTime();
    for (long reminders = 1; !isSure; ) {
      if (isClosed.getAsBoolean()) {
        throw new IOException("the member was closed before it knew its era");
      }
      Map<String, EraStanding> answers = askCoordinators();
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      isSure = config.isArbiter() ? decideAsArbiter(answers.values(), waited) : decide(answers);
      if (!isSure
          && offer != null
          && waited.compareTo(REMINDER_PERIOD.multipliedBy(reminders)) > 0) {
        reminders++;
        LOG.warn(
            "the loss is accepted only once every coordinator has been started with the file \"{}\","
                + " or on an empty folder; waiting for {}",
            Consensus.ACCEPT_LOSS,
            config.others().stream()
                .map(Peer::name)
                .filter(peer -> !offers(answers.get(peer)))
                .toList());
      }
      LockSupport.parkNanos(isSure ? 0 : PAUSE.toNanos());
    }
    offer = null;
  }

  /** Returns false while the coordinator must wait. */
  private boolean decide(Map<String, EraStanding> answers) throws IOException {
    List<EraStanding> started = answers.values().stream().filter(peer -> !offers(peer)).toList();
    if (files.isFounding() && started.stream().anyMatch(peer -> peer.era() == era)) {
      return true;
    }
    EraStanding own = standing();
    for (EraStanding peer : started) {
      if (peer.isFounding() && isNoBetter(own, peer)) {
        if (peer.era() != era) {
          join(peer.era());
        }
        if (own.offeredIndex() != null) {
          files.noteFounding(own.offeredIndex());
        }
        return true;
      }
    }
    if (started.size() == answers.size() && joinIfAbandoned(started)) {
      return true;
    }
    if (files.isAccepting()) {
      return beginIfBest(answers);
    }
    // An empty member takes part for as long as a peer may be offering a log.
    if (answers.values().stream().anyMatch(Eras::offersEntries)) {
      offerLog();
      return false;
    }
    return offer == null
        ? !answers.isEmpty() || !files.awaitsLog()
        : answers.size() == config.others().size();
  }

  /** A log that was put in place after the era was drawn may be longer than the founder's. */
  private static boolean isNoBetter(EraStanding own, EraStanding founder) {
    long lead = salvagesOf(own) - salvagesOf(founder);
    return lead < 0
        || (lead == 0
            && Objects.requireNonNullElse(own.offeredIndex(), -1L) <= founder.baseIndex());
  }

  private static long salvagesOf(EraStanding member) {
    return (member.era() >> RANDOM_BITS) - (member.isFounding() ? 1 : 0);
  }

  private boolean beginIfBest(Map<String, EraStanding> answers) throws IOException {
    EraStanding own = standing();
    Map<String, EraStanding> all = new HashMap<>(answers);
    all.put(config.name(), own);
    if (all.values().stream().filter(Eras::offers).count() < config.members().size()
        || !Collections.max(all.entrySet(), BY_LOG).getKey().equals(config.name())
        || !(config.isAlone() || offersEntries(own))) {
      return false;
    }
    long next =
        ((salvagesOf(own) + 1) << RANDOM_BITS) + new SecureRandom().nextLong(1L << RANDOM_BITS);
    files.begin(next);
    files.noteFounding(Objects.requireNonNull(own.offeredIndex()));
    era = next;
    LOG.warn("accepting the loss: a new era begins with this coordinator's log");
    return true;
  }

  /** It keeps its log until a salvage has committed, since the acceptance may yet be refused. */
  private boolean decideAsArbiter(Collection<EraStanding> answers, Duration waited)
      throws IOException {
    return answers.stream().noneMatch(peer -> offers(peer) || peer.isFounding())
        && (joinIfAbandoned(answers)
            || answers.stream().anyMatch(peer -> peer.era() == era)
            || waited.compareTo(ARBITERS_PATIENCE) > 0);
  }

  private boolean joinIfAbandoned(Collection<EraStanding> peers) throws IOException {
    Optional<Long> next = successorIn(peers);
    if (next.isPresent()) {
      join(next.get());
    }
    return next.isPresent();
  }

  /**
   * One peer's word is enough for an era with more acceptances behind it. With as many, that peer
   * may be the one on an old disk. No coordinator goes back to fewer, and the arbiter only if all
   * coordinators have.
   */
  private Optional<Long> successorIn(Collection<EraStanding> peers) {
    List<Long> others =
        peers.stream()
            .filter(peer -> !peer.isFounding() && !offers(peer) && peer.era() != era)
            .map(EraStanding::era)
            .toList();
    return others.stream()
        .filter(each -> {
          long lead = (each >> RANDOM_BITS) - (era >> RANDOM_BITS);
          return Collections.frequency(others, each) >= (lead > 0 ? 1 : lead == 0 ? 2 : 3);
        })
        .max(Comparator.naturalOrder());
  }

  private void join(long next) throws IOException {
    files.join(next);
    era = next;
  }

  /** What a try that came to nothing has added to the log does not make it better. */
  private void offerLog() throws IOException {
    long last = new TermFile(config.folder()).lastStored().getIndex();
    long index = files.isFounding() ? Math.min(last, files.baseIndex()) : last;
    offer = new EraStanding(era, files.isFounding(), index, files.baseIndex());
  }

  private static boolean offers(@Nullable EraStanding peer) {
    return peer != null && peer.offeredIndex() != null;
  }

  private static boolean offersEntries(EraStanding peer) {
    return peer.offeredIndex() != null && peer.offeredIndex() >= 0;
  }

  private EraStanding standing() throws IOException {
    EraStanding offered = offer;
    return offered != null
        ? offered
        : new EraStanding(era, files.isFounding(), null, files.baseIndex());
  }

  private Map<String, EraStanding> askCoordinators() {
    return CompletableFuture.completedFuture(config)
        .thenComposeAsync(_ -> askAll(), loop)
        .completeOnTimeout(Map.of(), 2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private CompletableFuture<Map<String, EraStanding>> askAll() {
    Map<String, EraStanding> answers = new HashMap<>();
    return CompletableFuture.allOf(
            config.others().stream()
                .map(peer ->
                    ask(addresses.of(peer.name()))
                        .thenAccept(answer -> answers.put(peer.name(), answer)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> answers);
  }

  private CompletableFuture<EraStanding> ask(Address peer) {
    return direct
        .call(peer, new AskEra(), TIMEOUT)
        .exceptionallyCompose(failure ->
            TallowException.unwrap(failure) instanceof TallowException
                ? CompletableFuture.completedFuture(OF_EARLIER_RELEASE)
                : CompletableFuture.failedFuture(failure));
  }

  /** The replica has applied abandoned entries, so only a new process can join the era. */
  private void checkIfAbandoned() {
    if (isChecking) {
      return;
    }
    isChecking = true;
    askAll()
        .thenAccept(answers -> {
          Optional<Long> next = successorIn(answers.values());
          isChecking = next.isPresent();
          next.ifPresent(later ->
              loop.offload(() -> stopFor(later))
                  .whenComplete(
                      (reason, failure) -> onFailure.accept(failure == null ? reason : failure)));
        });
  }

  private IOException stopFor(long next) throws IOException {
    files.noteNext(next);
    return new IOException(
        "the coordinators have accepted a loss, and this node has the history that they gave up."
            + " Start it again, and it sets that aside and catches up");
  }
}
