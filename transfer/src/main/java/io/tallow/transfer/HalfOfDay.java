package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.stream.Collectors.joining;

import io.tallow.transfer.CsvFile.Line;
import java.io.IOException;
import java.text.DateFormatSymbols;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells from a whole column of AM and PM whether it completes the clock or is a value. */
final class HalfOfDay {
  static final String MARK = "[AP]\\.?\\h?M\\.?";

  private static final Predicate<String> IS_MARK =
      Pattern.compile("(?i)" + MARK + "|[AP]\\.?").asMatchPredicate();
  private static final Predicate<String> HAS_MARK =
      Pattern.compile("(?i)(?<!\\p{L})" + MARK + "(?!\\p{L})").asPredicate();
  private static final Pattern MARK_AND_MORE =
      Pattern.compile(
          "(?i)(?<first>%1$s)[\\h(,]+(?<after>[^()]{1,40})\\)?|(?<before>[^()]{1,40})\\h(?<last>%1$s)"
              .formatted(MARK));
  private static final Pattern HEADING =
      Pattern.compile(
          "(?i)^(?:half(?:.?of)?(?:.?day)?)?$|(?<!\\p{L})a\\.?m.{0,4}p\\.?m|meridi[ae]|^a\\P{L}?p$");

  /** Under this heading, even cells in an unknown spelling are halves of the day. */
  private static final Pattern PLAIN_HEADING =
      Pattern.compile("(?i)(?<!\\p{L})a\\.?\\h?m(?:\\P{L}|or){0,4}p\\.?\\h?m(?!\\p{L})|meridiem");

  /** In a time with a zone. After a T, it is one of 24 hours by the standard. */
  private static final Pattern CLOCK =
      Pattern.compile("^[^:]*(?<![\\dT+-])([01]?\\d|2[0-3]):([0-5]\\d)");

  /** AM and PM in the scripts that have their own. */
  private static final class Translated {
    static final Map<String, String> MARKS = new HashMap<>();

    static {
      for (Locale language : List.of(Locale.CHINESE, Locale.JAPANESE, Locale.KOREAN)) {
        String[] halves = DateFormatSymbols.getInstance(language).getAmPmStrings();
        MARKS.put(halves[0], "AM");
        MARKS.put(halves[1], "PM");
      }
    }

    private Translated() {}
  }

  private final CsvHeader header;
  private final int position;
  private final boolean headed;
  private final boolean plainlyHeaded;
  private final TimeColumns joined;
  private final LocalTimes localTimes;
  private boolean hasHourPast12;
  private boolean hasHour0;
  private long marks;
  private long otherWords;
  private boolean joinable = true;
  private boolean hasMoreThanA;
  private @Nullable Line firstMoved;
  private @Nullable Line firstUnknown;

  private HalfOfDay(CsvHeader header, int position, CsvOptions options) {
    this.header = header;
    this.position = position;
    plainlyHeaded = PLAIN_HEADING.matcher(name()).find();
    headed = plainlyHeaded || HEADING.matcher(name()).find();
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
            .mapToObj(at -> new HalfOfDay(header, at, options))
            .filter(column -> column.headed || !claims.isTag(column.name()))
            .filter(column -> column.mayHoldMarks(rows))
            .sorted(Comparator.comparing(column -> !column.headed))
            .toList();
    var open = new ArrayList<>(columns);
    if (!open.isEmpty()) {
      header.file().read(line -> observe(line, open));
    }
    for (HalfOfDay column : columns) {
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
        .filter(at ->
            lines.stream().anyMatch(line -> isMark(line.cell(at)))
                || (!at.equals(header.time().positions().getFirst())
                    && HEADING.matcher(header.names().get(at)).find()
                    && lines.stream().allMatch(line -> line.cell(at).isEmpty())))
        .toList();
  }

  static boolean isMark(String cell) {
    return IS_MARK.test(spelledOut(cell)) || zoneBeside(cell) != null;
  }

  /** The zone in a cell such as "PM UTC", and null for any other cell. */
  static @Nullable String zoneBeside(String cell) {
    if (cell.length() < 4
        || (cell.indexOf(' ') < 0 && cell.indexOf('\u00A0') < 0 && cell.indexOf('\u202F') < 0)) {
      return null;
    }
    Matcher both = MARK_AND_MORE.matcher(cell);
    if (!both.matches()) {
      return null;
    }
    String rest = both.group(both.group("first") == null ? "before" : "after").strip();
    return (ZoneNames.isUtc(rest) && rest.matches("\\p{L}.*"))
            || rest.matches("[-+]\\d\\d(?::?\\d\\d)?")
            || ZoneNames.isZone(rest)
            || (rest.matches("\\p{Lu}.*") && ZoneNames.isOwnName(rest))
        ? rest
        : null;
  }

  /** The cell as AM or PM, before any zone, if it spells one of them, and otherwise as it is. */
  static String spelledOut(String cell) {
    if (cell.isEmpty() || Character.isDigit(cell.charAt(0))) {
      return cell;
    }
    if (cell.charAt(0) > 0xFF) {
      return Translated.MARKS.getOrDefault(cell, cell);
    }
    String zone = zoneBeside(cell);
    if (zone != null) {
      return spelledOut(cell.replace(zone, "").replaceAll("\\P{L}", "")) + " " + zone;
    }
    return IS_MARK.test(cell) ? Character.toUpperCase(cell.charAt(0)) + "M" : cell;
  }

  /** A column that starts empty may hold anything further down. */
  private boolean mayHoldMarks(List<Line> rows) {
    return plainlyHeaded
        || rows.stream().anyMatch(this::hasMark)
        || (rows.stream().allMatch(row -> isBlank(row.cell(position)))
            && rows.stream().map(this::clockOf).anyMatch(HalfOfDay::mayBeOfTwelveHours));
  }

  private static boolean mayBeOfTwelveHours(@Nullable LocalTime clock) {
    return clock != null && !clock.equals(LocalTime.MIDNIGHT) && clock.getHour() <= 12;
  }

  private static boolean isBlank(String cell) {
    return cell.isEmpty() || CsvOptions.USUAL_MISSING.contains(cell);
  }

  /** The clock as it is written, unless it leaves no room for a half of the day. */
  private @Nullable LocalTime clockOf(Line line) {
    String text = header.time().text(line);
    if (header.isDecoration(line) || HAS_MARK.test(text)) {
      return null;
    }
    Moment moment = localTimes.read(text);
    if (moment != null) {
      return LocalTime.ofInstant(moment.earlier(), ZoneOffset.UTC);
    }
    Matcher clock = CLOCK.matcher(text);
    return clock.find() && header.top().isTime(text)
        ? LocalTime.of(Integer.parseInt(clock.group(1)), Integer.parseInt(clock.group(2)))
        : null;
  }

  /** Drops the columns whose verdict no further row can change, and returns whether any is left. */
  private static boolean observe(Line line, List<HalfOfDay> open) {
    LocalTime clock = open.getFirst().clockOf(line);
    if (clock != null) {
      open.forEach(column -> column.observe(line, clock));
      open.removeIf(column ->
          column.hasHourPast12
              && (!column.headed || (column.name().isEmpty() && column.marks == 0)));
    }
    return !open.isEmpty();
  }

  private void observe(Line line, LocalTime clock) {
    String cell = line.cell(position);
    hasHourPast12 |= clock.getHour() > 12;
    hasHour0 |= clock.getHour() == 0;
    if (hasMark(line)) {
      marks++;
      joinable = joinable && header.top().isTime(joined.text(line));
      boolean afternoon = spelledOut(cell).startsWith("PM");
      hasMoreThanA |= afternoon || cell.length() > 1;
      // A date without a clock reads as midnight.
      boolean moves =
          afternoon
              ? clock.isBefore(LocalTime.NOON) && !clock.equals(LocalTime.MIDNIGHT)
              : clock.getHour() == 12;
      firstMoved = firstMoved == null && moves ? line : firstMoved;
    } else if (!isBlank(cell)) {
      otherWords++;
      firstUnknown = firstUnknown == null && mayBeOfTwelveHours(clock) ? line : firstUnknown;
    }
  }

  /** Hour 0 proves nothing, since some 12-hour clocks run from 0 to 11. */
  private boolean isPlainlyAValue() {
    return !headed && (hasHourPast12 || otherWords >= marks || !hasMoreThanA);
  }

  private boolean completesTheClock(List<Line> rows) {
    return headed
        && marks > 0
        && joinable
        && !hasHourPast12
        && !hasHour0
        && rows.stream().allMatch(row -> header.top().isTime(joined.text(row)) || !hasMark(row))
        && (header.time().contains(position - 1) || rows.stream().noneMatch(this::hasOtherClock));
  }

  /**
   * A lone letter is as often a flag or a phase, so it needs the heading or the clock beside it.
   */
  private boolean hasMark(Line row) {
    String cell = row.cell(position);
    return isMark(cell) && (cell.length() > 1 || headed || header.time().contains(position - 1));
  }

  private boolean hasOtherClock(Line row) {
    return IntStream.range(0, row.cells().size())
        .filter(at -> !header.time().contains(at))
        .mapToObj(row::cell)
        .anyMatch(cell -> TimeColumns.CLOCK.matcher(cell).matches() || header.top().isTime(cell));
  }

  private void requireToBeAValue() throws TransferException {
    if (plainlyHeaded && firstUnknown != null && !hasHourPast12) {
      throw new TransferException(
          ("line %d: %s in column %s is neither AM nor PM; write those, or give --types %s if the"
                  + " column is no part of the time")
              .formatted(
                  firstUnknown.number(),
                  quote(firstUnknown.cell(position)),
                  quote(name()),
                  quote(name() + "=text")));
    }
    if (firstMoved == null || isPlainlyAValue()) {
      return;
    }
    String end = zoneBeside(firstMoved.cell(position)) == null ? "'a'" : "'a z', and --zone";
    throw new TransferException(
        ("line %d: %s in column %s would move %s by 12 hours, if it is part of the time; give"
                + " --time %s if so%s, or else --types %s")
            .formatted(
                firstMoved.number(),
                quote(firstMoved.cell(position)),
                quote(name()),
                quote(header.time().text(firstMoved)),
                quote(joined.positions().stream().map(header.names()::get).collect(joining(","))),
                joinable ? "" : ", with hours from 1 to 12 and a --time-format that ends in " + end,
                quote(name() + "=text")));
  }

  private String name() {
    return header.names().get(position);
  }
}
