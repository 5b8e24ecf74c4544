package io.tallow.gateway.query;

import io.tallow.gateway.routing.ReadPoint;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.CorrectionCut;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses the state of each table that one attempt at an UPDATE, a DELETE or an upsert reads (S20).
 *
 * <p>A scan names the latest correction that the attempt has heard of. That one has committed, so
 * every region can tell whether it has yet to settle it. A region that has settled a later one
 * refuses, and the scan begins again with that. So all its regions show the same corrections.
 *
 * <p>That suffices for one scan. An attempt with several reads a {@link TableSnapshot}. If it has
 * none, it fails when a region shows a correction that its first scan had not heard of.
 */
final class ReadPoints {
  private static final class OfTable {
    long snapshot;
    boolean hasSnapshot;
    CorrectionCut cut = CorrectionCut.NONE;
    boolean wasRead;
  }

  private final Map<Long, OfTable> byTable = new HashMap<>();
  private boolean expectsSeveralScans;
  private boolean hasNeededPages;

  private OfTable of(TableSchema table) {
    return byTable.computeIfAbsent(table.id(), _ -> new OfTable());
  }

  /** Keeps what earlier readings have heard, so that no correction fails more than one of them. */
  void beginReading(boolean hasSeveralScans) {
    expectsSeveralScans = hasSeveralScans;
    for (OfTable known : byTable.values()) {
      known.wasRead = false;
      known.hasSnapshot = false;
    }
  }

  void setRead(TableSchema table, long snapshot, boolean isRead) {
    OfTable known = of(table);
    known.hasSnapshot |= isRead;
    if (isRead || known.snapshot == snapshot) {
      known.snapshot = isRead ? snapshot : 0;
    }
  }

  private boolean mustStandStill(OfTable known) {
    return expectsSeveralScans && !known.hasSnapshot;
  }

  ReadPoint forScanOf(TableSchema table, int regions, boolean isLaterPage) {
    if (isLaterPage && !expectsSeveralScans && !hasNeededPages) {
      hasNeededPages = true;
      throw new TallowException(ErrorCode.SERIALIZATION_FAILURE, "the statement needs a snapshot");
    }
    OfTable known = of(table);
    if (mustStandStill(known)) {
      return new ReadPoint(0, known.cut);
    }
    return known.snapshot != 0 || regions == 1
        ? new ReadPoint(known.snapshot, null)
        : new ReadPoint(0, new CorrectionCut(known.cut.latest(), Long.MAX_VALUE));
  }

  boolean hasNeededPages() {
    return hasNeededPages;
  }

  void noteRead(TableSchema table) {
    of(table).wasRead = true;
  }

  void advance(TableSchema table, CorrectionCut later) {
    OfTable known = of(table);
    known.cut =
        new CorrectionCut(
            Math.max(known.cut.latest(), later.latest()),
            Math.max(known.cut.latestOfAll(), later.latestOfAll()));
    if (known.wasRead && mustStandStill(known)) {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE, "rows were corrected while the statement read them");
    }
  }
}
