package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.RaftRequest.Voters;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the arbiter a vote while it is apart from every coordinator, and takes the vote away when
 * it is not. Three of four voters must answer, so a rack that held two could not be lost.
 *
 * <p>This also keeps the arbiter from leading for long. It wins an election only when no
 * coordinator can, because it has entries that they lack.
 */
final class ArbiterSeat {
  private static final Logger LOG = LoggerFactory.getLogger(ArbiterSeat.class);
  private static final Duration PAUSE = Duration.ofMillis(20);

  private final RaftConfig config;
  private final Loop loop;
  private final LocalMember self;
  private final Map<String, Standing> present;
  private final Supplier<Contenders> contenders;
  private boolean busy;

  /** {@code present} is the live map of the peers that answer. */
  ArbiterSeat(
      RaftConfig config,
      Loop loop,
      LocalMember self,
      Map<String, Standing> present,
      Supplier<Contenders> contenders) {
    this.config = config;
    this.loop = loop;
    this.self = self;
    this.present = present;
    this.contenders = contenders;
  }

  /** Takes the next step, if one is due. */
  void tend() {
    if (busy) {
      return;
    }
    if (self.isRefilling() && self.isAdmitted()) {
      run(() -> {
        self.recordRefilled();
        return CompletableFuture.completedFuture(true);
      });
    } else if (config.isArbiter() && self.info().isLeaderReady() && !self.hasUnrecordedVoters()) {
      contenders.get().successor().ifPresent(successor -> run(() -> self.handOver(successor)));
    } else if (self.hasUnrecordedVoters()) {
      run(() -> {
        self.recordVoters();
        return CompletableFuture.completedFuture(true);
      });
    } else if (config.isArbiter()) {
      missedLeaving()
          .ifPresent(index ->
              run(() -> {
                self.recordThreeAt(index);
                return CompletableFuture.completedFuture(true);
              }));
    } else if (isCalm()) {
      busy = true;
      loop.adopt(self.feed().isArbiterApart()).thenAccept(this::follow);
    }
  }

  /**
   * A voter of 0.5.0 takes the word of an arbiter without a vote for a coordinator's (S15), and
   * never calls it caught up. So a group that goes back to that release gets its four voters back.
   * Any thread may ask.
   */
  boolean isWantedByEarlierRelease() {
    return present.containsKey(RaftConfig.ARBITER)
        && present.values().stream().anyMatch(peer -> peer.voters() == null)
        && (self.everHadFourVoters()
            || present.values().stream()
                .anyMatch(peer -> peer.voters() != null && peer.voters().wereEverFour()));
  }

  /** No leader sends entries to an arbiter that was removed while it was away. */
  private OptionalLong missedLeaving() {
    Standing own = self.standing(false, null, 0, List.of(), null);
    return present.values().stream()
        .filter(peer -> own.fourVoters() && !own.provesFourVoters(List.of(peer)))
        .flatMap(peer -> Stream.ofNullable(peer.voters()))
        .mapToLong(Voters::threeAt)
        .max();
  }

  /** A change needs three of the four, so nobody may be away at that moment. */
  private boolean isCalm() {
    return present.size() == config.members().size()
        && !config.isAlone()
        && self.info().isLeaderReady()
        && present.values().stream()
            .allMatch(peer -> peer.isArbiter() || (peer.admitted() && peer.pact() == null));
  }

  private void follow(Optional<Boolean> isApart) {
    Optional<Boolean> shouldVote = isApart.map(apart -> apart || isWantedByEarlierRelease());
    if (shouldVote.orElse(false) && !self.listsArbiter() && noneCountsOnIt()) {
      Optional<String> successor = contenders.get().successor();
      run(() -> self.feedsArbiter() ? self.handOver(successor.orElseThrow()) : addArbiter());
    } else if (!shouldVote.orElse(true) && self.hasFourVoters() && allAreReadyForLeaving()) {
      LOG.warn("the arbiter could fail together with a coordinator, so it no longer votes");
      run(self::removeArbiter);
    } else {
      busy = false;
    }
  }

  /** A coordinator that has missed the arbiter's leaving would vote for it too early (S15). */
  private boolean noneCountsOnIt() {
    return present.values().stream().allMatch(peer -> peer.isArbiter() || !peer.fourVoters());
  }

  /** A member of 0.5.0 would go on by the rule for four voters. */
  private boolean allAreReadyForLeaving() {
    return present.values().stream()
        .allMatch(peer -> peer.voters() != null && peer.admitted() && peer.fourVoters());
  }

  private CompletableFuture<?> addArbiter() throws IOException {
    LOG.info("making the arbiter a fourth voter");
    return self.addArbiter();
  }

  /** A step that fails is still due at the next look. */
  private void run(Callable<CompletableFuture<?>> step) {
    busy = true;
    loop.offload(step)
        .thenCompose(result -> loop.adopt(result))
        .whenComplete((_, _) -> loop.schedule(PAUSE, () -> busy = false));
  }
}
