package io.tallow.coordinator.replica;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.wire.Role;

/** Bounds a row, which cannot be cut, by the heaps that must log it and read it back. */
final class RowRoom {
  /** A scan may take about a tenth of the heap, and needs over three times a row's size. */
  private static final int ROWS_IN_A_STORAGE_HEAP = 37;

  private static final int ROWS_IN_A_DISK_HEAP = 8;

  /** A row travels in one message. */
  private static final long MOST_BYTES = 128 << 20;

  private RowRoom() {}

  /** Returns 0 if no storage node has told its heap. */
  static long of(ClusterState state) {
    long storageHeap = state.smallestHeap(Role.STORAGE);
    long onDisk = Math.min(MOST_BYTES, state.smallestHeap(Role.DISK) / ROWS_IN_A_DISK_HEAP);
    return storageHeap == Long.MAX_VALUE
        ? 0
        : Math.min(onDisk, storageHeap / ROWS_IN_A_STORAGE_HEAP);
  }
}
