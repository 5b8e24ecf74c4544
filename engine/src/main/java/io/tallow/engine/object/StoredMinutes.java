package io.tallow.engine.object;

import io.tallow.model.scan.MinuteStates;
import java.util.List;

/**
 * Objects whose rows are minutes: for some series, the states of some aggregates over the rows of
 * all of a manifest's runs. A series or a minute that they lack is unknown, not empty.
 *
 * @param name says which aggregates
 * @param from rows before this time may have been deleted since
 * @param before rows from this time on may have been flushed since
 */
public record StoredMinutes(String name, List<StoredObject> objects, long from, long before) {
  /** Returns the part that still holds once rows outside two times have changed. */
  public StoredMinutes within(long newFrom, long newBefore) {
    return new StoredMinutes(name, objects, Math.max(from, newFrom), Math.min(before, newBefore));
  }

  StoredMinutes with(List<StoredObject> others) {
    return new StoredMinutes(name, others, from, before);
  }

  /** Returns a time from which on it is of no use. */
  public long end() {
    long last =
        objects.stream().mapToLong(each -> each.extent().maxTime()).max().orElse(Long.MIN_VALUE);
    return Math.min(before, last + MinuteStates.MINUTE);
  }

  public long rowCount() {
    return objects.stream().mapToLong(each -> each.extent().rowCount()).sum();
  }
}
