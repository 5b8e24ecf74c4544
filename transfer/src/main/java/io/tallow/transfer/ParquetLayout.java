package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.TableShape.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides which columns of a Parquet file are the time, the tags and the fields. */
final class ParquetLayout {
  private ParquetLayout() {}

  static ParquetRows of(
      ParquetFile file, String table, Optional<TableShape> existing, CsvOptions options)
      throws TransferException {
    List<String> headings = file.columns().stream().map(ParquetColumn::name).toList();
    String timeName = existing.map(TableShape::time).orElse(options.newTimeName);
    int time = options.noTime ? -1 : timePosition(file, headings, timeName, options);
    var names = new ArrayList<>(headings);
    for (int at = 0; existing.isPresent() && at < names.size(); at++) {
      String column = existing.get().columnFor(headings.get(at)).orElse(headings.get(at));
      names.set(at, headings.contains(column) ? headings.get(at) : column);
    }
    if (Set.copyOf(names).size() < names.size()) {
      throw new TransferException("two columns have one name: " + CsvHeader.list(names));
    }
    List<Integer> tags =
        TagChoice.positions(
            headings,
            names,
            List.of(time),
            existing.map(TableShape::tags).orElse(List.of()),
            options);
    var declared = new ValueType[names.size()];
    for (var type : options.types.entrySet()) {
      declared[CsvHeader.position(headings, type.getKey(), "--types")] = type.getValue();
    }
    var sources = new ArrayList<ParquetRows.Source>();
    tags.forEach(at -> sources.add(new ParquetRows.Source(at, ValueType.TEXT, false)));
    var fields = new ArrayList<Field>();
    for (int at = 0; at < names.size(); at++) {
      String name = names.get(at);
      if (at == time || tags.contains(at)) {
        continue;
      }
      ValueType own = declared[at] != null ? declared[at] : file.columns().get(at).type();
      ValueType type =
          existing
              .flatMap(shape -> shape.typeOf(name))
              .orElse(own == ValueType.TIMESTAMP ? ValueType.TEXT : own);
      fields.add(new Field(name, type));
      sources.add(new ParquetRows.Source(at, type, declared[at] != null));
    }
    List<String> tagNames = tags.stream().map(names::get).toList();
    var shape =
        new TableShape(table, options.noTime ? null : timeName, tagNames, options.firstTag, fields);
    return new ParquetRows(file, shape, time, sources, options);
  }

  private static int timePosition(
      ParquetFile file, List<String> headings, String usualName, CsvOptions options)
      throws TransferException {
    List<String> times =
        file.columns().stream()
            .filter(column -> column.type() == ValueType.TIMESTAMP && !options.names(column.name()))
            .map(ParquetColumn::name)
            .toList();
    String chosen = options.time;
    if (chosen == null) {
      chosen = headings.stream().filter(usualName::equalsIgnoreCase).findFirst().orElse(null);
    }
    if (chosen == null && times.size() != 1) {
      throw new TransferException(
          times.isEmpty()
              ? "no column holds timestamps or dates; for a table without a time, give --no-time and its key as --tags"
              : "several columns hold times; choose one with --time: " + CsvHeader.list(times));
    }
    int position =
        CsvHeader.position(headings, chosen == null ? times.getFirst() : chosen, "--time");
    if (file.columns().get(position).type() != ValueType.TIMESTAMP) {
      throw new TransferException(
          "column %s is no timestamp or date in the file; convert it, or choose another with --time"
              .formatted(quote(headings.get(position))));
    }
    return position;
  }
}
