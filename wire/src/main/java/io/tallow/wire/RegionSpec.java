package io.tallow.wire;

import io.tallow.model.ChangeScope;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableChange;
import io.tallow.model.TableChange.Kind;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A region's whole desired state on one node (S2).
 *
 * @param index the Raft index that this reflects; a node ignores a lower one than it has seen
 * @param manifest the committed manifest, or null before the first flush
 * @param replay what earlier owners logged after that manifest, oldest first. It and the manifest
 *     are read only while the region opens.
 * @param heir the node that the owner keeps ready to take the region over
 * @param pending what the marked change is confined to, if it only concerns fields or limits
 * @param undropWindowNanos how long rows are kept after a shorter TTL or a leap of the clock has
 *     hidden them
 */
public record RegionSpec(
    long regionId,
    long epoch,
    long index,
    Goal goal,
    KeyRange range,
    TableSchema schema,
    Mark mark,
    Placement placement,
    @Nullable ObjectName manifest,
    List<LogSpan> replay,
    @Nullable Address heir,
    @Since(value = 3, hint = true) @Nullable ChangeScope pending,
    @Since(value = 5, hint = true) long undropWindowNanos,
    @Since(5) @Nullable Succession succession) {
  /** The manifest of a region whose rows the disks could not prove after an accepted loss. */
  public static final ObjectName REFUSED = new ObjectName(0, 0);

  /**
   * Who is certain to get a region's rows once it is released. The region's manifest is final.
   *
   * @param flushedBefore the entry of the owner's log before which that manifest holds everything
   * @param successors one after a move, and one for each child after a split
   */
  @Since(5)
  public record Succession(long flushedBefore, List<Successor> successors) {}

  /** The route has no owner if the lease has ended. */
  @Since(5)
  public record Successor(long lease, Route route, Placement placement) {}

  public RegionSpec(
      long regionId,
      long epoch,
      long index,
      Goal goal,
      KeyRange range,
      TableSchema schema,
      Mark mark,
      Placement placement,
      @Nullable ObjectName manifest,
      List<LogSpan> replay,
      @Nullable Address heir) {
    this(
        regionId, epoch, index, goal, range, schema, mark, placement, manifest, replay, heir, null,
        0, null);
  }

  public boolean isRefused() {
    return REFUSED.equals(manifest);
  }

  public static TallowException refusalOf(String table) {
    return new TallowException(
        ErrorCode.CORRUPT,
        "after accept-loss, the disks could not prove the rows of table \"%s\"; TRUNCATE or DROP it, and restore its rows from a backup"
            .formatted(table));
  }

  public RegionSpec with(TableSchema table) {
    return with(table, index);
  }

  /** Whether the two differ in nothing but their index. */
  public boolean repeats(RegionSpec earlier) {
    return with(schema, earlier.index).equals(earlier);
  }

  private RegionSpec with(TableSchema table, long asOf) {
    return new RegionSpec(
        regionId,
        epoch,
        asOf,
        goal,
        range,
        table,
        mark,
        placement,
        manifest,
        replay,
        heir,
        pending,
        undropWindowNanos,
        succession);
  }

  /** The orders with which a successor opens. They keep the index, so the leader's replace them. */
  public RegionSpec forSuccessor(Successor next, List<LogSpan> unflushed) {
    Route route = next.route();
    return new RegionSpec(
        route.regionId(),
        route.epoch(),
        index,
        Goal.SERVE,
        route.range(),
        schema,
        mark,
        next.placement(),
        manifest,
        route.regionId() == regionId
            ? unflushed
            : unflushed.stream().map(span -> span.inheritedFrom(regionId)).toList(),
        null,
        pending,
        undropWindowNanos,
        null);
  }

  /** All that the marked change may do, or null without a mark. */
  public @Nullable TableChange pendingChange() {
    return switch (mark) {
      case NONE -> null;
      case ADDITIVE ->
          new TableChange(List.of(Kind.FIELDS_ADDED, Kind.TAGS_ADDED, Kind.VIEWS), pending);
      case LIMITS -> new TableChange(List.of(Kind.LIMITS), pending);
      case FULL, HELD -> new TableChange(List.of(Kind.values()), pending);
    };
  }

  /**
   * What a block's own write gives as its version, to pass the hold on that version and no other.
   */
  public static long passFor(long heldVersion) {
    return -heldVersion;
  }

  /** What the node should do with the region. */
  public enum Goal {
    SERVE,
    /** Refuse new requests, drain, and report the last log position (S8). Never undone. */
    RELEASE
  }

  /** The pending schema change, which decides who must first ask the coordinator (S6). */
  public enum Mark {
    NONE,
    /** The change only adds columns: queries ask, writes do not. */
    ADDITIVE,
    FULL,
    /** Only the database's limits change: writes ask unless they are spared, and queries do not. */
    @Since(4)
    LIMITS,
    /** A block has committed, and no request is served until its rows are stored (S19). */
    @Since(5)
    HELD
  }
}
