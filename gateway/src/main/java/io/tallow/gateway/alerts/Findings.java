package io.tallow.gateway.alerts;

import io.tallow.model.Alert;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueText;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of one run, as the details of alarms by their keys. */
final class Findings implements AlertSql.Reader {
  private static final int MOST_ALARMS = 10_000;
  static final int LONGEST_KEY = 1024;
  private static final int LONGEST_DETAIL = 1024;
  private static final int CHARACTERS_OF_A_VALUE = 16;

  private final Alert.Rule rule;
  private final ZoneId zone;
  private final Map<String, String> rows = new LinkedHashMap<>();
  private long values;

  /** Why a row has no alarm. The run fails for that, once it has read the others. */
  private @Nullable TallowException hidden;

  Findings(Alert.Rule rule) {
    this.rule = rule;
    zone = ZoneId.of(rule.zone());
  }

  Map<String, String> rows() {
    return rows;
  }

  @Override
  public long read(List<ResultColumn> columns, Page page) {
    List<String> names = columns.stream().map(ResultColumn::name).toList();
    if (!names.containsAll(rule.key())) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "the result no longer has every column of KEY " + rule.key());
    }
    for (int row = 0; row < page.size(); row++) {
      Map<String, String> key = new HashMap<>();
      Map<String, String> details = new HashMap<>();
      for (int at = 0; at < names.size(); at++) {
        if (!page.column(at).isNull(row)) {
          String name = names.get(at);
          String value = ValueText.format(columns.get(at).type(), page.column(at), row, zone);
          if (rule.key().contains(name)) {
            key.put(name, value);
          } else {
            details.putIfAbsent(Labels.nameOf(name), shortened(value));
          }
        }
      }
      add(Labels.write(key), details);
    }
    if (page.last() && hidden != null) {
      throw hidden;
    }
    return values;
  }

  private void add(String key, Map<String, String> details) {
    if (key.length() > LONGEST_KEY) {
      hidden = pastLimit("a row's key is longer than " + LONGEST_KEY + " characters");
    } else if (!rows.containsKey(key)) {
      if (rows.size() == MOST_ALARMS) {
        throw pastLimit("the result has more than " + MOST_ALARMS + " keys; group its rows");
      }
      String text = Labels.write(details);
      rows.put(key, text);
      values += valuesOf(key, text);
    } else if (!rule.isKeyGiven() && hidden == null) {
      hidden =
          new TallowException(
              ErrorCode.CARDINALITY_VIOLATION,
              "several rows have the key "
                  + key
                  + "; say with KEY which columns tell alarms apart");
    }
  }

  /** An alarm's share of its statement's memory. */
  static long valuesOf(String key, String details) {
    return 4L + (key.length() + details.length()) / CHARACTERS_OF_A_VALUE;
  }

  static String shortened(String text) {
    return text.length() <= LONGEST_DETAIL
        ? text
        : text.substring(0, text.offsetByCodePoints(LONGEST_DETAIL - 1, 1)) + "...";
  }

  private static TallowException pastLimit(String message) {
    return new TallowException(ErrorCode.LIMIT_EXCEEDED, message);
  }
}
