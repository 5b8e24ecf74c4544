package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.procedures.ArchivedTables;
import io.tallow.coordinator.procedures.Checkpoint;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ClusterTime;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Archived;
import io.tallow.wire.Archived.Point;
import io.tallow.wire.Codec;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Rebuilds the catalog of a checkpoint from an archive, and keeps the latest for its restore. */
final class ArchiveReader {
  /** A catalog may take gigabytes. */
  private static final int MOST_KEPT = 2;

  private static final Duration KEPT_FOR = Duration.ofMinutes(1);

  private record Key(String folder, Point point) {}

  private record Kept(CompletableFuture<ArchivedTables> tables, Loop.Timer expiry) {}

  private final Loop loop;
  private final SequencedMap<Key, Kept> kept = new LinkedHashMap<>();

  ArchiveReader(Loop loop) {
    this.loop = loop;
  }

  CompletableFuture<ArchivedTables> read(String folder, Point point) {
    var key = new Key(folder, point);
    Kept known = kept.remove(key);
    if (known != null) {
      known.expiry.cancel();
    }
    CompletableFuture<ArchivedTables> tables =
        known == null || known.tables.isCompletedExceptionally()
            ? load(new History(new ArchiveFolder(loop, folder), point.history()), point)
            : known.tables;
    kept.put(key, new Kept(tables, loop.schedule(KEPT_FOR, () -> kept.remove(key))));
    if (kept.size() > MOST_KEPT) {
      kept.pollFirstEntry().getValue().expiry.cancel();
    }
    return tables.copy();
  }

  private CompletableFuture<ArchivedTables> load(History history, Point point) {
    return history
        .rounds(point.base(), point.round() + 1)
        .thenCompose(rounds ->
            history
                .files()
                .read(requireNonNull(rounds.getFirst().base()).catalog())
                .thenCombine(history.holdings(rounds), Map::entry)
                .thenCompose(read ->
                    loop.offload(() ->
                        new ArchivedTables(
                            replay(read.getKey(), rounds, point),
                            requireNonNull(rounds.getFirst().base()).clusterId(),
                            point.history(),
                            new InHistory(history.files(), read.getValue())))));
  }

  private static Checkpoint replay(byte[] catalog, List<Round> rounds, Point point) {
    var committed = new Committed(Committed.Snapshot.decode(catalog));
    committed.requireSpokenBy(VersionRange.OF_THIS_BUILD);
    long millis = rounds.getLast().millis();
    for (byte[] bytes :
        rounds.stream().skip(1).flatMap(round -> round.entries().stream()).toList()) {
      Entry entry = Codec.decode(bytes, Entry.class);
      if (point.cut().equals(entry.cut())) {
        millis = entry.wallMillis();
        break;
      }
      committed.apply(entry, _ -> {});
    }
    if (committed.cluster().index() + 1 != point.stamp()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "the archive's entries do not lead to " + point);
    }
    ClusterTime time = committed.time();
    return new Checkpoint(
        committed.cluster(),
        committed.ledger(),
        point.cut(),
        TimeUnit.MILLISECONDS.toNanos(millis),
        time == null ? ClusterTime.UNKNOWN.nanos() : time.nanos(),
        List.copyOf(committed.cluster().catalog().databases()));
  }

  private record InHistory(BackupFolder folder, Holdings holdings)
      implements ArchivedTables.Places {
    @Override
    public Archived.Place listing(long regionId, ObjectName manifest) {
      Archived.Place listing = holdings.listing(regionId, manifest);
      if (listing == null) {
        throw folder.unusable("it lacks " + manifest + " of region " + regionId);
      }
      return listing;
    }

    @Override
    public long logEnd(long lease) {
      return holdings
          .end(lease)
          .orElseThrow(() -> folder.unusable("it lacks the log of lease " + lease));
    }

    @Override
    public List<Archived.LogPiece> pieces(long lease, long first, long end) {
      return holdings.pieces(lease, first, end);
    }
  }
}
