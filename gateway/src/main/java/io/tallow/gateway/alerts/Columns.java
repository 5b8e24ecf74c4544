package io.tallow.gateway.alerts;

import io.tallow.model.Alert;
import io.tallow.model.ErrorCode;
import io.tallow.model.Excerpts;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueText;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Turns a row of an alert's result into an alarm's key and details. */
final class Columns {
  static final int LONGEST_KEY = 1024;
  private static final int LONGEST_DETAIL = 1024;

  /** The work for a value of a few characters, counted in characters. */
  private static final int LEAST_WORK = 32;

  private final List<ResultColumn> columns;
  private final ZoneId zone;

  /** The columns' positions, by their names at Alertmanager. */
  private final Map<String, Integer> labels = new LinkedHashMap<>();

  private final Map<String, Integer> annotations = new LinkedHashMap<>();
  private long work;

  Columns(Alert.Rule rule, List<ResultColumn> columns) {
    this.columns = columns;
    zone = ZoneId.of(rule.zone());
    List<String> names = columns.stream().map(ResultColumn::name).toList();
    if (!names.containsAll(rule.key())) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "the result no longer has every column of KEY " + rule.key());
    }
    rule.key().forEach(name -> labels.put(name, names.indexOf(name)));
    List<Integer> others =
        IntStream.range(0, names.size()).filter(at -> !labels.containsValue(at)).boxed().toList();
    List<String> valid = Labels.namesOf(others.stream().map(names::get).toList());
    for (int at = 0; at < others.size(); at++) {
      annotations.put(valid.get(at), others.get(at));
    }
  }

  /** A key that is too long is cut, but stays too long. */
  String key(Page page, int row) {
    return write(labels, page, row, value -> Excerpts.of(value, LONGEST_KEY));
  }

  String details(Page page, int row) {
    return write(annotations, page, row, Columns::shortened);
  }

  /** About how many characters it has handled since the last call. */
  long takeWork() {
    long done = work;
    work = 0;
    return done;
  }

  private String write(
      Map<String, Integer> positions, Page page, int row, UnaryOperator<String> limit) {
    Map<String, String> texts = new HashMap<>();
    positions.forEach((name, at) -> {
      if (!page.column(at).isNull(row)) {
        String value = ValueText.format(columns.get(at).type(), page.column(at), row, zone);
        work += LEAST_WORK + name.length() + value.length();
        texts.put(name, limit.apply(value));
      }
    });
    return Labels.write(texts);
  }

  static String shortened(String text) {
    return Excerpts.of(text, LONGEST_DETAIL);
  }
}
