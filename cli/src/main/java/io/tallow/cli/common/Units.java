package io.tallow.cli.common;

import io.tallow.wire.Address;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the values of options that are more than a word or a number. */
public final class Units {
  private static final Pattern AMOUNT = Pattern.compile("([0-9]{1,6}) ?([a-z]+)");
  private static final Pattern ADDRESS = Pattern.compile("([^\\s/]+):([0-9]{1,5})");
  private static final int MAX_PORT = 65_000;

  private Units() {}

  /** Reads {@code 500ms}, {@code 2s}, {@code 15m}, {@code 1h} or {@code 14d}. */
  public static final class ToDuration implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      var units =
          Map.of(
              "ms",
              ChronoUnit.MILLIS,
              "s",
              ChronoUnit.SECONDS,
              "m",
              ChronoUnit.MINUTES,
              "h",
              ChronoUnit.HOURS,
              "d",
              ChronoUnit.DAYS);
      return amount(text, units, Duration::of, "a time such as 500ms, 2s, 15m or 1h");
    }
  }

  /** Reads {@code 512m} or {@code 4g} as megabytes. */
  public static final class ToMegabytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      var units = Map.of("m", 1L, "mb", 1L, "g", 1024L, "gb", 1024L);
      return amount(text, units, (count, unit) -> count * unit, "a size such as 512m or 4g");
    }
  }

  /** Reads {@code host:port}. */
  public static final class ToAddress implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      Matcher matcher = ADDRESS.matcher(text.strip());
      if (!matcher.matches()) {
        throw new TypeConversionException("'" + text + "' is not an address such as db1:4100");
      }
      return new Address(matcher.group(1), new ToPort().convert(matcher.group(2)));
    }
  }

  /** Reads a port, which must leave room for those that a node opens above it. */
  public static final class ToPort implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      int port = text.matches("[0-9]{1,5}") ? Integer.parseInt(text) : 0;
      if (port < 1 || port > MAX_PORT) {
        throw new TypeConversionException("'" + text + "' is not a port from 1 to " + MAX_PORT);
      }
      return port;
    }
  }

  private static <U, T> T amount(
      String text, Map<String, U> units, BiFunction<Long, U, T> combine, String expected) {
    Matcher matcher = AMOUNT.matcher(text.toLowerCase(Locale.ROOT));
    U unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null || Long.parseLong(matcher.group(1)) == 0) {
      throw new TypeConversionException("'" + text + "' is not " + expected);
    }
    return combine.apply(Long.parseLong(matcher.group(1)), unit);
  }
}
