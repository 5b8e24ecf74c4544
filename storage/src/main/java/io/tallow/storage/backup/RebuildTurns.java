package io.tallow.storage.backup;

import io.tallow.storage.region.Services;
import io.tallow.wire.Done;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets only so many regions be rebuilt from checkpoints at once. */
final class RebuildTurns {
  /** Each holds up to a memtable. They are counted by folder, so one that hangs stops no other. */
  private static final int REBUILDS_A_FOLDER = 16;

  /** The rebuilds for one folder. */
  private static final class Turns {
    final Deque<CompletableFuture<Done>> waiting = new ArrayDeque<>();
    int running;
  }

  private final Services services;
  private final Map<String, Turns> turns = new HashMap<>();

  RebuildTurns(Services services) {
    this.services = services;
  }

  <R> CompletableFuture<R> inTurn(String folder, Supplier<CompletableFuture<R>> work) {
    var turn = new CompletableFuture<Done>();
    Turns ofFolder = turns.computeIfAbsent(folder, _ -> new Turns());
    ofFolder.waiting.add(turn);
    admit(folder, ofFolder);
    return turn.thenComposeAsync(_ -> work.get(), services.loop())
        .whenComplete((_, _) -> {
          ofFolder.running--;
          admit(folder, ofFolder);
        });
  }

  /** Small regions go side by side. While the memtables are large, one goes at a time. */
  private void admit(String folder, Turns ofFolder) {
    int most =
        services.engine().memtableBytes() < services.config().unflushedLimit() * 3 / 8
            ? REBUILDS_A_FOLDER
            : 1;
    while (ofFolder.running < most && !ofFolder.waiting.isEmpty()) {
      ofFolder.running++;
      ofFolder.waiting.remove().complete(Done.DONE);
    }
    if (ofFolder.running == 0) {
      turns.remove(folder);
    }
  }
}
