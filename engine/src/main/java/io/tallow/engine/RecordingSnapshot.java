package io.tallow.engine;

import io.tallow.engine.correction.LaterReaders;
import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.scan.Correction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A region's rows at one moment, with the writes and the readers that have come since. */
final class RecordingSnapshot implements RegionStore.KeptSnapshot {
  /** The rest of the memory is for the statement's own scans, and for other queries. */
  private static final int SHARE_OF_MEMORY = 4;

  private final ViewedSnapshot rows;
  private final MemoryBudget.Reservation account;
  private final boolean isCorrected;
  private final Memtable laterWrites;
  private final Consumer<RecordingSnapshot> whenClosed;
  private final List<LaterReaders.Reader> readers = new ArrayList<>();
  private final List<Correction> missed = new ArrayList<>();
  private int users = 1;

  RecordingSnapshot(
      ViewedSnapshot rows,
      MemoryBudget.Reservation account,
      boolean isCorrected,
      Memtable laterWrites,
      Consumer<RecordingSnapshot> whenClosed) {
    this.rows = rows;
    this.account = account;
    this.isCorrected = isCorrected;
    this.laterWrites = laterWrites;
    this.whenClosed = whenClosed;
  }

  @Override
  public ViewedSnapshot pin() {
    users++;
    return new ViewedSnapshot() {
      private boolean isClosed;

      @Override
      public RegionView viewFor(MemoryBudget.Reservation scan) {
        return rows.viewFor(scan);
      }

      @Override
      public void close() {
        if (!isClosed) {
          isClosed = true;
          release();
        }
      }
    };
  }

  void noteWrite(byte[] batch) {
    if (isCorrected && charge(0)) {
      long before = laterWrites.heapBytes();
      laterWrites.apply(batch);
      var _ = charge(laterWrites.heapBytes() - before);
    }
  }

  @Override
  public void noteReader(Correction reader, boolean changedRows, long heapBytes) {
    if (isCorrected && charge(heapBytes)) {
      readers.add(new LaterReaders.Reader(reader, changedRows));
    }
  }

  @Override
  public void noteMissed(Correction correction) {
    missed.add(correction);
  }

  /** A lack of memory ends the snapshot, and never fails a write. */
  private boolean charge(long bytes) {
    if (account.held() + bytes > account.largest() / SHARE_OF_MEMORY) {
      account.stop(
          new TallowException(ErrorCode.OVERLOADED, "too much was written since a snapshot"));
    }
    try {
      account.charge(bytes);
      return true;
    } catch (TallowException refusal) {
      account.stop(refusal);
      return false;
    }
  }

  List<UnflushedRows> laterWrites() {
    return laterWrites.isEmpty() ? List.of() : List.of(laterWrites.view());
  }

  LaterReaders laterReaders() {
    return new LaterReaders(List.copyOf(readers), List.copyOf(missed));
  }

  @Override
  public void close() {
    whenClosed.accept(this);
    release();
  }

  private void release() {
    if (--users == 0) {
      rows.close();
    }
  }
}
