package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the arbiter a voter, records that it is one, and keeps it from leading for long. The
 * arbiter wins an election only when no coordinator can, because it has entries that they lack.
 */
final class ArbiterSeat {
  private static final Logger LOG = LoggerFactory.getLogger(ArbiterSeat.class);
  private static final Duration PAUSE = Duration.ofMillis(20);

  private final RaftConfig config;
  private final Loop loop;
  private final LocalMember self;
  private boolean busy;

  ArbiterSeat(RaftConfig config, Loop loop, LocalMember self) {
    this.config = config;
    this.loop = loop;
    this.self = self;
  }

  /** Takes the next step, if one is due. */
  void tend(Contenders field) {
    if (busy) {
      return;
    }
    if (self.isRefilling() && self.isAdmitted()) {
      run(() -> {
        self.recordRefilled();
        return CompletableFuture.completedFuture(true);
      });
    } else if (config.isArbiter() && self.isLeaderReady() && self.hasFourVoters()) {
      field.successor().ifPresent(successor -> run(() -> self.passLeadershipTo(successor)));
    } else if (!self.hasFourVoters() && self.hasAppliedArbiter()) {
      run(() -> {
        self.recordFourVoters();
        return CompletableFuture.completedFuture(true);
      });
    } else if (isCalmWithoutArbiter(field.peers())) {
      busy = true;
      loop.adopt(self.feed().mayAddArbiter())
          .thenAccept(
              may -> run(() -> may ? addArbiter() : CompletableFuture.completedFuture(false)));
    }
  }

  /** Three of four must answer from then on, so no coordinator may be away at that moment. */
  private boolean isCalmWithoutArbiter(List<Standing> present) {
    return present.size() == config.members().size()
        && !config.isAlone()
        && self.isLeaderReady()
        && !self.listsArbiter()
        && present.stream()
            .allMatch(peer -> peer.isArbiter() || (peer.admitted() && peer.pact() == null));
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
