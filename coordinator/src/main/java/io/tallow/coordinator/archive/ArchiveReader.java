package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.procedures.ArchivedTables;
import io.tallow.coordinator.procedures.Checkpoint;
import io.tallow.coordinator.procedures.RefusedTries;
import io.tallow.coordinator.procedures.Restore;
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
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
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
    var replay = new Replay(history, point);
    return history
        .visit(point.base(), point.round() + 1, round -> replay.take(round).thenApply(_ -> true))
        .thenCompose(_ -> loop.offload(replay::tables));
  }

  /** Applies a chain's entries to its first catalog, one round at a time. */
  private final class Replay {
    private final History history;
    private final Point point;
    private final Holdings holdings = new Holdings();
    private final RefusedTries refused = new RefusedTries();
    private Committed committed = new Committed();
    private String clusterId = "";
    private long millis;

    Replay(History history, Point point) {
      this.history = history;
      this.point = point;
    }

    CompletableFuture<?> take(Round round) {
      millis = round.millis();
      boolean isFirst = round.number() == point.base();
      CompletableFuture<?> applied =
          isFirst
              ? begin(requireNonNull(round.base()))
              : loop.offload(() -> apply(round.entries()));
      return applied.thenCompose(_ -> history.load(round, isFirst, holdings));
    }

    private CompletableFuture<?> begin(Round.Base base) {
      clusterId = base.clusterId();
      return history
          .files()
          .read(base.catalog())
          .thenCompose(bytes -> loop.offload(() -> new Committed(Committed.Snapshot.decode(bytes))))
          .thenAccept(first -> {
            first.requireSpokenBy(VersionRange.OF_THIS_BUILD);
            committed = first;
          });
    }

    private Done apply(List<byte[]> entries) {
      for (byte[] bytes : entries) {
        Entry entry = Codec.decode(bytes, Entry.class);
        if (point.cut().equals(entry.cut())) {
          millis = entry.wallMillis();
          break;
        }
        refused.note(committed.cluster(), committed.ledger(), entry.changes());
        committed.apply(entry, _ -> {});
      }
      return Done.DONE;
    }

    ArchivedTables tables() {
      if (committed.cluster().index() + 1 != point.stamp()) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE, "the archive's entries do not lead to " + point);
      }
      ClusterTime time = committed.time();
      var checkpoint =
          new Checkpoint(
              committed.cluster(),
              committed.ledger(),
              point.cut(),
              TimeUnit.MILLISECONDS.toNanos(millis),
              time == null ? ClusterTime.UNKNOWN.nanos() : time.nanos(),
              Restore.wholeDatabases(
                  committed.cluster().catalog(), committed.ledger().unfinished()));
      return new ArchivedTables(
          checkpoint,
          clusterId,
          point.history(),
          new InHistory(history.files(), holdings),
          refused);
    }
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
