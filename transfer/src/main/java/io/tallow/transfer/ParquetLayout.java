package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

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
            existing.map(TableShape::tagNames).orElse(List.of()),
            options);
    var declared = new TypeName[names.size()];
    for (var type : options.types.entrySet()) {
      declared[CsvHeader.position(headings, type.getKey(), "--types")] = type.getValue();
    }
    var positions = new LinkedHashSet<>(tags);
    IntStream.range(0, names.size()).filter(at -> at != time).forEach(positions::add);
    var sources = new ArrayList<ParquetRows.Source>();
    for (int at : positions) {
      String name = names.get(at);
      ParquetColumn own = file.columns().get(at);
      TypeName chosen = declared[at];
      boolean isTag = tags.contains(at);
      Optional<TableColumn> stored = existing.flatMap(shape -> shape.column(name));
      boolean needsNulls = stored.isPresent() && !existing.orElseThrow().nullOnlyErases(name);
      if (needsNulls || isTag || chosen != null || !own.isUntyped()) {
        TableColumn fresh =
            TableColumn.of(
                name,
                chosen != null ? chosen : isTag ? TypeName.of(ValueType.TEXT) : own.newType());
        boolean mayRound = chosen != null && fresh.type() == ValueType.DOUBLE;
        sources.add(
            new ParquetRows.Source(at, stored.orElse(isTag ? fresh.asNewTag() : fresh), mayRound));
      }
    }
    List<TableColumn> all = sources.stream().map(ParquetRows.Source::column).toList();
    var shape =
        new TableShape(
            table,
            options.noTime ? null : timeName,
            all.subList(0, tags.size()),
            options.firstTag,
            all.subList(tags.size(), all.size()));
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
