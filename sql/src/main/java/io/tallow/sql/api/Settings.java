package io.tallow.sql.api;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.sql.syntax.Errors;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What SET changes and SHOW shows. Names are in lower case. */
public final class Settings {
  /** The PostgreSQL release whose behaviour is followed. Drivers choose features by it. */
  public static final String SERVER_VERSION = "15.0";

  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry("application_name", ""),
          Map.entry("client_encoding", "UTF8"),
          Map.entry("client_min_messages", "notice"),
          Map.entry("datestyle", "ISO, MDY"),
          Map.entry("extra_float_digits", "1"),
          Map.entry("integer_datetimes", "on"),
          Map.entry("intervalstyle", "postgres"),
          Map.entry("search_path", "public"),
          Map.entry("server_encoding", "UTF8"),
          Map.entry("server_version", SERVER_VERSION),
          Map.entry("server_version_num", "150000"),
          Map.entry("session_authorization", "tallow"),
          Map.entry("standard_conforming_strings", "on"),
          Map.entry("statement_timeout", "0"),
          Map.entry("timezone", "UTC"),
          Map.entry("transaction_isolation", "read committed"));

  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?i)(?:utc|gmt)?([+-])(\\d\\d?)(?::(\\d\\d))?");
  private static final int LONGEST_VALUE = 1024;

  private final Map<String, String> values = new HashMap<>();
  private final Map<String, String> atConnection = new HashMap<>();
  private ZoneId zone = ZoneOffset.UTC;
  private long timeoutNanos;

  /** A zone by name. As in PostgreSQL, an offset given as a name counts westwards. */
  public static ZoneId zoneNamed(String name) {
    Matcher posix = POSIX_OFFSET.matcher(name);
    if (!posix.matches()) {
      return Timestamps.zone(name);
    }
    String sign = posix.group(1).equals("+") ? "-" : "+";
    String hours = posix.group(2).length() == 1 ? "0" + posix.group(2) : posix.group(2);
    return Timestamps.zone(sign + hours + ":" + Objects.requireNonNullElse(posix.group(3), "00"));
  }

  public static boolean exists(String name) {
    return DEFAULTS.containsKey(name);
  }

  public String get(String name) {
    String fallback = DEFAULTS.get(name);
    if (fallback == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return values.getOrDefault(name, fallback);
  }

  /** Sets a value that RESET returns to. */
  public void setAtConnection(String name, String value) {
    set(name, value);
    atConnection.put(name, value);
  }

  /** A null value restores the default. */
  public void set(String name, @Nullable String newValue) {
    String current = get(name);
    String value =
        newValue != null
            ? newValue
            : atConnection.getOrDefault(name, DEFAULTS.getOrDefault(name, ""));
    if (value.length() > LONGEST_VALUE) {
      throw Errors.pastLimit("a setting is longer than " + LONGEST_VALUE + " characters");
    }
    switch (name) {
      case "timezone" ->
          zone =
              value.matches("[+-]?\\d\\d?")
                  ? Timestamps.zone(value.matches("\\d+") ? "+" + value : value)
                  : zoneNamed(value);
      case "statement_timeout" ->
          timeoutNanos = Interval.parse(value.matches("\\d+") ? value + "ms" : value).totalNanos();
      case "application_name",
          "client_min_messages",
          "extra_float_digits",
          "session_authorization" -> {}
      default -> {
        if (!meansTheSame(name, value.toLowerCase(Locale.ROOT), current)) {
          throw Errors.unsupported("a " + name + " other than " + current);
        }
        return;
      }
    }
    values.put(name, value);
  }

  private static boolean meansTheSame(String name, String value, String current) {
    return switch (name) {
      // psql asks for SQL_ASCII in the C locale, which means that bytes pass unchanged.
      case "client_encoding" -> value.matches("'?(utf-?8|unicode|sql_ascii)'?");
      case "datestyle" -> value.contains("iso");
      case "search_path" -> value.contains("public");
      default -> value.equalsIgnoreCase(current);
    };
  }

  public void resetAll() {
    List.copyOf(values.keySet()).forEach(name -> set(name, null));
  }

  public ZoneId zone() {
    return zone;
  }

  /** The session's time limit, which can only be below the server's. */
  public Duration statementTimeout(Duration serverLimit) {
    return timeoutNanos > 0 && timeoutNanos < serverLimit.toNanos()
        ? Duration.ofNanos(timeoutNanos)
        : serverLimit;
  }
}
