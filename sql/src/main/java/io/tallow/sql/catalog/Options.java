package io.tallow.sql.catalog;

import io.tallow.model.Database;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads the options of WITH and SET. Whatever is left unread is refused by name. */
final class Options {
  private final Map<String, String> unread;

  Options(Map<String, String> written) {
    this.unread = new LinkedHashMap<>(written);
  }

  Database.Options database(Database.Options current) {
    String autoCreate = unread.remove("auto_create");
    Database.Options options =
        new Database.Options(
            autoCreate == null
                ? current.autoCreate()
                : ValueText.parse(ValueType.BOOLEAN, autoCreate, ZoneOffset.UTC).asLong() != 0,
            ttl(current.ttlNanos()),
            regions(current.regions()),
            number("max_series", 0, Long.MAX_VALUE, current.maxSeries()),
            number("max_samples_per_second", 0, Long.MAX_VALUE, current.maxSamplesPerSecond()),
            (int)
                number(
                    "max_concurrent_queries",
                    0,
                    Integer.MAX_VALUE,
                    current.maxConcurrentQueries()));
    refuseOthers(
        "auto_create, ttl, regions, max_series, max_samples_per_second, max_concurrent_queries");
    return options;
  }

  /** Nanoseconds, or 0 to keep rows for ever. */
  long ttl(long absent) {
    String text = unread.remove("ttl");
    if (text == null) {
      return absent;
    }
    if (List.of("none", "forever", "null", "0").contains(text.toLowerCase(Locale.ROOT))) {
      return 0;
    }
    // A bare number would be seconds, and would silently drop nearly every row.
    long nanos = text.matches("[\\d.\\s]+") ? -1 : Interval.parse(text).totalNanos();
    if (nanos < 0) {
      throw Errors.invalid(
          "ttl must be a length of time with a unit, such as '30 days', or 'none'");
    }
    return nanos;
  }

  int regions(int absent) {
    return (int) number("regions", 1, Integer.MAX_VALUE, absent);
  }

  void refuseOthers(String known) {
    if (!unread.isEmpty()) {
      throw Errors.invalid(
          "option \"%s\" cannot be set here; these can: %s"
              .formatted(unread.keySet().iterator().next(), known));
    }
  }

  private long number(String name, long least, long most, long absent) {
    String text = unread.remove(name);
    if (text == null) {
      return absent;
    }
    long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
    if (value < least || value > most) {
      throw Errors.invalid("option \"" + name + "\" must be a whole number, at least " + least);
    }
    return value;
  }
}
