package io.tallow.gateway.alerts;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Alert;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of one run, as the details of alarms by their keys. */
final class Findings implements AlertSql.Reader {
  static final int MOST_ALARMS = 10_000;

  /** What a map takes for an entry of two texts, counted in characters. */
  static final int SIZE_OF_AN_ENTRY = 64;

  private final Alert.Rule rule;
  private final Map<String, String> rows = new LinkedHashMap<>();
  private @Nullable Columns columns;
  private long kept;

  /** Why a row has no alarm. The run fails for that, once it has read the others. */
  private @Nullable TallowException hidden;

  Findings(Alert.Rule rule) {
    this.rule = rule;
  }

  Map<String, String> rows() {
    return rows;
  }

  @Override
  public void begin(List<ResultColumn> result) {
    columns = new Columns(rule, result);
  }

  @Override
  public long read(Page page, int row) {
    Columns own = requireNonNull(columns);
    String key = own.key(page, row);
    if (key.length() > Columns.LONGEST_KEY) {
      hidden = pastLimit("a row's key is longer than " + Columns.LONGEST_KEY + " characters");
    } else if (!rows.containsKey(key)) {
      if (rows.size() == MOST_ALARMS) {
        throw pastLimit("the result has more than " + MOST_ALARMS + " keys; group its rows");
      }
      String details = own.details(page, row);
      rows.put(key, details);
      kept += SIZE_OF_AN_ENTRY + key.length() + details.length();
    } else if (!rule.isKeyGiven() && hidden == null) {
      hidden =
          new TallowException(
              ErrorCode.CARDINALITY_VIOLATION,
              "several rows have the key "
                  + key
                  + "; say with KEY which columns tell alarms apart");
    }
    return own.takeWork();
  }

  @Override
  public long kept() {
    return kept;
  }

  @Override
  public void end() {
    if (hidden != null) {
      throw hidden;
    }
  }

  private static TallowException pastLimit(String message) {
    return new TallowException(ErrorCode.LIMIT_EXCEEDED, message);
  }
}
