package io.tallow.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ObjectName;
import io.tallow.wire.Address;
import io.tallow.wire.Briefing;
import io.tallow.wire.Placement;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one heir has been told of one region, and what it has yet to hear. */
final class Bequest {
  private final Services services;
  private final Region region;
  final Address heir;

  /** What the list of hot parts depends on. Null while the heir is not known to have one. */
  private @Nullable Basis told;

  /** All the batches that the region has logged from {@code firstUntold} on. */
  private List<byte[]> batches = new ArrayList<>();

  private final LongArrayList entries = new LongArrayList();
  private long firstUntold = Long.MAX_VALUE;
  private long bytes;

  private record Basis(@Nullable ObjectName manifest, Placement placement, BitSet fields) {}

  Bequest(Services services, Region region, Address heir) {
    this.services = services;
    this.region = region;
    this.heir = heir;
  }

  long regionId() {
    return region.spec().regionId();
  }

  /** Whether the heir would have to read objects that it does not know of. */
  boolean isOutdated() {
    return told == null || !Objects.equals(told.manifest, region.folder().manifest());
  }

  void forget() {
    told = null;
  }

  long untoldBytes() {
    return bytes;
  }

  void logged(long entry, byte[] batch) {
    if (entry >= firstUntold) {
      entries.add(entry);
      batches.add(batch);
      bytes += batch.length;
    }
  }

  /** Leaves a gap up to the next briefing, which the heir would read from the disks. */
  void skipRows() {
    beginRowsAt(Long.MAX_VALUE);
  }

  private void beginRowsAt(long entry) {
    firstUntold = entry;
    entries.clear();
    batches = new ArrayList<>();
    bytes = 0;
  }

  private Briefing.Rows takeRows(long logEnd) {
    LogPosition needed = region.tail().firstNeeded();
    long first = Math.min(firstUntold, logEnd);
    var rows =
        new Briefing.Rows(
            region.spec().epoch(),
            needed == null ? logEnd : needed.entry(),
            first,
            logEnd,
            entries.toLongArray(),
            batches);
    beginRowsAt(batches.isEmpty() ? first : logEnd);
    return rows;
  }

  /** Must not be called inside an append's completion, when an entry may be half applied. */
  CompletableFuture<Briefing> next(long logEnd) {
    Briefing.Rows rows = takeRows(logEnd);
    BitSet fields = (BitSet) region.hotFields().at(services.loop().nanoTime()).clone();
    Basis basis = new Basis(region.folder().manifest(), region.spec().placement(), fields);
    if (basis.equals(told)) {
      return completedFuture(new Briefing(regionId(), null, rows));
    }
    told = basis;
    return services
        .loop()
        .adopt(region.store().hotParts(services.loop().wallNanos(), fields))
        .handle((parts, failure) -> {
          if (failure != null) {
            forget();
            return new Briefing(regionId(), null, rows);
          }
          var hot = new Briefing.Hot(basis.placement, fields.stream().toArray(), parts);
          return new Briefing(regionId(), hot, rows);
        });
  }
}
