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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a member's era before its log is opened (S15). An <em>era</em> is the history since an
 * accepted loss. It begins with one coordinator's log, and every other voter joins it empty, so no
 * entry, term or snapshot of the abandoned history can come back.
 *
 * <p>An acceptance waits for all coordinators. The one with the longest log then draws the era.
 */
final class Eras {
  private static final Logger LOG = LoggerFactory.getLogger(Eras.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration REMINDER_PERIOD = Duration.ofSeconds(15);

  /** An arbiter can do nothing before a coordinator runs, unless all of those have moved. */
  private static final Duration ARBITERS_PATIENCE = Duration.ofSeconds(10);

  private static final EraStanding OF_EARLIER_RELEASE = new EraStanding(0, false, null);

  /** A log of a later era is better than any, since the operator has given the others up. */
  private static final Comparator<Map.Entry<String, EraStanding>> BY_LOG =
      Comparator.<Map.Entry<String, EraStanding>, Boolean>comparing(
              offer -> offer.getValue().era() != 0)
          .thenComparing(offer -> Objects.requireNonNull(offer.getValue().offeredIndex()))
          .thenComparing(Map.Entry::getKey);

  private final RaftConfig config;
  private final Loop loop;
  private final Network direct;
  private final EraNetwork network;
  private final EraFiles files;
  private final Consumer<Throwable> onFailure;
  private final CompletableFuture<Boolean> hasRead = new CompletableFuture<>();
  private final Map<Address, EraStanding> refusers = new HashMap<>();
  private volatile long era;
  private volatile @Nullable Long offeredIndex;
  private boolean isAbandoned;

  /** The loop is that of the traffic between members. */
  Eras(RaftConfig config, Loop loop, Network direct, Consumer<Throwable> onFailure) {
    this.config = config;
    this.loop = loop;
    this.direct = direct;
    this.onFailure = onFailure;
    files = new EraFiles(config.folder());
    network = new EraNetwork(direct, this::era, this::refusedBy);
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
    if (files.isAccepting() && !config.isArbiter()) {
      offerLog();
    }
    hasRead.complete(true);
    boolean isSure = offeredIndex == null && files.hasLog() && !config.isArbiter();
    long start = System.nanoTime();
    for (long reminders = 1; !isSure; ) {
      if (isClosed.getAsBoolean()) {
        throw new IOException("the member was closed before it knew its era");
      }
      Map<String, EraStanding> answers = askCoordinators();
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      isSure = config.isArbiter() ? decideAsArbiter(answers.values(), waited) : decide(answers);
      if (!isSure && waited.compareTo(REMINDER_PERIOD.multipliedBy(reminders)) > 0) {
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
    offeredIndex = null;
  }

  /** Returns false while the coordinator must wait. */
  private boolean decide(Map<String, EraStanding> answers) throws IOException {
    Optional<EraStanding> founder =
        answers.values().stream().filter(EraStanding::isFounding).findAny();
    if (founder.isPresent()) {
      if (founder.get().era() != era) {
        join(founder.get().era());
      }
      if (offeredIndex != null) {
        files.noteFounding();
      }
      return true;
    }
    if (answers.values().stream().noneMatch(Eras::offers) && joinIfAbandoned(answers.values())) {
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
    return offeredIndex == null || answers.size() == config.others().size();
  }

  private boolean beginIfBest(Map<String, EraStanding> answers) throws IOException {
    Map<String, EraStanding> all = new HashMap<>(answers);
    all.put(config.name(), standing());
    if (all.values().stream().filter(Eras::offers).count() < config.members().size()
        || !Collections.max(all.entrySet(), BY_LOG).getKey().equals(config.name())) {
      return false;
    }
    long next = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    files.begin(next);
    // Peers join the era that they see being founded, so it must be known before that.
    era = next;
    files.noteFounding();
    LOG.warn("accepting the loss: a new era begins with this coordinator's log");
    return true;
  }

  private boolean decideAsArbiter(Collection<EraStanding> answers, Duration waited)
      throws IOException {
    return answers.stream().noneMatch(Eras::offers)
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

  /** Every era follows the first. Between two others, one peer may have an old disk. */
  private Optional<Long> successorIn(Collection<EraStanding> peers) {
    List<Long> others =
        peers.stream().map(EraStanding::era).filter(each -> each != 0 && each != era).toList();
    return others.stream()
        .filter(each -> era == 0 || Collections.frequency(others, each) > 1)
        .findAny();
  }

  private void join(long next) throws IOException {
    files.join(next);
    era = next;
  }

  private void offerLog() throws IOException {
    offeredIndex = new TermFile(config.folder()).lastStored().getIndex();
  }

  private static boolean offers(@Nullable EraStanding peer) {
    return peer != null && peer.offeredIndex() != null;
  }

  private static boolean offersEntries(EraStanding peer) {
    return peer.offeredIndex() != null && peer.offeredIndex() >= 0;
  }

  private EraStanding standing() {
    boolean isFounding = files.isFounding();
    return new EraStanding(era, isFounding, offeredIndex);
  }

  private Map<String, EraStanding> askCoordinators() {
    Map<String, EraStanding> answers = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            config.others().stream()
                .map(peer ->
                    CompletableFuture.completedFuture(peer.address())
                        .thenComposeAsync(this::ask, loop)
                        .thenAccept(answer -> answers.put(peer.name(), answer)))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, _) -> answers)
        .join();
    return Map.copyOf(answers);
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
  private void refusedBy(Address peer) {
    ask(peer)
        .thenAccept(theirs -> {
          refusers.put(peer, theirs);
          Optional<Long> next = successorIn(refusers.values());
          if (next.isPresent() && !isAbandoned) {
            isAbandoned = true;
            loop.offload(() -> stopFor(next.get()))
                .whenComplete(
                    (reason, failure) -> onFailure.accept(failure == null ? reason : failure));
          }
        });
  }

  private IOException stopFor(long next) throws IOException {
    files.noteNext(next);
    return new IOException(
        "the coordinators have accepted a loss, and this node has the history that they gave up."
            + " Start it again, and it sets that aside and catches up");
  }
}
