package io.tallow.storage.heir;

import java.util.function.LongSupplier;

/**
 * The memory of all inheritances: whatever the node's own unflushed rows leave free. Logs and open
 * regions may take the room of the inherited pages, which are then dropped. Regions differ in size,
 * so some heirs need more still, and borrow that from the node's caches.
 */
final class Allowance {
  /** Resizing the caches is too dear to follow each write. */
  private static final long LOAN_STEP = 1 << 20;

  private final LongSupplier free;
  private final Loan loan;
  private long held;
  private long ofPages;
  private long borrowed;

  Allowance(LongSupplier free, Loan loan) {
    this.free = free;
    this.loan = loan;
  }

  long held() {
    return held;
  }

  void charge(long bytes) {
    held += bytes;
  }

  void chargePages(long bytes) {
    held += bytes;
    ofPages += bytes;
  }

  boolean hasRoomFor(long bytes) {
    return held - ofPages + bytes <= lessMargin(free.getAsLong() + loan.most().getAsLong());
  }

  boolean hasRoomForPages(long bytes) {
    return held + bytes <= lessMargin(free.getAsLong());
  }

  /** Without a margin, each write would drop what the last fetch brought. */
  private static long lessMargin(long bytes) {
    return bytes / 8 * 7;
  }

  boolean isExceeded() {
    return held > Math.max(0, free.getAsLong() + (ofPages > 0 ? 0 : loan.most().getAsLong()));
  }

  /** Shrinks the caches by what is held beyond the free memory, or lets them grow again. */
  void settleLoan() {
    long needed = Math.max(0, held - Math.max(0, free.getAsLong()));
    if (needed > borrowed || borrowed - needed > 2 * LOAN_STEP || (needed == 0 && borrowed > 0)) {
      long next = Math.ceilDiv(needed, LOAN_STEP) * LOAN_STEP;
      loan.displaceCaches().accept(next - borrowed);
      borrowed = next;
    }
  }
}
