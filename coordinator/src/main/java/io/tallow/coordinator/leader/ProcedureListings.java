package io.tallow.coordinator.leader;

import io.tallow.wire.Reports;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds a listing of procedures, whose texts come from clients and may be of any length. */
final class ProcedureListings {
  private static final int LONGEST_TEXT = 4096;
  private static final int MOST_FINISHED_CHARACTERS = 4 << 20;

  private ProcedureListings() {}

  /** Cuts long texts, and leaves the oldest finished procedures to the next page. */
  static Reports.Procedures bounded(Reports.Procedures all) {
    List<Reports.Procedure> rows = new ArrayList<>();
    long finishedCharacters = 0;
    for (Reports.Procedure whole : all.procedures()) {
      Reports.Procedure row = shortened(whole);
      if (row.finishedAtMillis() != 0) {
        finishedCharacters += row.target().length() + lengthOf(row.error());
      }
      if (finishedCharacters > MOST_FINISHED_CHARACTERS) {
        break;
      }
      rows.add(row);
    }
    return new Reports.Procedures(rows, all.locks(), all.holds(), all.nowMillis());
  }

  private static Reports.Procedure shortened(Reports.Procedure row) {
    String error = row.error();
    if (Math.max(row.target().length(), lengthOf(error)) <= LONGEST_TEXT) {
      return row;
    }
    return new Reports.Procedure(
        row.id(),
        row.type(),
        row.database(),
        cut(row.target()),
        row.state(),
        row.step(),
        row.waitingFor(),
        error == null ? null : cut(error),
        row.parent(),
        row.steps(),
        row.finishedAtMillis());
  }

  static String cut(String text) {
    return text.length() <= LONGEST_TEXT
        ? text
        : text.substring(0, text.offsetByCodePoints(LONGEST_TEXT - 1, 1)) + "...";
  }

  private static int lengthOf(@Nullable String text) {
    return text == null ? 0 : text.length();
  }
}
