package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.transfer.CsvFile.Line;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a column's heading and all its cells whether it holds zones other than UTC. The less
 * the heading says, the more the cells must.
 */
final class ZoneColumn {
  private enum Heading {
    /** Every cell is a zone. */
    TIME_ZONE,
    /** Numbers may be measurements. Every word is a zone, unless it has a unit, as "Tz (s)". */
    TZ,
    /** It may as well hold the zones of a market or a building. */
    ZONE_OR_OFFSET,
    OTHER
  }

  private static final Pattern TIME_ZONE = Pattern.compile("(?i)" + ZoneNames.LABEL);
  private static final Pattern TZ =
      Pattern.compile("(?i)(?<!\\p{L})tz(?:id|name|info|offset)?(?!\\p{L})");
  private static final Pattern ZONE_OR_OFFSET = Pattern.compile("(?i)^$|(?<!\\bo)zone|offset");
  private static final Pattern OFFSET = Pattern.compile("(?i)offset");
  private static final Pattern HOURS_AND_MINUTES =
      Pattern.compile("[-+\\u2212]?(?:0?\\d|1[0-4])(?:00|30|45)");
  private static final Pattern SIGNED = Pattern.compile("[-+\\u2212].*");
  private static final Pattern PADDED = Pattern.compile("(?:[-+\\u2212]0|\\+1)\\d(?:00|30|45)?");

  /** What files write for no value. It says nothing about the other cells. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)-99(?:[.,]\\d+)?|-?9{3,}(?:[.,]\\d+)?|-32768|32767|65535|unknown|\\?+");

  /** Hours, minutes, seconds and milliseconds. */
  private static final List<Double> UNITS_IN_AN_HOUR = List.of(1.0, 60.0, 3_600.0, 3_600_000.0);

  private static final Set<Double> BROKEN_HOURS =
      Set.of(2.5, 3.5, 4.5, 5.5, 5.75, 6.5, 8.75, 9.5, 10.5, 12.75, 13.75);

  private final int position;
  private final String name;
  private final boolean tag;
  private final List<String> missing;
  private final Heading heading;
  private final boolean mayHoldHours;
  private @Nullable Line first;
  private String previous = "";
  private boolean previousCounts;
  private boolean surely;
  private boolean proven;
  private boolean ruledOut;

  /** One for each column that is no part of the time. */
  static List<ZoneColumn> allOf(CsvHeader header, CsvOptions options, List<Integer> tags) {
    return IntStream.range(0, header.names().size())
        .filter(at -> !header.time().contains(at))
        .mapToObj(
            at -> new ZoneColumn(at, header.names().get(at), tags.contains(at), options.missing()))
        .toList();
  }

  private ZoneColumn(int position, String name, boolean tag, List<String> missing) {
    this.missing = missing;
    this.position = position;
    this.name = name;
    this.tag = tag;
    heading =
        TIME_ZONE.matcher(name).find()
            ? Heading.TIME_ZONE
            : TZ.matcher(name).find()
                ? Heading.TZ
                : ZONE_OR_OFFSET.matcher(name).find() ? Heading.ZONE_OR_OFFSET : Heading.OTHER;
    mayHoldHours =
        heading == Heading.TZ
            ? Pattern.compile("\\P{L}+")
                .splitAsStream(name)
                .allMatch(word -> !UnitLines.isUnit(word) || word.matches("(?i)h|min"))
            : OFFSET.matcher(name).find() && TimeWords.areAll(OFFSET.matcher(name).replaceAll(" "));
  }

  String name() {
    return name;
  }

  /** The row's cell, without any AM or PM. */
  String zoneIn(Line row) {
    return requireNonNullElse(HalfOfDay.zoneBeside(row.cell(position)), row.cell(position));
  }

  /** Takes a row, and says whether it surely names a zone for a time that has no offset. */
  boolean observe(Line row, Predicate<Line> dependsOnZone) {
    if (ruledOut && heading == Heading.OTHER) {
      return false;
    }
    if (!row.cell(position).equals(previous)) {
      previous = row.cell(position);
      String besideMark = HalfOfDay.zoneBeside(previous);
      String cell = besideMark == null ? previous : besideMark;
      previousCounts =
          !ZoneNames.isUtc(cell)
              && !CsvOptions.USUAL_MISSING.contains(cell)
              && !missing.contains(cell);
      surely = previousCounts && ((besideMark != null && !tag) || isSurelyAZone(cell));
      previousCounts = surely || (previousCounts && !PLACEHOLDER.matcher(cell).matches());
      ruledOut = ruledOut || (previousCounts && !surely && !mayBeZone(cell));
    }
    if (previousCounts && (surely || (first == null && !ruledOut)) && dependsOnZone.test(row)) {
      first = row;
      proven |= surely;
      return surely;
    }
    return false;
  }

  /** After the last row. */
  boolean holdsZones() {
    return first != null && (proven || !ruledOut);
  }

  void requireUtc() throws TransferException {
    if (holdsZones()) {
      throw refusal(requireNonNull(first));
    }
  }

  private boolean isSurelyAZone(String cell) {
    return switch (heading) {
      case TIME_ZONE -> true;
      case TZ -> mayHoldHours ? !NumberStyle.isNumber(cell) : isNamed(cell);
      case ZONE_OR_OFFSET -> isNamed(cell);
      case OTHER -> false;
    };
  }

  private static boolean isNamed(String cell) {
    return ZoneNames.isZone(cell) || ZoneNames.isAbbreviation(cell);
  }

  /** Whether the cell is one, provided that all others in the column may be. */
  private boolean mayBeZone(String cell) {
    String number = NumberStyle.POINT.read(cell.replace(',', '.'));
    if (number == null) {
      return heading == Heading.OTHER
          ? ZoneNames.isZone(cell) || (!tag && ZoneNames.isAbbreviation(cell))
          : ZoneNames.mayBeZone(cell);
    }
    if (heading == Heading.OTHER) {
      return cell.matches(".0\\d{3}") && PADDED.matcher(cell).matches();
    }
    boolean asOffset =
        heading == Heading.TZ
            || PADDED.matcher(cell).matches()
            || (mayHoldHours
                && (SIGNED.matcher(cell).matches() || !name.equalsIgnoreCase("offset")));
    return asOffset && !number.endsWith(")") && isOffset(cell, Double.parseDouble(number));
  }

  private boolean isOffset(String cell, double number) {
    return HOURS_AND_MINUTES.matcher(cell).matches()
        || UNITS_IN_AN_HOUR.stream()
            .filter(units -> units > 1 || mayHoldHours || PADDED.matcher(cell).matches())
            .map(units -> Math.abs(number) / units)
            .anyMatch(hours -> hours <= 14 && (hours % 1 == 0 || BROKEN_HOURS.contains(hours)));
  }

  private TransferException refusal(Line row) {
    return new TransferException(
        ("line %d: column %s names a zone, %s, and the time has no offset; give --zone, which may"
                + " be UTC, or add the column to --time if it holds offsets such as +01:00")
            .formatted(row.number(), quote(name), quote(row.cell(position))));
  }
}
