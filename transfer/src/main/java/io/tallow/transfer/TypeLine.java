package io.tallow.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A line above the column names that gives each column's role or type. */
final class TypeLine {
  private static final String MARK = "#tallow:";

  private TypeLine() {}

  static String of(TableShape shape) {
    var cells = new ArrayList<String>();
    if (shape.time() != null) {
      cells.add("time");
    }
    shape.tags().forEach(tag -> cells.add(tag.equals(shape.firstTag()) ? "first-tag" : "tag"));
    for (TableShape.Field field : shape.fields()) {
      if (field.type() != ValueType.TIMESTAMP) {
        cells.add(field.type().name().toLowerCase(Locale.ROOT));
      } else {
        cells.add(shape.timeOfView().equals(Optional.of(field)) ? "time" : "text");
      }
    }
    return MARK + String.join(",", cells) + "\n";
  }

  /** If the file starts with such a line, it settles whatever the user's options leave open. */
  static void apply(SourceFile source, CsvOptions options) throws IOException {
    try (var text = new BufferedReader(source.open())) {
      char[] start = new char[MARK.length()];
      if (text.read(start) < 0 || !MARK.equals(new String(start))) {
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
    List<String> names = CsvHeader.names(lines.getLast(), options);
    var tags = new ArrayList<String>();
    for (int position = 0; position < lines.getFirst().size(); position++) {
      String name = names.get(position);
      String kind = lines.getFirst().get(position).replace(MARK, "");
      switch (kind) {
        case "time" -> {
          options.time = name;
          options.newTimeName = name;
        }
        case "first-tag", "tag" -> {
          tags.add(name);
          options.firstTag =
              kind.equals("tag") || !options.tags.isEmpty() ? options.firstTag : name;
        }
        case "double", "bigint", "unsigned", "boolean", "text" ->
            options.types.putIfAbsent(name, ValueType.valueOf(kind.toUpperCase(Locale.ROOT)));
        default ->
            throw new TransferException(
                "line 1: " + TransferException.quote(kind) + " is not a type");
      }
    }
    options.noTime |= options.time == null;
    options.tags = options.tags.isEmpty() ? tags : options.tags;
  }
}
