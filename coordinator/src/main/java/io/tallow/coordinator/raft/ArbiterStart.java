package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.AskStanding;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells an arbiter with an empty folder whether it replaces one. A replacement must be able to vote
 * at once, since there may be no leader without it. A first arbiter must wait until it is added.
 */
final class ArbiterStart {
  private static final Duration PATIENCE = Duration.ofMillis(400);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private ArbiterStart() {}

  /** Call it on the loop. It waits for two coordinators, since one may have an old disk. */
  static CompletableFuture<Boolean> isVoter(Loop loop, Network network, PeerAddresses addresses) {
    List<Standing> answers = new ArrayList<>();
    return CompletableFuture.allOf(
            addresses.all().stream()
                .map(peer -> network.call(peer, new AskStanding(null), PATIENCE))
                .map(answer -> answer.thenAccept(answers::add))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> {
          answers.forEach(answer -> addresses.learnFrom(answer, _ -> false));
          return FourVoters.areInForce(answers);
        })
        .thenCompose(isVoter ->
            isVoter || answers.size() >= 2
                ? CompletableFuture.completedFuture(isVoter)
                : loop.sleep(PAUSE).thenCompose(_ -> isVoter(loop, network, addresses)));
  }
}
