package io.tallow.storage.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Feature;
import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.LogTail;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Services;
import io.tallow.wire.Address;
import io.tallow.wire.Briefing;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Segment;
import io.tallow.wire.TableRevision;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one heir has been told of one region, and what it has yet to hear. */
final class HeirProgress {
  /** A longer tail is about to be flushed, so an heir would read it in vain. */
  private static final long MOST_BYTES_TO_CATCH_UP = 16 << 20;

  private final Services services;
  private final Region region;
  final Address heir;
  private final boolean isAboutToOwn;

  /** What the list of hot parts depends on. Null while the heir is not known to have one. */
  private @Nullable Basis told;

  /** Null while the heir is not known to have any. */
  private @Nullable TableSchema toldSchema;

  /** All the batches that the region has logged from {@code firstUntold} on. */
  private List<byte[]> batches = new ArrayList<>();

  private final LongArrayList entries = new LongArrayList();
  private long firstUntold = Long.MAX_VALUE;
  private long bytes;
  private boolean hasBegun;

  private record Basis(
      @Nullable ObjectName manifest, Placement placement, BitSet fields, BitSet heldFields) {}

  /**
   * A standing heir is told only of the fields that scans read across all keys. All hot fields
   * would fill its memory with some regions, and leave nothing for the others.
   *
   * @param isAboutToOwn whether it is the target of a move, which takes all hot fields
   */
  HeirProgress(Services services, Region region, Address heir, boolean isAboutToOwn) {
    this.isAboutToOwn = isAboutToOwn;
    this.services = services;
    this.region = region;
    this.heir = heir;
  }

  long regionId() {
    return region.spec().regionId();
  }

  /**
   * Whether the heir would have to read objects that it does not know of, or could not complete its
   * orders. Those bring the table's last change along.
   */
  boolean isOutdated() {
    return told == null
        || !Objects.equals(told.manifest, region.folder().manifest())
        || versionsUntold() > 1;
  }

  /** Whether the region has logged rows, or has changed, since the last briefing. */
  boolean hasNews() {
    return bytes > 0
        || firstUntold == Long.MAX_VALUE
        || versionsUntold() > 0
        || !basis().equals(told);
  }

  private long versionsUntold() {
    return toldSchema == null ? 0 : region.spec().schema().version() - toldSchema.version();
  }

  private Basis basis() {
    long now = services.loop().nanoTime();
    BitSet fields = region.hotFields().at(now);
    BitSet held = isAboutToOwn ? fields : region.hotFields().ofAllKeysAt(now);
    return new Basis(region.folder().manifest(), region.spec().placement(), fields, held);
  }

  /** Whether any briefing was made. The first has the owner load the indexes of all hot objects. */
  boolean hasBegun() {
    return hasBegun;
  }

  void forget() {
    told = null;
    toldSchema = null;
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

  /** Must not be called inside an append's completion, when an entry may be half applied. */
  CompletableFuture<Briefing> next(long logEnd, List<Segment> ownLog) {
    hasBegun = true;
    RegionSpec spec = region.spec();
    LogTail tail = region.tail();
    var flushed = new Briefing.Flushed(tail.isInherited() ? 0 : spec.epoch(), tail.flushedBefore());
    List<Briefing.Rows> rows = new ArrayList<>(2);
    if (!batches.isEmpty()) {
      rows.add(
          new Briefing.Rows(spec.epoch(), firstUntold, logEnd, entries.toLongArray(), batches));
    }
    beginRowsAt(batches.isEmpty() ? Math.min(firstUntold, logEnd) : logEnd);
    Briefing plain = withSchema(flushed, rows);

    Basis basis = basis();
    if (basis.equals(told)) {
      return completedFuture(plain);
    }
    told = basis;
    // Saying where the region logged nothing saves its next owner a read.
    LogPosition needed = tail.firstNeeded();
    long first = needed == null ? logEnd : needed.entry();
    rows.add(new Briefing.Rows(spec.epoch(), tail.flushedBefore(), first, new long[0], List.of()));
    List<LogSpan> log = new ArrayList<>(tail.isInherited() ? spec.replay() : List.of());
    if (tail.bytes() <= MOST_BYTES_TO_CATCH_UP) {
      log.add(new LogSpan(spec.epoch(), first, logEnd, ownLog));
    }
    var origin =
        log.stream().anyMatch(LogSpan::mayBeFlushed)
            ? null
            : new Briefing.Origin(spec.range(), spec.epoch(), basis.manifest, tail.flushedBefore());
    return services
        .loop()
        .adopt(region.store().hotParts(services.loop().wallNanos(), basis.heldFields))
        .thenApply(parts ->
            new Briefing.Hot(basis.placement, basis.fields.stream().toArray(), parts, log, origin))
        .thenApply(plain::with)
        .exceptionally(_ -> {
          forget();
          return plain;
        });
  }

  /** The target of a move gets its schema with its orders. */
  private Briefing withSchema(Briefing.Flushed flushed, List<Briefing.Rows> rows) {
    if (isAboutToOwn || !services.coordinator().isOn(Feature.SHORT_ORDERS)) {
      return new Briefing(regionId(), flushed, null, rows);
    }
    TableSchema earlier = toldSchema;
    TableSchema present = region.spec().schema();
    toldSchema = present;
    return new Briefing(
        regionId(),
        flushed,
        null,
        rows,
        earlier == null ? present : null,
        earlier == null || earlier.version() == present.version()
            ? null
            : TableRevision.between(earlier, present));
  }
}
