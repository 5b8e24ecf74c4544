package io.tallow.coordinator.archive;

import io.tallow.coordinator.state.Region;
import io.tallow.model.ObjectName;
import io.tallow.model.version.Since;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived.LogPiece;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.Archived.Stored;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which manifests and which parts of the logs a history holds, and where. */
final class Holdings {
  /** Each region's manifests and each log's pieces are in order. */
  @Since(6)
  record Image(List<Stored> manifests, List<LogPiece> pieces, List<LogEnd> ends) {}

  /** {@code entry} is one past the last that is archived, or that no checkpoint needs. */
  @Since(6)
  record LogEnd(long lease, long entry) {}

  private record Key(long regionId, ObjectName manifest) {}

  private final Map<Key, Place> listings = new HashMap<>();
  private final Map<Long, Place> latest = new HashMap<>();
  private final Map<Long, List<LogPiece>> pieces = new TreeMap<>();
  private final Map<Long, Long> ends = new TreeMap<>();
  private final List<Stored> newManifests = new ArrayList<>();
  private final List<LogPiece> newPieces = new ArrayList<>();

  void load(Image image) {
    image.manifests.forEach(this::put);
    image.pieces.forEach(this::put);
    image.ends.forEach(end -> ends.put(end.lease, end.entry));
  }

  /** No checkpoint can use a partial listing, but the next copy of its region can. */
  void add(ArchiveRequest.Copies copies) {
    copies.whole().forEach(this::put);
    newManifests.addAll(copies.whole());
    copies.partial().forEach(each -> latest.put(each.regionId(), each.listing()));
  }

  void add(LogPiece piece) {
    put(piece);
    newPieces.add(piece);
  }

  private void put(Stored manifest) {
    listings.put(new Key(manifest.regionId(), manifest.manifest()), manifest.listing());
    latest.put(manifest.regionId(), manifest.listing());
  }

  private void put(LogPiece piece) {
    pieces.computeIfAbsent(piece.lease(), _ -> new ArrayList<>()).add(piece);
    ends.put(piece.lease(), piece.endEntry());
  }

  /** Leaves out a log's entries before this one, since only checkpoints in a gap need them. */
  void skipTo(long lease, long entry) {
    ends.merge(lease, entry, Math::max);
  }

  /** Another history's logs may have gone on differently. Its objects are the same. */
  void forgetLogs() {
    pieces.clear();
    ends.clear();
  }

  /** Has them copied anew, since some of their files are lost. */
  void forgetRegions(Set<Long> regionIds) {
    listings.keySet().removeIf(key -> regionIds.contains(key.regionId));
    latest.keySet().removeAll(regionIds);
  }

  /** The same for a log. Only a round after a gap can do without its earlier entries. */
  void forgetLog(long lease) {
    pieces.remove(lease);
    ends.remove(lease);
  }

  @Nullable Place listing(long regionId, ObjectName manifest) {
    return listings.get(new Key(regionId, manifest));
  }

  @Nullable Place latestListing(long regionId) {
    return latest.get(regionId);
  }

  OptionalLong end(long lease) {
    Long end = ends.get(lease);
    return end == null ? OptionalLong.empty() : OptionalLong.of(end);
  }

  List<LogPiece> pieces(long lease, long first, long end) {
    return pieces.getOrDefault(lease, List.of()).stream()
        .filter(piece -> piece.firstEntry() < end && first < piece.endEntry())
        .toList();
  }

  /** What has been added since they were loaded. */
  Image news() {
    return new Image(
        List.copyOf(newManifests),
        List.copyOf(newPieces),
        ends.entrySet().stream().map(end -> new LogEnd(end.getKey(), end.getValue())).toList());
  }

  /** All that a checkpoint needs, and all that the rounds after it may build on. */
  Image neededBy(Capture checkpoint) {
    List<Stored> manifests = new ArrayList<>();
    for (Region region : checkpoint.regions()) {
      ObjectName manifest = region.contents().manifest();
      Place listing = manifest == null ? null : listing(region.id(), manifest);
      if (manifest != null && listing != null) {
        manifests.add(new Stored(region.id(), manifest, listing));
      }
    }
    List<LogPiece> kept = new ArrayList<>();
    List<LogEnd> keptEnds = new ArrayList<>();
    checkpoint
        .retainedFrom()
        .forEach((lease, first) -> {
          kept.addAll(pieces(lease, first, Segment.OPEN));
          keptEnds.add(new LogEnd(lease, end(lease).orElseThrow()));
        });
    return new Image(manifests, kept, keptEnds);
  }
}
