package io.tallow.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.procedures.ParkTable;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ClusterTime;
import io.tallow.model.Database;
import io.tallow.procedure.Procedure;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Has dropped tables parked, and forgets them once their database's window has passed. */
final class DroppedTableKeeper {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** Each parking flushes, so a burst of drops takes its turns. */
  private static final int PARKINGS_AT_ONCE = 32;

  private static final Duration PAUSE_AFTER_A_TRY = Duration.ofSeconds(5);

  private static final Duration LARGEST_ERROR_OF_A_DATE = Duration.ofSeconds(5);

  private final Workspace workspace;

  /** By table: when its parking was last started. */
  private final Map<Long, Long> tried = new HashMap<>();

  /** Tables from this id on were dropped since the hosts' time was last known. */
  private long firstUndated;

  /** At the last sweep. Drops since then have the hosts' time already. */
  private boolean timeWasKnown;

  DroppedTableKeeper(Workspace workspace) {
    this.workspace = workspace;
    firstUndated = workspace.state().nextId();
  }

  /** Other chores share its timer, so that an idle leader wakes no more often. */
  void start(Runnable alongside) {
    var time = new TimeKeeper(workspace);
    var periods = new RegainedPeriods(workspace);
    workspace
        .term()
        .every(
            PERIOD,
            () -> {
              time.advance();
              alongside.run();
              periods.advance();
              sweep();
            });
  }

  private void sweep() {
    Set<Long> parking = new HashSet<>();
    for (Procedure<Task> procedure : workspace.ledger().unfinished()) {
      if (procedure.step() instanceof ParkTable(long tableId)) {
        parking.add(tableId);
      }
    }
    long started = workspace.term().nanoTime();
    tried.values().removeIf(earlier -> started - earlier > PAUSE_AFTER_A_TRY.toNanos());
    // One wrong clock must not end a window early.
    ClusterTime time = workspace.clock().time();
    long now = time.nanos();
    Catalog catalog = workspace.state().catalog();
    for (Database database : catalog.databases()) {
      for (Table table : catalog.droppedOf(database.id())) {
        Dropped dropped = requireNonNull(table.dropped());
        if (!timeWasKnown
            && table.id() >= firstUndated
            && now - dropped.atNanos() > LARGEST_ERROR_OF_A_DATE.toNanos()) {
          workspace.change(new Change.TableKept(table.schema(), dropped.at(now)));
        } else if (!dropped.mayBeUndone()
            && time.expiry(database.options().undropWindow()).isFinal(dropped.atNanos())) {
          if (!workspace.entryIsFull()) {
            workspace.change(new Change.TableRemoved(table.id()));
          }
        } else if (!dropped.parked()
            && parking.size() < PARKINGS_AT_ONCE
            && !tried.containsKey(table.id())
            && parking.add(table.id())) {
          tried.put(table.id(), started);
          workspace.executor().submit(ParkTable.of(table));
        }
      }
    }
    timeWasKnown = now != Probe.UNKNOWN_TIME;
    if (timeWasKnown) {
      firstUndated = workspace.state().nextId();
    }
  }
}
