package io.tallow.gateway.query;

import io.tallow.gateway.routing.Door;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.Metric;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.fair.SharedWorkers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a gateway's requests share.
 *
 * @param bodies memory for what clients send: bodies, messages and the batches made of them
 * @param queries memory for statements and their rows
 */
public record Resources(
    Door door, SharedWorkers workers, MemoryBudget bodies, MemoryBudget queries) {
  public SharedLoop loop() {
    return door.turns();
  }

  public List<Metric> metrics() {
    return Stream.concat(
            Stream.of(held("bodies", bodies), held("queries", queries)), door.metrics().stream())
        .toList();
  }

  public static Metric held(String use, MemoryBudget budget) {
    return new Metric(
        "tallow_gateway_held_bytes",
        "Memory that requests hold",
        Map.of("for", use),
        (double) budget.held());
  }
}
