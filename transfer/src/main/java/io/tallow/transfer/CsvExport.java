package io.tallow.transfer;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.tallow.gateway.results.Formulas;
import io.tallow.model.expression.ValueType;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spells names and rows as CSV that imports to the same values. */
final class CsvExport {
  private static final QuoteStrategy QUOTE_BREAKS =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int position, String value) {
          return Formulas.hasBreak(value);
        }
      };

  private CsvExport() {}

  static String header(List<String> names) throws IOException {
    return text(List.of(names.stream().map(TextCell::guardName).toList()));
  }

  /** Takes a value as a JSON result spells it. */
  static String cell(@Nullable String value, ValueType type) {
    if (value == null) {
      return "";
    }
    if (type == ValueType.TEXT || type.isArray()) {
      return TextCell.guard(value);
    }
    if (type == ValueType.DOUBLE && NumberStyle.isWhole(value)) {
      return value + ".0";
    }
    return value.equals("NaN") ? NumberStyle.NOT_A_NUMBER : value;
  }

  static String rows(List<Row> rows, TableShape shape) throws IOException {
    List<ValueType> types = shape.columns().stream().map(TableColumn::type).toList();
    // Rows of one moment come together.
    var times = new HashMap<Instant, String>();
    var records = new ArrayList<List<String>>(rows.size());
    for (Row row : rows) {
      var cells = new ArrayList<String>(1 + types.size());
      for (String value : row.values()) {
        cells.add(cell(value, types.get(cells.size())));
      }
      if (shape.time() != null) {
        cells.addFirst(times.computeIfAbsent(row.time(), Instant::toString));
      }
      records.add(cells);
    }
    return text(records);
  }

  static String text(List<List<String>> records) throws IOException {
    var text = new StringWriter();
    try (CsvWriter csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(QUOTE_BREAKS)
            .build(text)) {
      for (List<String> cells : records) {
        if (cells.getFirst().isEmpty() && cells.stream().allMatch(String::isEmpty)) {
          // Without the quotes, readers would pass over a row of NULLs.
          csv.flush();
          text.write("\"\"");
        }
        csv.writeRecord(cells);
      }
    }
    return text.toString();
  }
}
