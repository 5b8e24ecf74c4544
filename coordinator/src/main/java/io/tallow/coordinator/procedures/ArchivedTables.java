package io.tallow.coordinator.procedures;

import io.tallow.coordinator.procedures.BackupIndex.Part;
import io.tallow.coordinator.procedures.BackupIndex.TableCopy;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Span;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.Archived;
import io.tallow.wire.Codec;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Describes a checkpoint of an archive as a backup of the whole cluster, for {@link Restore}. */
public final class ArchivedTables {
  /** Where the archive holds what the checkpoint names. It throws if something is not there. */
  public interface Places {
    Archived.Place listing(long regionId, ObjectName manifest);

    /** One past the last entry that the log had acknowledged at the checkpoint, or a later one. */
    long logEnd(long lease);

    List<Archived.LogPiece> pieces(long lease, long first, long end);
  }

  private final Checkpoint checkpoint;
  private final String clusterId;
  private final String history;
  private final Places places;
  private final RefusedTries refused;
  private final List<BackupIndex.Member> members = new ArrayList<>();
  private final List<TableCopy> withoutParts = new ArrayList<>();

  public ArchivedTables(
      Checkpoint checkpoint,
      String clusterId,
      String history,
      Places places,
      RefusedTries refused) {
    this.refused = refused;
    this.checkpoint = checkpoint;
    this.clusterId = clusterId;
    this.history = history;
    this.places = places;
    checkpoint
        .schemas()
        .forEach((database, tables) -> {
          tables.forEach(
              table -> withoutParts.add(new TableCopy(table, List.of(), members.size())));
          members.add(new BackupIndex.Member(database, tables.size()));
        });
  }

  public byte[] header() {
    return Codec.encode(
        new BackupIndex.Header(
            0,
            null,
            history,
            withoutParts.size(),
            clusterId,
            TimeUnit.NANOSECONDS.toMillis(checkpoint.wallNanos()),
            members,
            checkpoint.tokens(),
            checkpoint.alerts(),
            checkpoint.keys(refused),
            checkpoint.handOver(),
            checkpoint.recordsCancellations()));
  }

  public byte[] tables(int first, int end) {
    return Codec.encode(
        withoutParts.subList(first, end).stream()
            .map(each -> new TableCopy(each.schema(), partsOf(each.schema()), each.member()))
            .toArray(TableCopy[]::new));
  }

  private List<Part> partsOf(TableSchema table) {
    List<Region> regions = checkpoint.regionsOf(table.id());
    if (regions.stream().anyMatch(Checkpoint::isInDoubt)) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "table \"%s\" had yet to recover from an accepted loss at that moment; choose another with --at"
              .formatted(table.name()));
    }
    return regions.stream().map(this::partOf).toList();
  }

  private Part partOf(Region region) {
    List<LogSpan> logs = new ArrayList<>();
    List<List<Archived.LogPiece>> pieces = new ArrayList<>();
    for (Span span : checkpoint.spansOf(region)) {
      long end = span.endEntry() == Segment.OPEN ? places.logEnd(span.lease()) : span.endEntry();
      if (span.firstEntry() < end) {
        logs.add(
            new LogSpan(span.epoch(), span.firstEntry(), end, List.of(), span.ancestor(), false));
        pieces.add(places.pieces(span.lease(), span.firstEntry(), end));
      }
    }
    ObjectName manifest = region.contents().manifest();
    var archived =
        new Archived.Region(
            checkpoint.of(region, logs),
            manifest == null ? null : places.listing(region.id(), manifest),
            pieces);
    return new Part(
        region.id(), region.range(), new RegionRequest.Exported(null, List.of()), 0, archived);
  }
}
