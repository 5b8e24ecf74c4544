package io.tallow.coordinator.node;

import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A follower's second copy of the state, kept up to date so that a takeover need not make one. It
 * is built off the loop, which would otherwise miss the leader's probes in a large cluster.
 */
final class SpareState {
  private final Queue<Entry> missed = new ArrayDeque<>();
  private @Nullable Committed state;

  SpareState(Loop loop, Committed.Snapshot snapshot) {
    loop.adopt(CompletableFuture.supplyAsync(() -> new Committed(snapshot), loop.workers()))
        .thenAccept(built -> {
          while (!missed.isEmpty()) {
            built.apply(missed.remove(), _ -> {});
          }
          state = built;
        });
  }

  void apply(Entry entry) {
    if (state == null) {
      missed.add(entry);
    } else {
      state.apply(entry, _ -> {});
    }
  }

  boolean isReady() {
    return state != null;
  }

  Committed state() {
    return Objects.requireNonNull(state);
  }
}
