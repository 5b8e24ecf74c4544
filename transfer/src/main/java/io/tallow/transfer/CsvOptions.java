package io.tallow.transfer;

import io.tallow.sql.syntax.TypeName;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** What the user says about a CSV file. The rest is worked out from the file. */
final class CsvOptions {
  static final List<String> USUAL_MISSING =
      List.of("NaN", "nan", "NAN", "NA", "N/A", "n/a", "#N/A", "NULL", "null", "None", "-", "\\N");

  private static final Pattern COMMA_BETWEEN_DIGITS = Pattern.compile("\\d,\\d");

  /** The other options apply to Parquet too. */
  static final List<String> ONLY_FOR_CSV =
      List.of(
          "--time-format",
          "--period",
          "--dash",
          "--header",
          "--header-lines",
          "--no-quotes",
          "--multiline",
          "--separator",
          "--decimal",
          "--missing",
          "--encoding");

  @Option(
      names = "--time",
      paramLabel = "COLUMN",
      description = "The column of times, or several that make one, such as Date,Time.")
  @Nullable String time;

  @Option(
      names = "--period",
      paramLabel = "COLUMN=MINUTES",
      description = "A column that numbers each date's periods from 1, such as Period=30.")
  @Nullable String period;

  @Option(names = "--no-time", description = "The table has no time column; --tags is its key.")
  boolean noTime;

  @Option(
      names = "--tags",
      split = ",",
      paramLabel = "COLUMN",
      description = "The columns that name a series, such as farm,turbine.")
  List<String> tags = new ArrayList<>();

  @Option(
      names = "--without-tags",
      split = ",",
      paramLabel = "TAG",
      description = "Tags of the table that the file lacks. Its rows get no value for them.")
  List<String> withoutTags = new ArrayList<>();

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description = "dmy, mdy, ymd, s, ms, us, ns, excel, or a pattern such as 'dd.MM.yy HH:mm'.")
  @Nullable String timeFormat;

  @Option(
      names = "--zone",
      converter = ZoneName.class,
      description = "The zone of times that name none. Default: UTC.")
  @Nullable ZoneId zone;

  @Option(
      names = "--repeated-hour",
      paramLabel = "earlier|later",
      description = "For times that a clock change repeats, where the rows' order does not tell.")
  RepeatedHours.@Nullable Choice repeatedHour;

  @Option(
      names = "--dash",
      paramLabel = "range|offset",
      description = "What 00:00-01:00 is. A range is dated by its start.")
  TimeRanges.@Nullable Dash dash;

  @Option(names = "--header", paramLabel = "LINE", description = "The line of column names.")
  @Nullable Integer header;

  @Option(
      names = "--header-lines",
      paramLabel = "COUNT",
      description = "How many lines the names take. Their parts are joined by underscores.")
  int headerLines = 1;

  @Option(names = "--no-quotes", description = "Read quotes as plain text.")
  boolean noQuotes;

  @Option(names = "--multiline", description = "Accept quoted cells whose lines look like rows.")
  boolean multiline;

  @Option(names = "--separator", paramLabel = "CHARACTER", description = "Between cells.")
  @Nullable Character separator;

  @Option(names = "--decimal", paramLabel = "point|comma", description = "The decimal mark.")
  @Nullable NumberStyle decimal;

  @Option(
      names = "--missing",
      paramLabel = "TEXT[,TEXT...]",
      description = "More ways to write 'no value', beside NaN, NA, NULL, - and the like.")
  private List<String> missingLists = new ArrayList<>();

  @Option(
      names = "--types",
      split = ",(?! *\\d+\\))",
      splitSynopsisLabel = ",",
      converter = {CommandLine.UseDefaultConverter.class, ColumnTypes.class},
      paramLabel = "COLUMN=TYPE",
      description = "Types for new columns, as in SQL: double, bigint, numeric, text and so on.")
  Map<String, TypeName> types = new HashMap<>();

  @Option(
      names = "--merge",
      description = "Let later rows win over those of the same tags and time.")
  boolean merge;

  @Option(
      names = "--skip-bad-rows",
      description =
          "Leave out rows whose time is refused, and CSV rows with no time or a wrong length.")
  boolean skipBadRows;

  /** For a new table. Only {@link ColumnKinds} set these. */
  String newTimeName = "time";

  @Nullable String firstTag;

  boolean hasTypeLine;

  /** Whether {@link #header} is a default, and not the word of the user or of a type line. */
  boolean headerAssumed;

  static final class ZoneName implements ITypeConverter<ZoneId> {
    @Override
    public ZoneId convert(String name) {
      try {
        return TimeSpelling.zone(name.strip());
      } catch (DateTimeException _) {
        throw new TypeConversionException(
            TransferException.quote(name)
                + " is no zone; give a region such as Europe/Berlin, or an offset such as -05:00");
      }
    }
  }

  List<String> missing() {
    return missingLists.stream().flatMap(list -> Stream.of(list.split(","))).toList();
  }

  /** Call it for a file with decimal commas, where -9999,0 may be one mark or two. */
  void requireClearMissing() throws TransferException {
    for (String list : missingLists) {
      if (COMMA_BETWEEN_DIGITS.matcher(list).find()) {
        throw new TransferException(
            ("--missing %s may be one number or two; write a fraction with a point, or repeat the"
                    + " option for each number")
                .formatted(TransferException.quote(list)));
      }
    }
  }

  ZoneId zoneOrUtc() {
    return zone == null ? ZoneOffset.UTC : zone;
  }

  List<TimeSpelling> timeSpellings() {
    return TimeSpelling.candidates(noTime ? null : timeFormat, zoneOrUtc());
  }

  /** Whether the user has said that a column is a tag or a field. */
  boolean names(String column) {
    Stream<String> periods =
        period == null ? Stream.empty() : Stream.of(period.replaceFirst("=\\d+$", ""));
    return Stream.of(tags.stream(), types.keySet().stream(), periods)
        .flatMap(each -> each)
        .anyMatch(each -> each.strip().equalsIgnoreCase(column));
  }
}
