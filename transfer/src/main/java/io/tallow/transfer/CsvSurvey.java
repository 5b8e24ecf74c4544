package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.TypeName;
import io.tallow.transfer.CsvFile.Line;
import io.tallow.transfer.CsvRows.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The first pass over a file, which learns how to read it. It guesses nothing that is open. */
final class CsvSurvey {
  private static final int SKIPS_SHOWN = 10;

  private final CsvHeader header;
  private final CsvOptions options;
  private final Progress progress;
  private final Set<String> missing = new HashSet<>(CsvOptions.USUAL_MISSING);
  private final List<String> statedMissing;
  private final TimeSurvey times;
  private final HiddenRows hiddenRows;
  private final SecondHeader secondHeader;
  private final List<Integer> halvesOfDay;
  private final Map<Integer, TypeName> declared = new HashMap<>();
  private final List<ColumnSurvey> columns = new ArrayList<>();

  /** By position, the column whose type the table or the user gives. */
  private final List<@Nullable TableColumn> known = new ArrayList<>();

  private final BitSet skipped = new BitSet();
  private final BitSet likeHeader = new BitSet();
  private List<Integer> tags = List.of();
  private long rows;

  CsvSurvey(CsvHeader header, CsvOptions options, Progress progress) throws TransferException {
    this.header = header;
    this.options = options;
    this.progress = progress;
    statedMissing = options.missing();
    missing.addAll(statedMissing);
    times = new TimeSurvey(options.timeSpellings(), header.timeNames());
    hiddenRows = new HiddenRows(header, options);
    secondHeader = new SecondHeader(header, options, missing);
    halvesOfDay = HalfOfDay.columnsIn(header);
    for (var type : options.types.entrySet()) {
      declared.put(CsvHeader.position(header.names(), type.getKey(), "--types"), type.getValue());
    }
    for (String name : header.names()) {
      TypeName type = declared.get(columns.size());
      boolean numeric = type != null && type.type().isNumber();
      columns.add(new ColumnSurvey(name, missing, options.decimal, numeric));
    }
  }

  /** Returns the file's rows, as they fit the table if it exists. */
  CsvRows run(String table, Optional<TableShape> existing) throws IOException {
    List<String> names = existing.isPresent() ? header.namesIn(existing.get()) : header.names();
    tags =
        TagChoice.positions(
            header.names(),
            names,
            header.time().positions(),
            existing.map(TableShape::tagNames).orElse(List.of()),
            options);
    for (int position = 0; position < names.size(); position++) {
      String name = names.get(position);
      known.add(existing.flatMap(shape -> shape.column(name)).orElse(chosenColumn(name, position)));
    }
    for (Line units : header.units()) {
      progress.note("passed over line %d, which describes the columns".formatted(units.number()));
    }
    var statedZone = new StatedZone(header, options, tags);
    header
        .file()
        .readBatches(
            1, batch -> observeAll(batch, statedZone), seen -> progress.show("reading", seen, 0));
    statedZone.checkColumns();
    if (!skipped.isEmpty()) {
      if (rows == 0) {
        throw new TransferException(
            "every row is bad; check --header, --separator, --time and --time-format");
      }
      progress.note("left out %,d bad rows".formatted(skipped.cardinality()));
    }
    FileStyle fileStyle = fileStyle();
    if (!likeHeader.isEmpty()) {
      settleLinesLikeHeader(holdsOnlyText(fileStyle));
    }
    var sources = new ArrayList<Source>();
    for (int position : tags) {
      sources.add(source(requireNonNull(known.get(position)), position, fileStyle));
    }
    for (int position = 0; position < columns.size(); position++) {
      String name = names.get(position);
      ColumnSurvey column = columns.get(position);
      if (header.time().contains(position) || tags.contains(position)) {
        continue;
      }
      // In a column of text, None and NA are values. In others, a NULL keeps a default away.
      TableColumn target = known.get(position);
      boolean kept =
          target != null
              && (target.type() == ValueType.TEXT
                  || existing.filter(shape -> shape.nullOnlyErases(name)).isEmpty());
      if (name.isEmpty() || (column.isEmpty() && !kept)) {
        if (!name.isEmpty() || !column.isEmpty()) {
          progress.note(
              "left out column %d, which has no %s"
                  .formatted(position + 1, name.isEmpty() ? "name" : "values: " + quote(name)));
        }
        continue;
      }
      if (column.isEmpty() && existing.isPresent() && options.noTime && !tags.isEmpty()) {
        progress.note(
            "column %s holds only empty cells or marks such as NA, which replace any stored values"
                .formatted(quote(name)));
      }
      ValueType type = typeOf(position, fileStyle);
      sources.add(
          source(
              Objects.requireNonNullElse(known.get(position), TableColumn.of(name, type)),
              position,
              fileStyle));
      if (known.get(position) == null && type == ValueType.TEXT && holdsTimes(position)) {
        progress.note(
            "kept the times in column %s as text, since a table has one time column"
                .formatted(quote(name)));
      }
    }
    List<TableColumn> all = sources.stream().map(Source::column).toList();
    var shape =
        new TableShape(
            table,
            options.noTime ? null : existing.map(TableShape::time).orElse(options.newTimeName),
            all.subList(0, tags.size()),
            options.firstTag,
            all.subList(tags.size(), all.size()));
    var repeatedHours =
        new RepeatedHours(
            options.zoneOrUtc(), options.repeatedHour, new StatedOffsets(header, options, tags));
    var surveyed =
        new CsvRows(
            header,
            shape,
            times.conclusion(),
            repeatedHours,
            Periods.of(header, options),
            statedZone.assumedUtc(),
            sources,
            missing,
            Set.copyOf(statedMissing),
            skipped,
            rows);
    if (times.hasRepeatedHour()) {
      repeatedHours.survey(surveyed);
    }
    return surveyed;
  }

  /** Null for a new field whose values decide its type. */
  private @Nullable TableColumn chosenColumn(String name, int position) {
    TypeName type = declared.get(position);
    if (tags.contains(position)) {
      return TableColumn.of(name, type == null ? TypeName.of(ValueType.TEXT) : type).asNewTag();
    }
    return type == null ? null : TableColumn.of(name, type);
  }

  private Source source(TableColumn column, int position, FileStyle fileStyle)
      throws TransferException {
    ColumnSurvey cells = columns.get(position);
    NumberStyle style = column.type().isNumber() ? cells.style(fileStyle) : NumberStyle.POINT;
    if (style == NumberStyle.COMMA) {
      options.requireClearMissing();
    }
    TypeName chosen = declared.get(position);
    List<String> missingNumbers =
        statedMissing.stream()
            .flatMap(mark ->
                Stream.of(style, NumberStyle.POINT)
                    .flatMap(each -> Stream.ofNullable(each.read(mark)))
                    .limit(1))
            .map(NumberStyle::shortest)
            .toList();
    boolean mayRound = chosen != null && chosen.stored() == ValueType.DOUBLE;
    return new Source(
        column, position, style, cells.unit(), cells.hasFractions(), mayRound, missingNumbers);
  }

  private boolean holdsTimes(int position) {
    List<String> cells =
        header.top().below(header.line()).stream()
            .filter(line -> !header.isDecoration(line))
            .map(line -> line.cell(position))
            .filter(cell -> !cell.isEmpty() && !missing.contains(cell))
            .toList();
    return !cells.isEmpty() && cells.stream().allMatch(header.top()::isTime);
  }

  private ValueType typeOf(int position, FileStyle fileStyle) throws TransferException {
    TableColumn given = known.get(position);
    ColumnSurvey column = columns.get(position);
    return given != null
        ? given.type()
        : column.isEmpty() ? ValueType.TEXT : column.type(fileStyle);
  }

  private boolean holdsOnlyText(FileStyle fileStyle) throws TransferException {
    for (int position = 0; position < columns.size(); position++) {
      if (typeOf(position, fileStyle) != ValueType.TEXT) {
        return false;
      }
    }
    return true;
  }

  /** Without a time or a number, nothing tells a repeat of the names from a row. */
  private void settleLinesLikeHeader(boolean mayBeRows) throws TransferException {
    if (!mayBeRows || options.skipBadRows) {
      progress.note("passed over %,d repeats of the header".formatted(likeHeader.cardinality()));
      skipped.or(likeHeader);
    } else if (options.headerAssumed) {
      throw new TransferException(
          ("line %d may be a row or a repeat of the names; give --header 1 if that is the only"
                  + " line of names, or --skip-bad-rows to leave it out")
              .formatted(likeHeader.nextSetBit(0)));
    } else {
      for (int number : likeHeader.stream().toArray()) {
        observe(new Line(number, header.line().cells()));
      }
    }
  }

  /** Returns the number of rows so far. */
  private long observeAll(List<Line> batch, StatedZone statedZone) throws TransferException {
    for (Line line : batch) {
      hiddenRows.check(line);
      if (header.isDecoration(line)) {
        secondHeader.passOver(line);
        continue;
      }
      if (line.cells().equals(header.line().cells())) {
        likeHeader.set(Math.toIntExact(line.number()));
      } else if (observe(line)) {
        statedZone.check(line);
      }
    }
    return rows;
  }

  /** Returns whether the line is a row. */
  private boolean observe(Line line) throws TransferException {
    String fault = faultOf(line);
    if (fault != null) {
      secondHeader.passOver(line);
    }
    if (fault == null) {
      secondHeader.checkRow(line);
      for (int position = 0; position < Math.min(columns.size(), line.cells().size()); position++) {
        if (!header.time().contains(position)) {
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
          "line %d: %s. --skip-bad-rows leaves such rows out%s"
              .formatted(
                  line.number(),
                  fault,
                  rows > 0
                      ? ""
                      : ", and --header gives the line of names if it is not line "
                          + header.line().number()));
    }
    return fault == null;
  }

  private @Nullable String faultOf(Line line) {
    List<String> cells = line.cells();
    int named = header.names().size();
    boolean fits =
        cells.size() == named
            || (cells.size() > named
                ? cells.subList(named, cells.size()).stream().allMatch(String::isBlank)
                : header.names().subList(cells.size(), named).stream().allMatch(String::isEmpty));
    if (!fits) {
      return "it has %d cells, and the header in line %d has %d"
          .formatted(cells.size(), header.line().number(), named);
    }
    if (options.noTime
        && tags.stream()
            .map(line::cell)
            .anyMatch(cell -> cell.isEmpty() || statedMissing.contains(cell))) {
      return "a column of its key has no value";
    }
    for (int position : halvesOfDay) {
      if (!HalfOfDay.isMark(line.cell(position))) {
        return "%s in column %s is neither AM nor PM"
            .formatted(quote(line.cell(position)), quote(header.names().get(position)));
      }
    }
    String time = header.time().text(line);
    try {
      return times.accepts(time, line.number()) ? null : notATime(time);
    } catch (TimeSpelling.UnclearTimeException unclear) {
      return unclear.getMessage();
    }
  }

  private String notATime(String time) {
    boolean joined = header.time().positions().size() > 1;
    return "%s in column%s %s is not a time%s; --time-format gives another spelling, such as %s"
        .formatted(
            quote(time),
            joined ? "s" : "",
            header.timeNames(),
            rows == 0 ? "" : " like those above",
            joined
                ? "'yyyy-MM-dd H', and --types keeps a column that is no part of the time as a field"
                : "s for Unix seconds or excel for day numbers");
  }

  private FileStyle fileStyle() {
    List<ColumnSurvey> ofNumbers = new ArrayList<>();
    for (int position = 0; position < columns.size(); position++) {
      TableColumn given = known.get(position);
      ColumnSurvey column = columns.get(position);
      if (!header.names().get(position).isEmpty()
          && (given == null ? column.holdsOnlyNumbers() : given.type().isNumber())) {
        ofNumbers.add(column);
      }
    }
    return FileStyle.of(header.file().separator(), ofNumbers);
  }
}
