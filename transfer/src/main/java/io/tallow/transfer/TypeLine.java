package io.tallow.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A line above the column names that gives each column's role or type. */
final class TypeLine {
  private static final String MARK = "#tallow:";

  private TypeLine() {}

  static String of(StoredTable table) throws IOException {
    var cells = new ArrayList<>(ColumnKinds.of(table));
    cells.set(0, MARK + cells.getFirst());
    return CsvExport.text(List.of(cells));
  }

  /** If the file starts with such a line, it settles whatever the user's options leave open. */
  static void apply(SourceFile source, Optional<TableShape> existing, CsvOptions options)
      throws IOException {
    try (var text = new BufferedReader(source.open())) {
      // The first cell has quotes if its type has a comma.
      char[] start = new char[MARK.length() + 1];
      if (text.read(start) < 0 || !new String(start).startsWith(MARK, start[0] == '"' ? 1 : 0)) {
        return;
      }
    }
    var lines = new ArrayList<List<String>>();
    new CsvFile(source, ',', true).read(line -> lines.add(line.cells()) && lines.size() < 2);
    if (lines.size() < 2 || lines.getFirst().size() != lines.getLast().size()) {
      throw new TransferException("line 1: the types do not match the names in line 2");
    }
    options.header = 2;
    options.separator = ',';
    options.hasTypeLine = true;
    List<String> kinds = lines.getFirst().stream().map(cell -> cell.replace(MARK, "")).toList();
    ColumnKinds.apply(kinds, CsvHeader.names(lines.getLast(), options), existing, options);
  }
}
