package io.tallow.engine.scan;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.TextSize;
import java.util.List;

/** Builds one part of a scan's answer from consecutive slices. */
abstract sealed class Collector permits SeriesCollector, LatestCollector {
  /** An answer is copied as it grows, as it is merged and as it is sent. */
  static final int COPIES = 3;

  /** The budget is locked once for this much. */
  private static final long STEP_BYTES = 32 << 10;

  final ScanColumns columns;
  final Reservation memory;
  private long charged;
  private long largeHeapBytes;

  Collector(ScanColumns columns, Reservation memory) {
    this.columns = columns;
    this.memory = memory;
  }

  /** Takes the series of a slice, or as many as fit the turn. */
  abstract SliceWalk.Progress addAll(Slice slice, SeriesMerger series, Turn turn);

  /** Returns false if no row of a selection can change the answer any more. */
  boolean wants(Selection selection) {
    return true;
  }

  /** See {@link SliceWalk.Visitor#isFull}. */
  boolean isFull() {
    return false;
  }

  /** Returns about how much memory the answer so far takes. */
  abstract long answerBytes();

  /** Returns the memory that its buffers take, or are about to. */
  abstract long bufferBytes();

  /** Returns the answer, given the pieces that were not visited. */
  abstract ScanResult finish(List<Piece> unvisited, ScanStatistics statistics);

  /** Returns the part of the answer that is held once until it is sent. */
  TextSize textsHeldOnce() {
    return TextSize.NONE;
  }

  /**
   * Charges what the answer and the buffers have grown by. A row cannot be cut, so a large one is
   * charged no more than it takes, and not again for the texts that this turn has decoded.
   */
  final void account() {
    TextSize large = textsHeldOnce();
    long bytes = (answerBytes() - large.characters()) * COPIES + large.heapBytes() + bufferBytes();
    if (large.heapBytes() > largeHeapBytes) {
      long decoded = Math.min(large.heapBytes() - largeHeapBytes, Scratch.used());
      Scratch.keep(decoded);
      charged += decoded;
      largeHeapBytes = large.heapBytes();
    }
    if (bytes > charged) {
      memory.charge(bytes + STEP_BYTES - charged);
      charged = bytes + STEP_BYTES;
    }
  }

  /**
   * Charges for encoding the texts that were held once, which can use the room that their pages
   * had.
   */
  final void accountForSending() {
    memory.charge(textsHeldOnce().characters());
  }
}
