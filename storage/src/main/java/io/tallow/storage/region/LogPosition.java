package io.tallow.storage.region;

/** A place in a lease's log: an entry, and about how many bytes were logged before it. */
public record LogPosition(long entry, long offset) {
  public static final LogPosition START = new LogPosition(0, 0);
}
