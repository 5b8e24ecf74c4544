package io.tallow.model.memory;

/**
 * Memory for a cache, which asks before it grows and drops itself when it is refused. Any thread
 * may use it.
 */
public interface Room {
  /** Takes the bytes if they are free. */
  boolean tryTake(long bytes);

  void giveBack(long bytes);
}
