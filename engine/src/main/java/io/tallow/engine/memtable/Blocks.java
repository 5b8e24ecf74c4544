package io.tallow.engine.memtable;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * One series' blocks, as a queue by the time of each one's next row. Among equal times, the block
 * that was written first comes first.
 */
final class Blocks {
  private static final int FEWEST_CHARGED = 256;
  private static final int MOST_WARMED = 64;
  private static final long BYTES_PER_BLOCK = 2 * Long.BYTES + 4 * Integer.BYTES;

  private final MemtableView view;
  private final ChainWarmer warmer;
  private final LongConsumer charge;

  // By block, newest first.
  private int[] addresses = {};
  private int[] counts = {};
  private long[] lastTimes = {};
  private int[] nextRows = {};
  private long[] nextTimes = {};
  private int size;
  private boolean leftOutOlder;

  /** A binary heap. Blocks mostly follow each other, but a backfill can make any two overlap. */
  private int[] queue = {};

  private int queued;

  Blocks(MemtableView view, ChainWarmer warmer, LongConsumer charge) {
    this.warmer = warmer;
    this.view = view;
    this.charge = charge;
  }

  /** Tells whether collecting from an earlier time could find more. */
  boolean leftOutOlder() {
    return leftOutOlder;
  }

  void collect(int series, long minTime, long maxTime) {
    size = 0;
    leftOutOlder = false;
    int head = view.blockHead(series);
    for (int address = head; address != Arena.NONE; ) {
      byte[] page = view.page(address);
      int block = Arena.offset(address);
      int count =
          address == head ? Block.countThrough(view.mark(), page, block) : Block.count(page, block);
      // Its last time lies in another cache line, which is not waited for here.
      if (Block.time(page, block, 0) <= maxTime) {
        add(address, count);
      }
      address = Arena.previous(page, block);
      boolean restIsOlder = address != Arena.NONE && Block.latestBefore(page, block) < minTime;
      leftOutOlder |= restIsOlder;
      address = restIsOlder ? Arena.NONE : address;
    }
    for (int each = Math.max(0, size - MOST_WARMED); each < size; each++) {
      warmer.warmRows(view.page(addresses[each]), Arena.offset(addresses[each]), counts[each]);
    }
    for (int each = 0; each < size; each++) {
      lastTimes[each] =
          Block.time(view.page(addresses[each]), Arena.offset(addresses[each]), counts[each] - 1);
    }
  }

  private void add(int address, int count) {
    if (size == addresses.length) {
      int more = Math.max(8, size);
      if (more >= FEWEST_CHARGED) {
        charge.accept(more * BYTES_PER_BLOCK);
      }
      addresses = Arrays.copyOf(addresses, size + more);
      counts = Arrays.copyOf(counts, size + more);
      lastTimes = new long[size + more];
      nextRows = new int[size + more];
      nextTimes = new long[size + more];
      queue = new int[size + more];
    }
    addresses[size] = address;
    counts[size++] = count;
  }

  /** Fills the queue with the rows from a time on. */
  void startAt(long minTime) {
    queued = 0;
    for (int each = size - 1; each >= 0; each--) {
      if (lastTimes[each] >= minTime) {
        byte[] page = view.page(addresses[each]);
        int block = Arena.offset(addresses[each]);
        int row = 0;
        while (Block.time(page, block, row) < minTime) {
          row++;
        }
        nextRows[each] = row;
        nextTimes[each] = Block.time(page, block, row);
        queue[queued++] = each;
      }
    }
    for (int at = queued / 2 - 1; at >= 0; at--) {
      sink(at);
    }
  }

  boolean isEmpty() {
    return queued == 0;
  }

  /** Returns the address of the first block in the queue. */
  int address() {
    return addresses[queue[0]];
  }

  int nextRow() {
    return nextRows[queue[0]];
  }

  long nextTime() {
    return nextTimes[queue[0]];
  }

  int count() {
    return counts[queue[0]];
  }

  /** Returns the earliest time that another block has left, or the greatest long. */
  long nextTimeOfOthers() {
    long left = queued > 1 ? nextTimes[queue[1]] : Long.MAX_VALUE;
    return queued > 2 ? Math.min(left, nextTimes[queue[2]]) : left;
  }

  /** Takes the first block's rows before one out of the queue. */
  void advanceTo(int row) {
    int each = queue[0];
    if (row == counts[each]) {
      queue[0] = queue[--queued];
    } else {
      nextRows[each] = row;
      nextTimes[each] = Block.time(view.page(addresses[each]), Arena.offset(addresses[each]), row);
    }
    sink(0);
  }

  private void sink(int from) {
    int each = queue[from];
    int at = from;
    for (int child = 2 * at + 1; child < queued; child = 2 * at + 1) {
      child += child + 1 < queued && isBefore(queue[child + 1], queue[child]) ? 1 : 0;
      if (!isBefore(queue[child], each)) {
        break;
      }
      queue[at] = queue[child];
      at = child;
    }
    queue[at] = each;
  }

  private boolean isBefore(int one, int other) {
    return nextTimes[one] != nextTimes[other] ? nextTimes[one] < nextTimes[other] : one > other;
  }
}
