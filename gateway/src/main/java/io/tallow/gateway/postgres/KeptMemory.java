package io.tallow.gateway.postgres;

import io.tallow.model.memory.MemoryBudget.Reservation;

/**
 * Charges for what a connection keeps between messages. Each addition is charged before it is made,
 * and what has been dropped is given back now and then.
 */
final class KeptMemory {
  private static final int TREE_BYTES_PER_BYTE = 12;
  private static final int ARGUMENT_BYTES_PER_BYTE = 4;
  private static final int MOST_UNSETTLED_BYTES = 1 << 20;

  private final Reservation memory;
  private long charged;
  private long settled;

  KeptMemory(Reservation memory) {
    this.memory = memory;
  }

  void addStatement(long length) {
    charge(TREE_BYTES_PER_BYTE * length);
  }

  void addArguments(long length) {
    charge(ARGUMENT_BYTES_PER_BYTE * length);
  }

  private void charge(long bytes) {
    memory.charge(bytes);
    charged += bytes;
  }

  boolean isWorthCounting() {
    return charged - settled > MOST_UNSETTLED_BYTES;
  }

  /** Takes the lengths of the statements and arguments that are still kept. */
  void settle(long statements, long arguments) {
    long kept = TREE_BYTES_PER_BYTE * statements + ARGUMENT_BYTES_PER_BYTE * arguments;
    if (kept < charged) {
      memory.release(charged - kept);
      charged = kept;
    }
    settled = charged;
  }
}
