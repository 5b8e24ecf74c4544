package io.tallow.wire;

import io.tallow.model.SessionLock;
import io.tallow.model.version.Since;
import java.util.List;

/**
 * A client's connection, with all the locks that it holds or wants (S21).
 *
 * @param id random. A connection takes a new one whenever it has held no lock.
 * @param sequence rises with each change of the locks, so that a late request is ignored
 */
@Since(5)
public record LockHolder(
    long id, String gateway, String token, long sequence, List<SessionLock> locks) {
  @Since(5)
  public enum Outcome {
    HELD,
    /** Nothing has changed yet, and the request keeps its place in the queue. */
    WAITING,
    /** Others wait for this connection as it waits for them. Nothing has changed. */
    DEADLOCK,
    /** The leader has taken its locks away. */
    LOST
  }

  @Since(5)
  public record Answer(Outcome outcome) {}

  /** For those that wait, the locks are the ones that they lack. */
  @Since(5)
  public record Listing(List<LockHolder> holding, List<LockHolder> waiting) {}

  public LockHolder withLocks(List<SessionLock> others) {
    return new LockHolder(id, gateway, token, sequence, others);
  }
}
