package io.tallow.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.AlterAction.SetTtl;
import io.tallow.model.Database;
import io.tallow.model.TtlOrigin;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the options of WITH and SET. Whatever is left unread is refused by name. */
final class Options {
  private static final int LONGEST_YEAR = 366;
  private static final int LONGEST_MONTH = 31;

  /**
   * Every number needs its unit, or a place in a whole clock time. A lone m is minutes to
   * PostgreSQL and months to many people, so it passes only after hours, as in 1h30m.
   */
  private static final Pattern CLEAR_UNITS =
      Pattern.compile(
          "(?i)\\s*+(?:p\\S++|(?:[\\s,+]*+(?:\\d++\\s++)?\\d++:\\d\\d:[\\d.]++"
              + "|[\\s,+]*+[\\d.]++\\s*+(?:h\\s*+[\\d.]++m(?![a-z])|(?!m(?![a-z]))[a-z]++)){1,12})\\s*+");

  private final Map<String, String> unread;

  Options(Map<String, String> written) {
    this.unread = new LinkedHashMap<>(written);
  }

  Database.OptionChanges database() {
    var changes =
        new Database.OptionChanges(
            read("auto_create", Options::truth),
            read("ttl", text -> length("ttl", text)),
            count("regions", 1),
            number("max_series", 0, Long.MAX_VALUE),
            number("max_samples_per_second", 0, Long.MAX_VALUE),
            count("max_concurrent_queries", 0),
            read("max_future", text -> length("max_future", text)),
            read("statement_timeout", text -> length("statement_timeout", text)),
            read("undrop_window", Options::window));
    refuseOthers(
        "auto_create, ttl, regions, max_series, max_samples_per_second, max_concurrent_queries, max_future, statement_timeout, undrop_window");
    return changes;
  }

  /** A table's TTL. Without the option, it keeps its rows for ever. */
  SetTtl ttl(LongSupplier ofDatabase) {
    SetTtl ttl =
        read(
            "ttl",
            text ->
                text.equalsIgnoreCase("default")
                    ? new SetTtl(ofDatabase.getAsLong(), TtlOrigin.DATABASE)
                    : new SetTtl(length("ttl", text)));
    return requireNonNullElse(ttl, new SetTtl(0));
  }

  /** The count of a table's regions, or 0 if none is stated. */
  int regions() {
    return requireNonNullElse(count("regions", 1), 0);
  }

  void refuseOthers(String known) {
    if (!unread.isEmpty()) {
      throw Errors.invalid(
          "option \"%s\" cannot be set here; these can: %s"
              .formatted(unread.keySet().iterator().next(), known));
    }
  }

  private <T> @Nullable T read(String name, Function<String, T> reader) {
    String text = unread.remove(name);
    return text == null ? null : reader.apply(text);
  }

  /** For a TTL "forever" is the same as none. Here it would be the opposite. */
  private static long window(String text) {
    if (text.equalsIgnoreCase("forever")) {
      throw Errors.invalid("undrop_window must be a length of time, or 'none'");
    }
    return length("undrop_window", text);
  }

  private static boolean truth(String text) {
    return ValueText.parse(ValueType.BOOLEAN, text, ZoneOffset.UTC).asLong() != 0;
  }

  /** Rows cannot be brought back, so a length that is open to doubt is refused or rounded up. */
  static long length(String option, String text) {
    if (List.of("none", "forever", "null", "0").contains(text.toLowerCase(Locale.ROOT))) {
      return 0;
    }
    Interval length = CLEAR_UNITS.matcher(text).matches() ? Interval.parse(text) : null;
    if (length == null || length.totalNanos() < 0) {
      throw Errors.invalid(
          option
              + " must be a length of time with a unit that is clear, such as '30 days', or 'none'");
    }
    long days = length.months() / 12 * LONGEST_YEAR + length.months() % 12 * LONGEST_MONTH;
    return new Interval(0, days + length.days(), length.nanos()).totalNanos();
  }

  private @Nullable Integer count(String name, int least) {
    Long value = number(name, least, Integer.MAX_VALUE);
    return value == null ? null : value.intValue();
  }

  private @Nullable Long number(String name, long least, long most) {
    return read(
        name,
        text -> {
          long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
          if (value < least || value > most) {
            throw Errors.invalid(
                "option \"" + name + "\" must be a whole number, at least " + least);
          }
          return value;
        });
  }
}
