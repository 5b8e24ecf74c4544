package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.stream.Collectors.joining;

import io.tallow.transfer.CsvFile.Line;
import io.tallow.transfer.HeaderSearch.Candidate;
import io.tallow.transfer.TimeRanges.Dash;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Where a file's table starts, below any titles and comments, and what its columns are called.
 *
 * @param units the lines between the names and the rows that are passed over
 * @param isKeyless whether the table has no key, so that a row needs no value at all
 */
record CsvHeader(
    FileTop top,
    Line line,
    List<String> names,
    TimeColumns time,
    List<Line> units,
    boolean isKeyless) {
  /** What a spreadsheet shows in place of a time. Such a row is bad, and no comment. */
  private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#{3,}|#N/A|#[A-Z/0]+[!?]");

  static CsvHeader find(SourceFile source, CsvOptions options, Optional<TableShape> table)
      throws IOException {
    if (options.noTime && options.header == null) {
      // Without times, nothing tells a title from the names or from a row.
      options.header = 1;
      options.headerAssumed = true;
    }
    Candidate best = HeaderSearch.find(source, options);
    FileTop top = best.top();
    if (options.headerLines < 1 || (options.headerLines > 1 && options.header == null)) {
      throw new TransferException("--header-lines counts from 1, and needs the first in --header");
    }
    List<Line> more = top.below(best.line()).stream().limit(options.headerLines - 1L).toList();
    List<String> names = distinctNames(best, more, options);
    if (options.noTime) {
      boolean hasKey = table.map(TableShape::hasKey).orElse(!options.tags.isEmpty());
      return new CsvHeader(top, best.line(), names, TimeColumns.NONE, more, !hasKey);
    }
    ColumnClaims claims = ColumnClaims.of(table);
    TimeColumns time = new TimeChoice(best, names, options, claims).choose();
    boolean certain = options.header != null || options.time != null || best.namesItsTime();
    var units = new ArrayList<>(more);
    units.addAll(
        UnitLines.under(top, more.isEmpty() ? best.line() : more.getLast(), time, certain));
    var header = new CsvHeader(top, best.line(), names, time, units, false);
    if (options.header == null && options.time == null) {
      UnitLines.requireNotToBeTitle(header, best, claims);
    }
    if (options.header == null && options.time == null && !options.hasTypeLine) {
      UnitLines.requireNotToBeUnits(best, claims);
    }
    Dash dash = options.dash;
    if (dash == null
        && top.below(best.line()).stream()
            .map(time::text)
            .anyMatch(text -> !TimeRanges.start(text).equals(text))) {
      dash = TimeRanges.survey(header);
    }
    header = header.withTime(new TimeColumns(time.positions(), dash == Dash.RANGE));
    return header.withTime(HalfOfDay.complete(header, options, claims));
  }

  private CsvHeader withTime(TimeColumns other) {
    return new CsvHeader(top, line, names, other, units, isKeyless);
  }

  /** The position of a column that an option names, in any case if that is unambiguous. */
  static int position(List<String> names, String name, String option) throws TransferException {
    List<String> alike = names.stream().filter(name::equalsIgnoreCase).toList();
    int position = names.indexOf(alike.size() == 1 ? alike.getFirst() : name);
    if (position < 0) {
      throw new TransferException(
          "%s: the file has no column %s; it has %s".formatted(option, quote(name), list(names)));
    }
    return position;
  }

  /** Some programs write the names as a comment. In an export, they stand as they are. */
  static List<String> names(List<String> cells, CsvOptions options) {
    var names = new ArrayList<>(cells);
    if (!options.hasTypeLine && !options.noTime) {
      names.set(0, names.getFirst().replaceFirst("^# +", ""));
    }
    names.replaceAll(TextCell::readName);
    return names;
  }

  static String list(List<String> names) {
    return names.stream().limit(30).map(TransferException::quote).collect(joining(", "));
  }

  /** The names as a table spells them. A column of the table goes to one of the file at most. */
  List<String> namesIn(TableShape table) throws TransferException {
    var spelled = new ArrayList<>(names);
    for (int position = 0; position < names.size(); position++) {
      String name = names.get(position);
      if (time.contains(position)) {
        continue;
      }
      // What looked like the mark of a comment may be part of the name.
      String whole = TextCell.readName(line.cells().get(position));
      String column = table.columnFor(whole).orElse(table.columnFor(name).orElse(name));
      if (names.contains(column)) {
        continue;
      }
      if (spelled.contains(column)) {
        throw new TransferException(
            "line %d: two columns could be the table's %s; spell one as the table does"
                .formatted(line.number(), quote(column)));
      }
      spelled.set(position, column);
    }
    return spelled;
  }

  CsvFile file() {
    return top.file();
  }

  /**
   * Whether a line holds no data: it is a title, the header, units, empty or a comment. A quote
   * tells an exported row of NULLs from the empty row of a spreadsheet.
   */
  boolean isDecoration(Line other) {
    List<String> cells = other.cells();
    for (Line each : units) {
      if (cells.equals(each.cells())) {
        return true;
      }
    }
    return other.number() <= line.number()
        || (!time.isNone() && cells.equals(line.cells()))
        || (cells.stream().allMatch(String::isBlank) && !(isKeyless && other.startsWithQuote()))
        || isComment(other);
  }

  private boolean isComment(Line other) {
    String first = other.cells().getFirst();
    return !time.isNone()
        && first.startsWith("#")
        && (other.filledCells() == 1
            || (time.contains(0) && !SPREADSHEET_ERROR.matcher(first).matches()));
  }

  /** The names of the time columns, for a message. */
  String timeNames() {
    return list(time.positions().stream().map(names::get).toList());
  }

  private static List<String> distinctNames(Candidate first, List<Line> more, CsvOptions options)
      throws TransferException {
    Line header = first.line();
    List<String> names = names(header.cells(), options);
    for (Line line : more) {
      if (!first.top().times(line).isEmpty()) {
        throw new TransferException(
            "--header-lines: line %d has a time, so it is a row".formatted(line.number()));
      }
      for (int at = 0; at < names.size(); at++) {
        if (!first.timeColumns().contains(at) && !line.cell(at).isEmpty()) {
          names.set(at, (names.get(at).isEmpty() ? "" : names.get(at) + "_") + line.cell(at));
        }
      }
    }
    var seen = new HashSet<String>();
    for (String name : names) {
      if (!name.isEmpty() && !seen.add(name)) {
        throw new TransferException(
            ("line %d: two columns are called %s; rename one, give the line of names with --header,"
                    + " or --header %1$d --header-lines 2 if the names go on in the next line")
                .formatted(header.number(), quote(name)));
      }
    }
    return names;
  }
}
