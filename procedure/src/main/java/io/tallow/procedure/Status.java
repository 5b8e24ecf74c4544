package io.tallow.procedure;

/** Where a procedure stands. */
public enum Status {
  /** It waits for locks or admission, and has changed nothing. */
  QUEUED,
  RUNNING,
  SUCCEEDED,
  /** It was refused before it changed anything. */
  FAILED,
  /** It was cancelled, or failed half-way, and has left no trace. */
  ROLLED_BACK
}
