package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;

import io.tallow.cli.transfer.CsvFile.Line;
import io.tallow.cli.transfer.CsvRows.Source;
import io.tallow.cli.transfer.TableShape.Field;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The first pass over a file, which learns how to read it. It guesses nothing that is open. */
final class CsvSurvey {
  private static final int SKIPS_SHOWN = 10;

  private final CsvHeader header;
  private final CsvOptions options;
  private final Progress progress;
  private final Set<String> missing = new HashSet<>(CsvOptions.USUAL_MISSING);
  private final TimeSurvey times;
  private final List<ColumnSurvey> columns;
  private final BitSet skipped = new BitSet();
  private long rows;

  CsvSurvey(CsvHeader header, CsvOptions options, Progress progress) {
    this.header = header;
    this.options = options;
    this.progress = progress;
    missing.addAll(options.missing);
    times = new TimeSurvey(options.timeSpellings());
    columns =
        header.names().stream()
            .map(name -> new ColumnSurvey(name, missing, options.decimal))
            .toList();
  }

  /** Returns the file's rows, as they fit the table if it exists. */
  CsvRows run(String table, Optional<TableShape> existing) throws IOException {
    List<Integer> tags = tagColumns(existing);
    header.file().readBatches(1, this::observeAll, seen -> progress.show("reading", seen, 0));
    if (!skipped.isEmpty()) {
      progress.note("left out %,d bad rows".formatted(skipped.cardinality()));
    }
    Map<Integer, ValueType> declared = new HashMap<>();
    for (var type : options.types.entrySet()) {
      declared.put(CsvHeader.position(header.names(), type.getKey(), "--types"), type.getValue());
    }
    Optional<NumberStyle> fileStyle = fileStyle();
    var fields = new ArrayList<Field>();
    var sources = new ArrayList<Source>();
    for (int position = 0; position < columns.size(); position++) {
      String name = header.names().get(position);
      ColumnSurvey column = columns.get(position);
      if (position == header.timeColumn() || tags.contains(position)) {
        continue;
      }
      if (name.isEmpty() || (column.isEmpty() && !declared.containsKey(position))) {
        if (!name.isEmpty() || !column.isEmpty()) {
          progress.note(
              "left out column %d, which has no %s"
                  .formatted(position + 1, name.isEmpty() ? "name" : "values: " + quote(name)));
        }
        continue;
      }
      ValueType known =
          existing.flatMap(shape -> shape.typeOf(name)).orElse(declared.get(position));
      ValueType type = known != null ? known : column.type(fileStyle);
      fields.add(new Field(name, type));
      sources.add(
          new Source(
              position, type == ValueType.TEXT ? NumberStyle.POINT : column.style(fileStyle)));
    }
    var shape =
        new TableShape(
            table,
            existing.map(TableShape::time).orElse("time"),
            tags.stream().map(header.names()::get).toList(),
            fields);
    return new CsvRows(
        header,
        shape,
        times.conclusion(),
        tags,
        sources,
        missing,
        Set.copyOf(options.missing),
        skipped,
        rows);
  }

  private List<Integer> tagColumns(Optional<TableShape> existing) throws TransferException {
    var positions = new LinkedHashSet<Integer>();
    for (String tag : options.tags) {
      positions.add(CsvHeader.position(header.names(), tag.strip(), "--tags"));
    }
    existing.stream()
        .flatMap(shape -> shape.tags().stream())
        .filter(header.names()::contains)
        .forEach(tag -> positions.add(header.names().indexOf(tag)));
    if (positions.contains(header.timeColumn())) {
      throw new TransferException("--tags: the time column cannot be a tag");
    }
    return List.copyOf(positions);
  }

  /** Returns the number of rows so far. */
  private long observeAll(List<Line> batch) throws TransferException {
    for (Line line : batch) {
      if (!header.isDecoration(line)) {
        observe(line);
      }
    }
    return rows;
  }

  private void observe(Line line) throws TransferException {
    String fault = faultOf(line);
    if (fault == null) {
      for (int position = 0; position < Math.min(columns.size(), line.cells().size()); position++) {
        if (position != header.timeColumn()) {
          columns.get(position).observe(line.cells().get(position), line.number());
        }
      }
      rows++;
    } else if (options.skipBadRows) {
      if (skipped.cardinality() < SKIPS_SHOWN) {
        progress.note("line " + line.number() + ": " + fault);
      }
      skipped.set(Math.toIntExact(line.number()));
    } else {
      throw new TransferException(
          "line %d: %s. --skip-bad-rows leaves such rows out".formatted(line.number(), fault));
    }
  }

  private @Nullable String faultOf(Line line) {
    List<String> cells = line.cells();
    int named = header.names().size();
    boolean fits =
        cells.size() == named
            || (cells.size() > named
                ? cells.subList(named, cells.size()).stream().allMatch(String::isBlank)
                : header.names().subList(cells.size(), named).stream().allMatch(String::isEmpty));
    if (!fits || cells.size() <= header.timeColumn()) {
      return "it has %d cells, and the header in line %d has %d"
          .formatted(cells.size(), header.line().number(), named);
    }
    String time = cells.get(header.timeColumn()).strip();
    try {
      return times.accepts(time, line.number())
          ? null
          : "%s in column %s is not a time%s; --time-format gives another spelling, such as excel"
              .formatted(
                  quote(time),
                  quote(header.names().get(header.timeColumn())),
                  rows == 0 ? "" : " like those above");
    } catch (TimeSpelling.UnclearTimeException unclear) {
      return unclear.getMessage();
    }
  }

  /** The style that all telling columns share. Without any, commas between cells imply points. */
  private Optional<NumberStyle> fileStyle() {
    List<NumberStyle> proven =
        columns.stream().flatMap(column -> column.provenStyle().stream()).distinct().toList();
    if (proven.isEmpty() && header.file().separator() == ',') {
      return Optional.of(NumberStyle.POINT);
    }
    return proven.size() == 1 ? Optional.of(proven.getFirst()) : Optional.empty();
  }
}
