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
 * <p>The next page may show later ones. But a row that moves between two pages could be in neither,
 * so the attempt then fails.
 */
final class ReadPoints {
  private static final class OfTable {
    long snapshot;
    CorrectionCut cut = CorrectionCut.NONE;
    boolean wasRead;
  }

  private final Map<Long, OfTable> byTable = new HashMap<>();

  private OfTable of(TableSchema table) {
    return byTable.computeIfAbsent(table.id(), _ -> new OfTable());
  }

  /** Keeps what earlier attempts have heard, so that no move fails more than one of them. */
  void beginAttempt() {
    for (OfTable known : byTable.values()) {
      known.wasRead = false;
      known.cut = new CorrectionCut(known.cut.latest(), known.cut.latest());
    }
  }

  /** Takes 0 for the present rows. */
  void readSnapshot(TableSchema table, long id) {
    of(table).snapshot = id;
  }

  ReadPoint forScanOf(TableSchema table, int regions) {
    OfTable known = of(table);
    return new ReadPoint(known.snapshot, regions > 1 || known.wasRead ? known.cut : null);
  }

  void noteRead(TableSchema table) {
    of(table).wasRead = true;
  }

  void advance(TableSchema table, CorrectionCut later) {
    OfTable known = of(table);
    long latest = Math.max(known.cut.latest(), later.latest());
    known.cut = new CorrectionCut(latest, known.wasRead ? known.cut.latestMove() : latest);
    if (later.isBeyond(known.cut)) {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE, "rows got other keys while the statement read them");
    }
  }
}
