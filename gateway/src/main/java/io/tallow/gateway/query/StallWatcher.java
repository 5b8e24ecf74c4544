package io.tallow.gateway.query;

/** Hears that a statement has read a region which has lately kept refusing writes (S31). */
public interface StallWatcher {
  StallWatcher NONE = (_, _) -> {};

  /** {@code millisAgo} is 0 while the region still refuses them. */
  void stalled(String table, long millisAgo);
}
