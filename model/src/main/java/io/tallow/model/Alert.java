package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored query that gateways run again and again. Each row of its result is an <em>alarm</em>.
 * Unlike a view, it finds its tables by name at each run, so no schema change depends on it.
 */
@Since(6)
public record Alert(
    long id,
    long databaseId,
    String name,
    Rule rule,
    boolean paused,
    @Nullable Predecessor predecessor) {
  /** The cluster whose place the alert took when it was attached, and the time of that. */
  @Since(6)
  public record Predecessor(String cluster, long replacedAtMillis) {}

  /**
   * What {@code CREATE ALERT} says.
   *
   * @param query the text, with each table under its exact name and without its database's
   * @param zone the time zone in which it runs
   * @param forNanos how long a row must last before its alarm fires
   * @param key the columns that tell one alarm from another
   * @param isKeyGiven false if the key was inferred, and so must not merge rows
   */
  @Since(6)
  public record Rule(
      String query,
      String zone,
      long everyNanos,
      long forNanos,
      List<String> key,
      boolean isKeyGiven) {}

  public Alert withPaused(boolean isPaused) {
    return new Alert(id, databaseId, name, rule, isPaused, predecessor);
  }
}
