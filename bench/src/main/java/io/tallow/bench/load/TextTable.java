package io.tallow.bench.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A report's table, aligned and at the same time valid Markdown. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(Object... headings) {
    add(headings);
  }

  public void add(Object... cells) {
    rows.add(Arrays.stream(cells).map(TextTable::format).toList());
  }

  /** Shows a measured number with three or more significant digits. */
  public static String format(Object cell) {
    return switch (cell) {
      case Double real when real.isNaN() -> "-";
      case Double real -> {
        int decimals = real >= 100 ? 0 : real >= 10 ? 1 : real >= 1 ? 2 : 3;
        yield String.format(Locale.ROOT, "%,." + decimals + "f", real);
      }
      case Number whole -> String.format(Locale.ROOT, "%,d", whole.longValue());
      default -> cell.toString();
    };
  }

  @Override
  public String toString() {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    var lines = new ArrayList<>(rows);
    lines.add(1, Arrays.stream(widths).mapToObj("-"::repeat).toList());
    var text = new StringBuilder();
    for (List<String> line : lines) {
      for (int column = 0; column < widths.length; column++) {
        String padding = " ".repeat(widths[column] - line.get(column).length());
        text.append("| ");
        text.append(column == 0 ? line.get(column) + padding : padding + line.get(column));
        text.append(' ');
      }
      text.append("|\n");
    }
    return text.toString();
  }
}
