package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;
import static java.util.stream.Collectors.joining;

import io.tallow.cli.transfer.CsvFile.Line;
import java.io.IOException;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells from a whole column of AM and PM whether it completes the clock or is a value. */
final class HalfOfDay {
  static final String MARK = "[AP]\\.? ?M\\.?";

  private static final Predicate<String> IS_MARK =
      Pattern.compile("(?i)" + MARK).asMatchPredicate();
  private static final Predicate<String> HAS_MARK =
      Pattern.compile("(?i)(?<!\\p{L})" + MARK + "(?!\\p{L})").asPredicate();
  private static final Pattern HEADING =
      Pattern.compile(
          "(?i)^(?:half(?:.?of)?(?:.?day)?)?$|(?<!\\p{L})a\\.?m.{0,4}p\\.?m|meridi[ae]");

  private final CsvHeader header;
  private final int position;
  private final boolean headed;
  private final TimeColumns joined;
  private final LocalTimes localTimes;
  private boolean hasHourPast12;
  private boolean hasHour0;
  private long marks;
  private long otherWords;
  private boolean joinable = true;
  private @Nullable Line firstMoved;

  private HalfOfDay(CsvHeader header, int position, CsvOptions options) {
    this.header = header;
    this.position = position;
    headed = HEADING.matcher(name()).find();
    joined = header.time().with(position);
    localTimes = new LocalTimes(options);
  }

  /** The time's columns, with that of AM and PM if the file leaves no doubt about it. */
  static TimeColumns complete(CsvHeader header, CsvOptions options, ColumnClaims claims)
      throws IOException {
    List<Line> rows = header.top().rows(header.line(), header.time());
    List<HalfOfDay> columns =
        IntStream.range(0, header.names().size())
            .filter(at -> !header.time().contains(at) && !options.names(header.names().get(at)))
            .filter(at -> rows.stream().anyMatch(row -> mayBeMark(row.cell(at))))
            .mapToObj(at -> new HalfOfDay(header, at, options))
            .filter(column -> column.headed || !claims.isTag(column.name()))
            .sorted(Comparator.comparing(column -> !column.headed))
            .toList();
    for (HalfOfDay column : columns) {
      header.file().read(column::observe);
      if (column.completesTheClock(rows) && !claims.isColumn(column.name())) {
        return column.joined;
      }
    }
    for (HalfOfDay column : columns) {
      column.requireToBeAValue();
    }
    return header.time();
  }

  /** Those of the time's columns that hold AM and PM, and so must do that in every row. */
  static List<Integer> columnsIn(CsvHeader header) {
    List<Line> lines = header.top().below(header.line());
    return header.time().positions().stream()
        .filter(at -> lines.stream().anyMatch(line -> isMark(line.cell(at))))
        .toList();
  }

  static boolean isMark(String cell) {
    return IS_MARK.test(cell);
  }

  private static boolean mayBeMark(String cell) {
    return isMark(cell) || cell.equalsIgnoreCase("A") || cell.equalsIgnoreCase("P");
  }

  /** Returns whether further rows can change the verdict. */
  private boolean observe(Line line) {
    String text = header.time().text(line);
    if (header.isDecoration(line) || HAS_MARK.test(text)) {
      return true;
    }
    Moment moment = localTimes.read(text);
    if (moment == null) {
      return true;
    }
    LocalTime clock = LocalTime.ofInstant(moment.earlier(), ZoneOffset.UTC);
    String cell = line.cell(position);
    hasHourPast12 |= clock.getHour() > 12;
    hasHour0 |= clock.getHour() == 0;
    if (headed ? mayBeMark(cell) : isMark(cell)) {
      marks++;
      joinable = joinable && header.top().isTime(joined.text(line));
      boolean afternoon = Character.toUpperCase(cell.charAt(0)) == 'P';
      // A date without a clock reads as midnight.
      boolean moves =
          afternoon
              ? clock.isBefore(LocalTime.NOON) && !clock.equals(LocalTime.MIDNIGHT)
              : clock.getHour() == 12;
      firstMoved = firstMoved == null && moves ? line : firstMoved;
    } else if (!cell.isEmpty() && !CsvOptions.USUAL_MISSING.contains(cell)) {
      otherWords++;
    }
    return headed || !hasHourPast12;
  }

  /** Hour 0 proves nothing, since some 12-hour clocks run from 0 to 11. */
  private boolean isPlainlyAValue() {
    return !headed && (hasHourPast12 || otherWords >= marks);
  }

  private boolean completesTheClock(List<Line> rows) {
    return headed
        && joinable
        && !hasHourPast12
        && !hasHour0
        && rows.stream().allMatch(row -> header.top().isTime(joined.text(row)) || !hasMark(row))
        && (header.time().contains(position - 1) || rows.stream().noneMatch(this::hasOtherClock));
  }

  private boolean hasMark(Line row) {
    return mayBeMark(row.cell(position));
  }

  private boolean hasOtherClock(Line row) {
    return IntStream.range(0, row.cells().size())
        .filter(at -> !header.time().contains(at))
        .mapToObj(row::cell)
        .anyMatch(cell -> TimeColumns.CLOCK.matcher(cell).matches() || header.top().isTime(cell));
  }

  private void requireToBeAValue() throws TransferException {
    if (firstMoved == null || isPlainlyAValue()) {
      return;
    }
    throw new TransferException(
        ("line %d: %s in column %s would move %s by 12 hours, if it is part of the time; give"
                + " --time %s if so%s, or else --types %s")
            .formatted(
                firstMoved.number(),
                quote(firstMoved.cell(position)),
                quote(name()),
                quote(header.time().text(firstMoved)),
                quote(joined.positions().stream().map(header.names()::get).collect(joining(","))),
                joinable ? "" : ", with hours from 1 to 12 and a --time-format that ends in 'a'",
                quote(name() + "=text")));
  }

  private String name() {
    return header.names().get(position);
  }
}
