package io.tallow.coordinator.procedures;

import io.tallow.model.SchemaChange.Block.Sender;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest try of each unfinished block under a key. A block names only the gateway of its first
 * try, but may commit while a repeat waits at another (S19).
 *
 * <p>This is not durable. A new leader asks the first gateway, and the repeat then starts the block
 * afresh.
 */
public final class BlockTries {
  private final Map<Long, Sender> firstOfProcedure = new HashMap<>();
  private final Map<Sender, Sender> latestOfFirst = new HashMap<>();

  public void begin(long procedure, Sender first) {
    firstOfProcedure.put(procedure, first);
  }

  public void repeat(long procedure, Sender latest) {
    Sender first = firstOfProcedure.get(procedure);
    if (first != null) {
      latestOfFirst.put(first, latest);
    }
  }

  public void end(long procedure) {
    latestOfFirst.remove(firstOfProcedure.remove(procedure));
  }

  Sender latestOf(Sender first) {
    return latestOfFirst.getOrDefault(first, first);
  }
}
