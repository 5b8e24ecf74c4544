package io.tallow.gateway.alerts;

import io.tallow.gateway.alerts.History.Entry;
import io.tallow.gateway.alerts.History.State;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one alert's part of the history in step with its alarms. Tenants can write to the history,
 * so it never makes or ends an alarm (S31). It only gives an alarm that a run has found the start
 * which that had before this gateway took over.
 */
final class Audit {
  /** Longer than another gateway holds an alarm whose row this one has never seen. */
  private static final long PATIENCE_NANOS = 2 * Alarms.HOLD_NANOS;

  /** An open entry for which this gateway has no alarm. */
  private static final class Leftover {
    final Entry entry;
    final Reservation memory;
    final long readAt;
    boolean givesStart;

    /** In monotonic time: when a whole result first lacked its row. */
    @Nullable Long lackedAt;

    Leftover(Entry entry, Reservation memory, long readAt, boolean givesStart) {
      this.entry = entry;
      this.memory = memory;
      this.readAt = readAt;
      this.givesStart = givesStart;
    }
  }

  private final History history;
  private final Map<String, Leftover> leftovers = new LinkedHashMap<>();
  private boolean hasTried;
  private boolean hasRead;

  Audit(History history) {
    this.history = history;
  }

  /**
   * Gives false if the entry must be offered again. An open one waits for the first reading, or it
   * would cover the start that the history has.
   */
  boolean record(Entry entry) {
    boolean isEarly =
        entry.state() == State.PENDING ? !hasRead : entry.state() == State.FIRING && !hasTried;
    return !isEarly && history.add(entry);
  }

  void readingFailed() {
    hasTried = true;
  }

  /** Takes the open entries by their keys, and for which keys those may be out of date. */
  void read(Map<String, Entry> open, Predicate<String> isUnsettled, Alarms alarms) {
    drop(each -> !open.containsKey(each.entry.key()));
    for (Entry entry : open.values()) {
      if (isUnsettled.test(entry.key()) || leftovers.containsKey(entry.key())) {
        continue;
      }
      if (!alarms.has(entry.key())) {
        Reservation memory = history.reserve(entry);
        if (memory != null) {
          leftovers.put(entry.key(), new Leftover(entry, memory, now(), !hasRead));
        }
      } else if (!hasRead) {
        alarms.takeStart(entry);
      }
    }
    hasTried = true;
    hasRead = true;
    alarms.recordAgainUnless((key, state) -> {
      Entry entry = open.get(key);
      return isUnsettled.test(key)
          || (entry != null && (entry.state() == State.FIRING || state == State.PENDING));
    });
  }

  /** Call it after a run, before its alarms are recorded. */
  void giveStarts(Alarms alarms) {
    drop(each -> {
      long gap = each.entry.state() == State.FIRING ? Alarms.HOLD_NANOS : Alarms.CATCH_UP_NANOS;
      each.givesStart &= each.lackedAt == null || now() - each.lackedAt < gap;
      boolean isFound = alarms.has(each.entry.key());
      if (isFound && each.givesStart) {
        alarms.takeStart(each.entry);
      }
      return isFound;
    });
  }

  /** Closes the entries whose rows have long been missing. Call it after a whole result. */
  void closeLeftovers(Reading whole, long time) {
    drop(each -> {
      each.givesStart &= whole.hasReadClock;
      each.lackedAt = each.lackedAt == null ? now() : each.lackedAt;
      if (now() - each.readAt < PATIENCE_NANOS) {
        return false;
      }
      each.memory.close();
      Entry last = each.entry;
      State end = last.state() == State.FIRING ? State.RESOLVED : State.CLEARED;
      var _ = history.add(new Entry(last.alert(), last.key(), time, end, last.since(), "{}"));
      return true;
    });
  }

  /** Forgets what it has read. */
  void reset() {
    drop(_ -> true);
    hasTried = false;
    hasRead = false;
  }

  /** The gateway's runs have ended, so nothing waits for a reading. */
  void retire() {
    reset();
    hasTried = true;
  }

  private void drop(Predicate<Leftover> isDone) {
    leftovers
        .values()
        .removeIf(each -> {
          boolean drops = isDone.test(each);
          if (drops) {
            each.memory.close();
          }
          return drops;
        });
  }

  private long now() {
    return history.sql().router().loop().nanoTime();
  }
}
