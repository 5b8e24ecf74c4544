package io.tallow.coordinator.replica;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.SpentKeys;
import io.tallow.model.ClusterTime;
import io.tallow.model.version.Since;
import io.tallow.procedure.Event;
import io.tallow.wire.LeaderTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the Raft log: the changes and checkpoints of many steps (S1).
 *
 * @param sequence it is applied only directly after the entry that it was worked out from
 * @param author random for each leader's term, so that a leader knows its own entries
 * @param unconfirmedSince the catalog's index at the coordinators' start, while no disk node has
 *     confirmed that it was current then; otherwise 0
 * @param spentKeys stood in for {@link Change.KeySpent} before cluster version 5
 * @param time when it was written. An entry of an earlier release has none, and so voids the last.
 * @param wallMillis the leader's clock then, which names the checkpoint before it
 * @param cut where that checkpoint cuts the logs (S26). It is null without an archive, and while an
 *     owner lacks the leader's time. There is then no such checkpoint.
 */
public record Entry(
    int format,
    long sequence,
    long author,
    List<Change> changes,
    List<Event<Task>> events,
    @Since(value = 5, hint = true) long unconfirmedSince,
    @Since(value = 5, hint = true) @Nullable List<SpentKeys.Key> spentKeys,
    @Since(value = 6, hint = true) @Nullable ClusterTime time,
    @Since(value = 6, hint = true) long wallMillis,
    @Since(value = 6, hint = true) @Nullable LeaderTime cut) {
  public Entry(
      int format, long sequence, long author, List<Change> changes, List<Event<Task>> events) {
    this(format, sequence, author, changes, events, 0, null, null, 0, null);
  }
}
