package io.tallow.transfer;

import java.math.BigDecimal;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One way to read times. A file's is the one that fits all of its rows. */
record TimeSpelling(String name, Function<String, @Nullable Moment> reader) {
  static final String UNIX_TIME = "Unix time";

  private static final String PART = "(\\d{1,4}|\\p{Alpha}{3,9})(?:st|nd|rd|th)?";
  private static final String ZONE =
      "(Z|(?:UTC|GMT)?(?:[-+]\\d\\d?(?::?\\d\\d)?)?)(?:\\[([\\w/+-]+)])?";
  private static final Pattern WRITTEN =
      Pattern.compile(
          "(?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)\\w*,? )?"
              + (PART + "([-/. ]) ?" + PART + "[-/., ] ?" + PART)
              + "(?:(?:T|,? +|_)(\\d\\d?)[:.](\\d\\d)(?:[:.](\\d\\d)(?:[.,](\\d{1,9}))?)?"
              + ("\\h?(" + HalfOfDay.MARK + ")? ?" + ZONE + "(?: (AM|PM))?)?"));
  private static final Pattern COMPACT =
      Pattern.compile(
          "((?:19|2[01])\\d\\d)(\\d\\d)(\\d\\d)"
              + "(?:[T _]?(\\d\\d)(?::?(\\d\\d)(?::?(\\d\\d))?)?(Z?))?");
  private static final Pattern ANY_OFFSET = Pattern.compile("(?i)Z|(?:UTC|GMT)?(?:[-+][\\d:]+)?");
  private static final Pattern BEFORE_SHORT_HOUR = Pattern.compile("(?<=[-+])(?=\\d:)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(?:[.,]\\d{1,20})?");
  private static final Pattern UNIVERSAL = Pattern.compile("(?<!\\p{L})(?:UTC?|GMT)(?!\\p{L})");
  private static final List<DateTimeFormatter> ZONE_NAMES =
      Stream.of("z", "zzzz")
          .map(style -> DateTimeFormatter.ofPattern(style, Locale.ENGLISH))
          .toList();
  private static final Map<String, Integer> UNITS = Map.of("s", 9, "ms", 6, "us", 3, "ns", 0);
  private static final LocalDateTime SPREADSHEET_DAY_ZERO =
      LocalDate.of(1899, 12, 30).atStartOfDay();

  private enum Order {
    YMD,
    /** The user has said so, and 24-Jan-13 is then no longer the 24th. */
    STATED_YMD,
    DMY,
    MDY
  }

  /** The spellings to choose from. Times without an offset are in {@code zone}. */
  static List<TimeSpelling> candidates(@Nullable String format, ZoneId zone) {
    if (format != null) {
      return List.of(named(format, zone));
    }
    Instant latest = Instant.now().plus(Duration.ofDays(366));
    var unix = new TimeSpelling(UNIX_TIME, text -> recentUnixTime(text, latest));
    return List.of(
        new TimeSpelling("ymd", text -> written(text, Order.YMD, zone)),
        named("dmy", zone),
        named("mdy", zone),
        unix);
  }

  /** Whether the text is a time, or a range of times, in any of these spellings. */
  static boolean anyReads(List<TimeSpelling> spellings, String text) {
    String start = TimeRanges.start(text);
    try {
      return spellings.stream()
          .anyMatch(each -> each.read(text) != null || each.read(start) != null);
    } catch (UnclearTimeException _) {
      return true;
    }
  }

  /** What the text means in those of the spellings that read it clearly. */
  static List<Moment> readings(List<TimeSpelling> spellings, String text) {
    var moments = new ArrayList<Moment>();
    for (TimeSpelling spelling : spellings) {
      try {
        Stream.ofNullable(spelling.read(text)).forEach(moments::add);
      } catch (UnclearTimeException _) {
        // The survey reports it, with its line.
      }
    }
    return moments;
  }

  /**
   * Null if the text is not a time in this spelling.
   *
   * @throws UnclearTimeException for a local time that a clock change skips, or an unclear zone
   */
  @Nullable Moment read(String text) {
    try {
      return reader.apply(text);
    } catch (DateTimeException | ArithmeticException | NumberFormatException notATime) {
      return null;
    }
  }

  static final class UnclearTimeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnclearTimeException(String message) {
      super(message);
    }
  }

  private static TimeSpelling named(String format, ZoneId zone) {
    Integer digits = UNITS.get(format);
    if (digits != null) {
      return new TimeSpelling(format, text -> unixTime(text, digits));
    }
    return switch (format) {
      case "ymd", "dmy", "mdy" -> {
        Order order =
            format.equals("ymd")
                ? Order.STATED_YMD
                : Order.valueOf(format.toUpperCase(Locale.ROOT));
        yield new TimeSpelling(format, text -> written(text, order, zone));
      }
      case "excel" -> new TimeSpelling(format, text -> spreadsheetDays(text, zone));
      default -> {
        DateTimeFormatter pattern = TimePattern.of(format);
        yield new TimeSpelling(format, text -> patterned(text, pattern, zone));
      }
    };
  }

  private static @Nullable Moment written(String text, Order order, ZoneId zone) {
    Matcher parts = WRITTEN.matcher(text);
    if (!parts.matches()) {
      Matcher compact = COMPACT.matcher(text);
      return compact.matches() ? compact(compact, zone) : null;
    }
    LocalDate date = date(parts.group(1), parts.group(2), parts.group(3), parts.group(4), order);
    if (date == null) {
      return null;
    }
    int hour = number(parts.group(5));
    if (parts.group(9) != null && parts.group(12) != null) {
      return null;
    }
    String half = parts.group(9) != null ? parts.group(9) : parts.group(12);
    if (half != null) {
      ChronoField.CLOCK_HOUR_OF_AMPM.checkValidValue(hour);
      hour = hour % 12 + (Character.toUpperCase(half.charAt(0)) == 'P' ? 12 : 0);
    }
    String fraction = Objects.requireNonNullElse(parts.group(8), "");
    int nanos = number(fraction + "0".repeat(9 - fraction.length()));
    LocalDateTime time = onDay(date, hour, number(parts.group(6)), number(parts.group(7)), nanos);
    return parts.group(11) != null && parts.group(10).isEmpty()
        ? inOwnZone(time, ZoneId.of(parts.group(11)), zone)
        : at(time, parts.group(10), zone);
  }

  /** 24:00 is the end of the day. */
  private static LocalDateTime onDay(LocalDate date, int hour, int minute, int second, int nanos) {
    return hour == 24 && minute + second + nanos == 0
        ? date.plusDays(1).atStartOfDay()
        : date.atTime(hour, minute, second, nanos);
  }

  /** The order decides only what the text leaves open. */
  private static @Nullable LocalDate date(
      String first, String mark, String second, String third, Order order) {
    if (Character.isLetter(first.charAt(0))) {
      return date(third, first, second);
    }
    if (first.length() == 4) {
      return date(first, second, third);
    }
    if (Character.isLetter(second.charAt(0))) {
      boolean yearFirst = order == Order.STATED_YMD && third.length() <= 2;
      return yearFirst ? date(first, second, third) : date(third, second, first);
    }
    // Those who write dots put the day first.
    return switch (order) {
      case YMD, STATED_YMD ->
          third.length() == 2 && !mark.equals(".") ? date(first, second, third) : null;
      case DMY -> date(third, second, first);
      case MDY -> mark.equals(".") ? null : date(third, first, second);
    };
  }

  private static @Nullable LocalDate date(String year, String month, String day) {
    if (year.length() != 2 && year.length() != 4) {
      return null;
    }
    int full = year.length() == 4 ? number(year) : TimePattern.fullYear(number(year));
    return LocalDate.of(full, month(month), number(day));
  }

  private static int month(String text) {
    if (Character.isLetter(text.charAt(0))) {
      for (Month month : Month.values()) {
        if (month.name().regionMatches(true, 0, text, 0, text.length())) {
          return month.getValue();
        }
      }
    }
    return number(text);
  }

  private static Moment compact(Matcher parts, ZoneId zone) {
    var date = LocalDate.of(number(parts.group(1)), number(parts.group(2)), number(parts.group(3)));
    LocalDateTime time =
        onDay(date, number(parts.group(4)), number(parts.group(5)), number(parts.group(6)), 0);
    return at(time, parts.group(7), zone);
  }

  private static @Nullable Moment patterned(String text, DateTimeFormatter pattern, ZoneId zone) {
    TemporalAccessor parsed = pattern.parse(text);
    // The formatter takes 30 February for the month's last day. Its strict style refuses 24:00.
    TemporalAccessor written = pattern.parseUnresolved(text, new ParsePosition(0));
    boolean endOfDay =
        written.isSupported(ChronoField.HOUR_OF_DAY)
            && written.getLong(ChronoField.HOUR_OF_DAY) == 24;
    LocalDate day = LocalDate.from(parsed).minusDays(endOfDay ? 1 : 0);
    if (written.isSupported(ChronoField.DAY_OF_MONTH)
        && written.getLong(ChronoField.DAY_OF_MONTH) != day.getDayOfMonth()) {
      return null;
    }
    if (written.isSupported(ChronoField.OFFSET_SECONDS)
        && parsed.isSupported(ChronoField.INSTANT_SECONDS)) {
      return Moment.of(Instant.from(parsed));
    }
    boolean dateOnly =
        !parsed.isSupported(ChronoField.HOUR_OF_DAY)
            && !parsed.isSupported(ChronoField.HOUR_OF_AMPM);
    LocalDateTime time =
        LocalDate.from(parsed).atTime(dateOnly ? LocalTime.MIDNIGHT : LocalTime.from(parsed));
    ZoneId own = parsed.query(TemporalQueries.zone());
    if (own == null) {
      return at(time, null, zone);
    }
    boolean certain =
        own instanceof ZoneOffset
            || UNIVERSAL.matcher(text).find()
            || (own.getId().contains("/") && text.contains(own.getId()));
    return certain ? inOwnZone(time, own, zone) : byAbbreviation(time, text, zone);
  }

  /** Only in the zone of the whole file can the order of rows tell a repeated hour apart. */
  private static Moment inOwnZone(LocalDateTime time, ZoneId own, ZoneId zone) {
    Moment moment = at(time, null, own);
    if (moment.isRepeated() && !own.equals(zone)) {
      throw new UnclearTimeException(
          "a clock change repeats %s in %s; give times with their offset, or --zone %2$s"
              .formatted(time, own));
    }
    return moment;
  }

  /** IST and BST each name several zones, and Java would pick one. So the user says which. */
  private static Moment byAbbreviation(LocalDateTime time, String text, ZoneId zone) {
    for (ZoneOffset offset : zone.getRules().getValidOffsets(time)) {
      ZonedDateTime zoned = ZonedDateTime.ofStrict(time, offset, zone);
      for (DateTimeFormatter style : ZONE_NAMES) {
        if (Pattern.compile("(?<!\\p{L})" + Pattern.quote(style.format(zoned)) + "(?!\\p{L})")
            .matcher(text)
            .find()) {
          return Moment.of(zoned.toInstant());
        }
      }
    }
    throw new UnclearTimeException(
        ("the zone in %s can mean several offsets; give the region that uses it on that day, as in"
                + " --zone Europe/Berlin, or put it in quotes in --time-format and give --zone +01:00")
            .formatted(TransferException.quote(text)));
  }

  /** As {@link ZoneId#of}, but also as people write offsets: utc-5:00. */
  static ZoneId zone(String name) {
    return ZoneId.of(
        ANY_OFFSET.matcher(name).matches()
            ? BEFORE_SHORT_HOUR.matcher(name.toUpperCase(Locale.ROOT)).replaceFirst("0")
            : name);
  }

  private static Moment at(LocalDateTime time, @Nullable String offset, ZoneId zone) {
    if (offset != null && !offset.isEmpty()) {
      return Moment.of(time.atZone(zone(offset)).toInstant());
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.isEmpty()) {
      throw new UnclearTimeException(
          ("a clock change skips %s in %s; give times with their offset, or a fixed"
                  + " --zone such as +01:00")
              .formatted(time, zone));
    }
    return new Moment(time.toInstant(offsets.getFirst()), time.toInstant(offsets.getLast()));
  }

  /** Since 2001, the number of digits tells the unit. Far ahead, they more likely spell a date. */
  private static @Nullable Moment recentUnixTime(String text, Instant latest) {
    int digits = text.split("[.,]", 2)[0].length();
    Moment time =
        digits >= 10 && digits % 3 == 1 && text.charAt(0) > '0'
            ? unixTime(text, 19 - digits)
            : null;
    return time == null || time.earlier().isAfter(latest) ? null : time;
  }

  private static @Nullable Moment unixTime(String text, int digitsToNanos) {
    return NUMBER.matcher(text).matches()
        ? Moment.of(
            Instant.EPOCH.plusNanos(
                decimal(text).movePointRight(digitsToNanos).toBigInteger().longValueExact()))
        : null;
  }

  /** Spreadsheets print too few digits for anything finer than a second. */
  private static @Nullable Moment spreadsheetDays(String text, ZoneId zone) {
    return NUMBER.matcher(text).matches()
        ? at(
            SPREADSHEET_DAY_ZERO.plusSeconds(Math.round(decimal(text).doubleValue() * 86_400)),
            null,
            zone)
        : null;
  }

  private static BigDecimal decimal(String text) {
    return new BigDecimal(text.replace(',', '.'));
  }

  private static int number(@Nullable String digits) {
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
