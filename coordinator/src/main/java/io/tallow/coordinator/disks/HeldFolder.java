package io.tallow.coordinator.disks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.procedures.SplitNote;
import io.tallow.disk.client.HedgedReads;
import io.tallow.model.FlushMark;
import io.tallow.model.FlushedExpiry;
import io.tallow.model.ObjectName;
import io.tallow.model.bytes.FrameChecksum;
import io.tallow.wire.Address;
import io.tallow.wire.Codec;
import io.tallow.wire.DiskRequest.GetObject;
import io.tallow.wire.DiskRequest.Listing;
import io.tallow.wire.DiskRequest.Retention;
import io.tallow.wire.Done;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the disk nodes hold of one region between them, for a {@link Salvage}. */
final class HeldFolder {
  /** A region without a manifest has yet to write its first. */
  static final Comparator<@Nullable ObjectName> BY_AGE =
      Comparator.nullsFirst(Comparator.naturalOrder());

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  final long regionId;
  private final HedgedReads reads;
  private final NavigableMap<ObjectName, List<Address>> holders = new TreeMap<>();
  private final List<Retention> retentions = new ArrayList<>();
  private @Nullable ObjectName manifest;
  private FlushMark mark = FlushMark.NONE;
  private FlushedExpiry knownExpiry = FlushedExpiry.NONE;
  private @Nullable SplitNote note;

  private boolean isUnread;
  private boolean isEmpty = true;

  HeldFolder(long regionId, HedgedReads reads) {
    this.regionId = regionId;
    this.reads = reads;
  }

  /** What one disk node has been told to delete is no longer whole, though others list it. */
  void add(Listing listing, Address disk) {
    listing
        .names()
        .forEach(name -> holders.computeIfAbsent(name, _ -> new ArrayList<>()).add(disk));
    if (listing.retention() != null) {
      retentions.add(listing.retention());
    }
    for (Retention retention : retentions) {
      holders.headMap(retention.bound()).keySet().retainAll(Set.copyOf(retention.live()));
    }
    isEmpty = holders.isEmpty();
  }

  /**
   * Call it once the manifest is found, since a cluster has far more objects than a heap has room
   * for their names. Regions with the same columns then share one list of them.
   */
  void forgetObjects(UnaryOperator<List<FlushMark.Form>> shared) {
    holders.keySet().removeIf(name -> !name.equals(manifest));
    retentions.clear();
    mark =
        new FlushMark(
            mark.epoch(),
            mark.beforeEntry(),
            shared.apply(mark.columns()),
            mark.nextColumnId(),
            mark.expiry());
  }

  int copiesOf(@Nullable ObjectName name) {
    return name == null ? 0 : holders.getOrDefault(name, List.of()).size();
  }

  /** The newest that was found, or else the known one. */
  @Nullable ObjectName manifest() {
    return manifest;
  }

  /** That of its manifest, unless the state knows that one. */
  FlushMark mark() {
    return mark;
  }

  /** That of its manifest, also of a known one after {@link #findKnownExpiry}. */
  FlushedExpiry expiry() {
    return mark.equals(FlushMark.NONE) ? knownExpiry : mark.expiry();
  }

  @Nullable SplitNote note() {
    return note;
  }

  /** Whether an object that was needed could not be read. */
  boolean isUnread() {
    return isUnread;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** For a region that the state knows. */
  CompletableFuture<Done> findManifestAfter(@Nullable ObjectName known) {
    manifest = known;
    return findManifestBefore(SplitNote.NAME);
  }

  /** The state does not say how far the rewrites that it knows of have deleted. */
  CompletableFuture<Done> findKnownExpiry() {
    if (manifest == null || copiesOf(manifest) == 0 || !mark.equals(FlushMark.NONE)) {
      return completedFuture(Done.DONE);
    }
    return read(manifest)
        .thenAccept(bytes -> knownExpiry = FlushMark.of(FlushMark.sectionIn(bytes)).expiry())
        .handle((_, failure) -> {
          isUnread |= failure != null;
          return Done.DONE;
        });
  }

  /** For a region that the state does not know. */
  CompletableFuture<Done> findNoteAndManifest() {
    if (copiesOf(SplitNote.NAME) == 0) {
      return completedFuture(Done.DONE);
    }
    return read(SplitNote.NAME)
        .thenCompose(bytes -> {
          note = Codec.decode(bytes, SplitNote.class);
          return findManifestAfter(note.manifest());
        })
        .thenCompose(_ -> findMark())
        .exceptionally(_ -> {
          isUnread = true;
          return Done.DONE;
        });
  }

  private CompletableFuture<Done> findMark() {
    if (manifest == null || copiesOf(manifest) == 0) {
      return completedFuture(Done.DONE);
    }
    return read(manifest)
        .thenApply(bytes -> {
          mark = FlushMark.of(FlushMark.sectionIn(bytes));
          return Done.DONE;
        });
  }

  /** A manifest is stored after its objects, and lists only rows that were acknowledged. */
  private CompletableFuture<Done> findManifestBefore(ObjectName bound) {
    ObjectName next = holders.lowerKey(bound);
    if (next == null || BY_AGE.compare(next, manifest) <= 0) {
      return completedFuture(Done.DONE);
    }
    return read(next)
        .handle((bytes, failure) -> {
          isUnread |= failure != null;
          if (failure != null || !FrameChecksum.isOneFrame(bytes)) {
            return findManifestBefore(next);
          }
          manifest = next;
          mark = FlushMark.of(FlushMark.sectionIn(bytes));
          return completedFuture(Done.DONE);
        })
        .thenCompose(found -> found);
  }

  private CompletableFuture<byte[]> read(ObjectName name) {
    return reads.read(
        holders.getOrDefault(name, List.of()), new GetObject(regionId, name, 0, -1), TIMEOUT);
  }
}
