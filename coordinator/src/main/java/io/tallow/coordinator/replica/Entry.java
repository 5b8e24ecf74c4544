package io.tallow.coordinator.replica;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.procedure.Event;
import java.util.List;

/**
 * One entry of the Raft log: the changes and checkpoints of many steps (S1).
 *
 * @param sequence it is applied only directly after the entry that it was worked out from
 * @param author random for each leader's term, so that a leader knows its own entries
 */
public record Entry(
    int format, long sequence, long author, List<Change> changes, List<Event<Task>> events) {}
