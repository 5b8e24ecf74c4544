package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The functions that read several rows: what each takes and gives. */
final class Calls {
  /** The aggregates, the selectors, and then the transformations. */
  enum Kind {
    COUNT,
    DISTINCT,
    INTEGRAL,
    MEAN,
    MEDIAN,
    MODE,
    SPREAD,
    STDDEV,
    SUM,
    FIRST,
    LAST,
    MIN,
    MAX,
    PERCENTILE,
    SAMPLE,
    TOP,
    BOTTOM,
    CUMULATIVE_SUM,
    DERIVATIVE,
    NON_NEGATIVE_DERIVATIVE,
    DIFFERENCE,
    NON_NEGATIVE_DIFFERENCE,
    ELAPSED,
    MOVING_AVERAGE;

    /** Whether it picks stored rows, whose times and other columns can be shown. */
    boolean selects() {
      return compareTo(FIRST) >= 0 && compareTo(BOTTOM) <= 0;
    }

    /** Whether it follows a series, of rows or of another function's buckets. */
    boolean transforms() {
      return compareTo(CUMULATIVE_SUM) >= 0;
    }

    /** Whether it subtracts each value from the next. */
    boolean subtracts() {
      return compareTo(DERIVATIVE) >= 0 && compareTo(NON_NEGATIVE_DIFFERENCE) <= 0;
    }

    /** Whether it gives at most one value for a bucket, and fill() gives one to the others. */
    boolean isFilled() {
      return switch (this) {
        case DISTINCT, INTEGRAL, SAMPLE, TOP, BOTTOM -> false;
        default -> !transforms();
      };
    }

    boolean takes(Type type) {
      return switch (this) {
        case COUNT, DISTINCT, MODE, FIRST, LAST, SAMPLE, ELAPSED -> true;
        case MIN, MAX -> type != Type.STRING && type != Type.TAG;
        default -> type.isNumber() || !type.isKnown();
      };
    }

    Type gives(Type input) {
      return switch (this) {
        case COUNT, ELAPSED -> Type.INTEGER;
        case INTEGRAL, MEAN, MEDIAN, STDDEV, DERIVATIVE, NON_NEGATIVE_DERIVATIVE, MOVING_AVERAGE ->
            Type.FLOAT;
        default -> input == Type.TAG ? Type.STRING : input;
      };
    }
  }

  private static final Map<String, Kind> BY_NAME =
      Arrays.stream(Kind.values())
          .collect(Collectors.toUnmodifiableMap(k -> k.name().toLowerCase(Locale.ROOT), k -> k));

  private static final Pattern LEFT_OUT =
      Pattern.compile(
          "holt_winters(_with_fit)?|(double_|triple_)?exponential_moving_average|relative_strength_index"
              + "|triple_exponential_derivative|kaufmans_(efficiency_ratio|adaptive_moving_average)"
              + "|chande_momentum_oscillator");

  private Calls() {}

  static Kind kindOf(Expr.Call call) {
    Kind kind = BY_NAME.get(call.name());
    if (kind == null) {
      throw LEFT_OUT.matcher(call.name()).matches()
          ? Errors.unsupported(call.name() + "()")
          : Errors.invalid("undefined function " + call.name() + "()");
    }
    return kind;
  }

  static Expr inputOf(Expr.Call call) {
    return call.arguments().getFirst();
  }

  /** The name that a call reads, through any calls within it. */
  static Expr.Ref fieldOf(Expr value) {
    return value instanceof Expr.Call call ? fieldOf(inputOf(call)) : (Expr.Ref) value;
  }

  /** What a call's transformations start from: an aggregate, a selector or a name. */
  static Expr baseOf(Expr value) {
    return value instanceof Expr.Call call && kindOf(call).transforms()
        ? baseOf(inputOf(call))
        : value;
  }

  static Type typeOf(Expr value) {
    return value instanceof Expr.Call call
        ? kindOf(call).gives(typeOf(inputOf(call)))
        : ((Expr.Ref) value).type();
  }

  /** The names between the field and the count of {@code top} or {@code bottom}. */
  static List<Expr> tagsOf(Expr.Call call) {
    List<Expr> all = call.arguments();
    boolean has = call.name().equals("top") || call.name().equals("bottom");
    return has && all.size() > 2 ? all.subList(1, all.size() - 1) : List.of();
  }

  /** The last argument of a call that has been checked, as a count. */
  static long countOf(Expr.Call call) {
    return ((Expr.Literal) call.arguments().getLast()).value().asLong();
  }

  static double percentOf(Expr.Call call) {
    return ((Constant) Build.real(((Expr.Literal) call.arguments().getLast()).value())).asDouble();
  }

  static long unitOf(Expr.Call call, long usual) {
    return call.arguments().getLast() instanceof Expr.Duration(long nanos) ? nanos : usual;
  }

  static void requireArguments(Expr.Call call, int fewest, int most) {
    int count = call.arguments().size();
    if (count < fewest || count > most) {
      throw Errors.invalid(
          "invalid number of arguments for %s, expected %s, got %d"
              .formatted(
                  call.name(),
                  fewest == most
                      ? fewest
                      : count < fewest ? "at least " + fewest : "at most " + most,
                  count));
    }
  }

  /**
   * Checks a call whose names are resolved. Its own buckets are those that it has not inherited.
   */
  static void check(Expr.Call call, boolean hasBuckets, boolean hasOwnBuckets) {
    Kind kind = kindOf(call);
    checkOptions(call, kind);
    Expr input = inputOf(call);
    if (input instanceof Expr.Call inner && kind.transforms() && !Scalars.isMath(inner)) {
      if (!hasBuckets) {
        throw Errors.invalid(call.name() + " aggregate requires a GROUP BY interval");
      }
      check(inner, hasBuckets, hasOwnBuckets);
    } else if (input instanceof Expr.Call inner
        && kind == Kind.COUNT
        && inner.name().equals("distinct")) {
      check(inner, hasBuckets, hasOwnBuckets);
    } else if (!(input instanceof Expr.Ref)) {
      throw Errors.invalid("expected field argument in " + call.name() + "()");
    } else if (kind.transforms() && hasOwnBuckets) {
      throw Errors.invalid("aggregate function required inside the call to " + call.name());
    }
    Type type = typeOf(input);
    // A measurement's tag is no field, so there the call finds no values.
    if (!kind.takes(type) && type != Type.TAG) {
      throw Errors.invalid(
          call.name() + "() cannot take a field of type " + type.name().toLowerCase(Locale.ROOT));
    }
  }

  private static void checkOptions(Expr.Call call, Kind kind) {
    switch (kind) {
      case PERCENTILE -> {
        requireArguments(call, 2, 2);
        if (!(call.arguments().getLast() instanceof Expr.Literal(Constant percent))
            || !percent.type().isNumber()) {
          throw badOption(call, "a number");
        }
      }
      case TOP, BOTTOM, SAMPLE, MOVING_AVERAGE -> {
        requireArguments(call, 2, kind == Kind.TOP || kind == Kind.BOTTOM ? 256 : 2);
        int least = kind == Kind.MOVING_AVERAGE ? 2 : 1;
        if (!(call.arguments().getLast() instanceof Expr.Literal(Constant count))
            || count.type() != ValueType.BIGINT
            || count.asLong() < least) {
          throw badOption(call, "an integer of at least " + least);
        }
        if (!tagsOf(call).stream().allMatch(Expr.Ref.class::isInstance)) {
          throw Errors.invalid("only fields or tags are allowed in " + call.name() + "()");
        }
      }
      case INTEGRAL, DERIVATIVE, NON_NEGATIVE_DERIVATIVE, ELAPSED -> {
        requireArguments(call, 1, 2);
        if (call.arguments().size() == 2 && unitOf(call, 0) <= 0) {
          throw badOption(call, "a positive duration");
        }
      }
      default -> requireArguments(call, 1, 1);
    }
  }

  private static TallowException badOption(Expr.Call call, String expected) {
    return Errors.invalid("the last argument of " + call.name() + "() must be " + expected);
  }
}
