package io.tallow.gateway.routing;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.ScanGate;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Queues a database's scans of whole tables here, before any node has worked on them. Such a scan
 * needs all its nodes, so a refusal by one would waste the work of the rest.
 */
final class TableScans {
  private static final int AT_ONCE = 4;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private final Loop loop;
  private final Map<Long, ScanGate> gates = new HashMap<>();

  TableScans(Loop loop) {
    this.loop = loop;
  }

  <T> CompletableFuture<T> run(long databaseId, Supplier<CompletableFuture<T>> scan) {
    ScanGate gate =
        gates.computeIfAbsent(databaseId, _ -> new ScanGate(loop, AT_ONCE, LONGEST_WAIT));
    return gate.run(() -> scan.get().thenApply(Optional::of), Optional.<T>empty())
        .whenComplete((_, _) -> {
          if (gate.isIdle()) {
            gates.remove(databaseId, gate);
          }
        })
        .thenApply(result ->
            result.orElseThrow(() ->
                new TallowException(
                    ErrorCode.OVERLOADED,
                    "the database's other scans of whole tables are still running")));
  }
}
