package io.tallow.storage;

/** A place in a lease's log: an entry, and about how many bytes were logged before it. */
record LogPosition(long entry, long offset) {
  static final LogPosition START = new LogPosition(0, 0);
}
