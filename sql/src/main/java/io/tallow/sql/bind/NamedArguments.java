package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts the arguments of a call that names some of them into their places. */
final class NamedArguments {
  /** The names of PostgreSQL's and of TimescaleDB's parameters. */
  private static final Map<String, List<String>> PARAMETERS =
      Map.of(
          "time_bucket",
          List.of("bucket_width", "ts", "timezone", "origin", "offset"),
          "time_bucket_gapfill",
          List.of("bucket_width", "ts", "timezone", "start", "finish"),
          "locf",
          List.of("value", "prev", "treat_null_as_missing"),
          "date_bin",
          List.of("stride", "source", "origin"),
          "make_date",
          List.of("year", "month", "day"),
          "make_time",
          List.of("hour", "min", "sec"),
          "make_timestamp",
          List.of("year", "month", "mday", "hour", "min", "sec"),
          "make_timestamptz",
          List.of("year", "month", "mday", "hour", "min", "sec"),
          "make_interval",
          List.of("years", "months", "weeks", "days", "hours", "mins", "secs"));

  private NamedArguments() {}

  static Syntax.Call positional(Syntax.Call call) {
    boolean hasDefaults = call.name().equals("make_interval") && call.arguments().size() < 7;
    if (TimeWeightedCalls.NAMES.contains(call.name())
        || (!hasDefaults
            && call.arguments().stream().noneMatch(Syntax.NamedArgument.class::isInstance))) {
      return call;
    }
    List<String> names = PARAMETERS.getOrDefault(call.name(), List.of());
    Map<String, Syntax> given = new HashMap<>();
    for (Syntax argument : call.arguments()) {
      String name =
          argument instanceof Syntax.NamedArgument named
              ? named.name()
              : given.size() < names.size() ? names.get(given.size()) : null;
      if (name == null || !names.contains(name)) {
        throw mistake(call, names.isEmpty() ? "takes no named arguments" : "takes only " + names);
      }
      if (given.put(name, argument instanceof Syntax.NamedArgument named ? named.value() : argument)
          != null) {
        throw mistake(call, "was given \"" + name + "\" twice");
      }
    }
    if (call.hasAggregateClause()
        || given.containsKey("start") != given.containsKey("finish")
        || (given.containsKey("origin") && given.containsKey("offset"))) {
      throw mistake(call, "cannot take these arguments together");
    }
    if (call.name().equals("locf")) {
      given.putIfAbsent("prev", Syntax.Untyped.NULL);
    }
    List<Syntax> arguments = new ArrayList<>();
    for (String name : names) {
      Syntax value = given.getOrDefault(name, hasDefaults ? new Syntax.Numeral("0") : null);
      if (value != null) {
        arguments.add(typed(name, value));
      } else if (names.indexOf(name) < 2) {
        throw mistake(call, "needs \"" + name + "\"");
      }
    }
    return Syntax.Call.of(call.name(), arguments);
  }

  /**
   * The one argument that a call may name, or null. It has no place, so it can follow any number of
   * the others.
   */
  static @Nullable Syntax option(Syntax.Call call, String name) {
    Syntax value = null;
    for (Syntax argument : call.arguments()) {
      if (argument instanceof Syntax.NamedArgument named) {
        if (!named.name().equals(name)) {
          throw mistake(call, "takes only \"" + name + "\" by name");
        }
        if (value != null) {
          throw mistake(call, "was given \"" + name + "\" twice");
        }
        value = named.value();
      }
    }
    return value;
  }

  /** The call's name and the arguments that it does not name. */
  static Syntax.Call unnamed(Syntax.Call call) {
    return Syntax.Call.of(
        call.name(),
        call.arguments().stream().filter(each -> !(each instanceof Syntax.NamedArgument)).toList());
  }

  /** A place can stand for several parameters, which only their types tell apart. */
  private static Syntax typed(String name, Syntax value) {
    return name.equals("offset") ? new Syntax.Cast(value, TypeName.of("interval")) : value;
  }

  private static TallowException mistake(Syntax.Call call, String problem) {
    return new TallowException(ErrorCode.UNKNOWN_FUNCTION, call.name() + "() " + problem);
  }
}
