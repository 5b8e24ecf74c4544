package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops an import at a line of other column names. If that line were passed over, as a comment or a
 * bad row, the values below it would be stored under the first header's names.
 */
final class SecondHeader {
  private final CsvHeader header;
  private final CsvOptions options;
  private final Set<String> missing;
  private @Nullable Line onlyWords;

  SecondHeader(CsvHeader header, CsvOptions options, Set<String> missing) {
    this.header = header;
    this.options = options;
    this.missing = missing;
  }

  /** Takes a line that is no row. It is a header if it has the name of the time among others. */
  void passOver(Line line) throws TransferException {
    if (line.number() <= header.line().number()
        || line.filledCells() < 2
        || header.units().stream().anyMatch(units -> units.cells().equals(line.cells()))) {
      return;
    }
    List<String> first = namesIn(header.line());
    List<String> names = namesIn(line);
    if (names.equals(first)) {
      return;
    }
    List<String> words = names.stream().filter(name -> !name.isEmpty()).toList();
    for (int position : header.time().positions()) {
      if (words.stream().anyMatch(first.get(position)::equalsIgnoreCase)) {
        throw refusal(line);
      }
    }
    if (!line.cell(0).startsWith("#")
        && Set.copyOf(words).size() == words.size()
        && words.stream().noneMatch(word -> missing.contains(word) || isValue(word))) {
      onlyWords = line;
    }
  }

  /** Takes a row. A line of words above it is a header if the row has a number under a word. */
  void checkRow(Line row) throws TransferException {
    Line above = onlyWords;
    onlyWords = null;
    for (int at = 0; above != null && at < row.cells().size(); at++) {
      if (!header.time().contains(at)
          && NumberStyle.isNumber(row.cell(at))
          && !above.cell(at).isEmpty()) {
        throw refusal(above);
      }
    }
  }

  /** The mark of a comment is left out, with or without a space after it. */
  private List<String> namesIn(Line line) {
    return CsvHeader.names(line.cells(), options).stream()
        .map(name -> name.replaceFirst("^#+\\s*", ""))
        .toList();
  }

  /** A number, or a time even if it is mistyped. */
  private static boolean isValue(String cell) {
    return NumberStyle.isNumber(cell) || cell.matches("\\d+[-/.:]\\d.*");
  }

  private TransferException refusal(Line line) {
    return new TransferException(
        ("line %d looks like the names of other columns than those in line %d (%s); put each table"
                + " in a file of its own, or remove the line if it is no header")
            .formatted(
                line.number(), header.line().number(), quote(String.join(",", line.cells()))));
  }
}
