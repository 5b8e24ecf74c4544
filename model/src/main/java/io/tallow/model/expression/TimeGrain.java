package io.tallow.model.expression;

import io.tallow.model.expression.Expression.Constant;
import java.time.Instant;
import java.time.zone.ZoneRules;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds buckets of one width within which no key of a group changes. For days or months in Paris
 * those are hours. Time-weighted aggregates and rollups are cut at such buckets, and then added up
 * by the keys.
 */
public final class TimeGrain {
  /** By then every zone was a whole number of minutes from Greenwich. */
  public static final long MODERN_ZONES =
      Instant.parse("1973-01-01T00:00:00Z").getEpochSecond() * Timestamps.SECOND;

  private final Expression time;
  private final Instant from;
  private final Set<Expression.Bucket> plain = new HashSet<>();
  private boolean hasOthers;
  private long width;

  private TimeGrain(Expression time, long from) {
    this.time = time;
    this.from = Instant.EPOCH.plusNanos(from);
  }

  /**
   * Returns null if no key depends on the time, and a width of 1 if a key may change at any time.
   * The buckets hold from {@link #MODERN_ZONES} on.
   */
  public static Expression.@Nullable Bucket of(Collection<Expression> keys, Expression time) {
    return of(keys, time, MODERN_ZONES);
  }

  /** The same for buckets that also hold from an earlier time on. They may be a second wide. */
  public static Expression.@Nullable Bucket of(
      Collection<Expression> keys, Expression time, long from) {
    TimeGrain grain = new TimeGrain(time, Math.min(from, MODERN_ZONES));
    keys.forEach(grain::add);
    Expression any = new Expression.Column(0, ValueType.TIMESTAMP);
    if (grain.plain.size() == 1 && !grain.hasOthers) {
      Expression.Bucket only = grain.plain.iterator().next();
      return new Expression.Bucket(any, only.width(), only.origin());
    }
    return grain.width == 0 ? null : new Expression.Bucket(any, grain.width, 0);
  }

  private void add(Expression key) {
    if (key.equals(time)) {
      width = 1;
      hasOthers = true;
    }
    Long offset = key.children().isEmpty() ? null : offsetOf(key.children().getFirst());
    long step = offset == null ? 0 : stepOf(key);
    Expression.Bucket local = shortLocalBucket(key, time);
    if (offset != null && step != 0) {
      width = gcd(width, gcd(step, offset));
      if (key instanceof Expression.Bucket bucket && offset == 0) {
        plain.add(bucket);
      } else {
        hasOthers = true;
      }
    } else if (local != null) {
      add(local);
    } else {
      key.children().forEach(this::add);
    }
  }

  /** If the value is a reading of the time, a divisor of its every offset from UTC; else null. */
  private @Nullable Long offsetOf(Expression value) {
    if (value.equals(time)) {
      return 0L;
    }
    if (!(value instanceof Expression.Call call) || !call.type().isTimestamp()) {
      return null;
    }
    Long inner = offsetOf(call.argument(0));
    if (inner == null || call.operation() == Operation.CAST) {
      return inner;
    }
    if (!(call.arguments().getLast() instanceof Constant operand) || !operand.hasValue()) {
      return null;
    }
    return switch (call.operation()) {
      case ADD -> gcd(inner, operand.asLong());
      case TO_LOCAL -> gcd(inner, offsetsOf(Timestamps.zone(operand.asText()).getRules()));
      default -> null;
    };
  }

  private long offsetsOf(ZoneRules zone) {
    long seconds = zone.getOffset(from).getTotalSeconds();
    for (var change : zone.getTransitions()) {
      if (change.getInstant().isAfter(from)) {
        seconds = gcd(seconds, change.getOffsetAfter().getTotalSeconds());
      }
    }
    return seconds * Timestamps.SECOND;
  }

  /** A function of a reading changes only at multiples of this. Zero if that is not known. */
  private static long stepOf(Expression function) {
    if (function instanceof Expression.Bucket bucket) {
      return gcd(bucket.width(), bucket.origin());
    }
    if (!(function instanceof Expression.Call call)) {
      return 0;
    }
    return switch (call.operation()) {
      case MONTH_BUCKET -> Timestamps.DAY;
      case CAST -> call.type() == ValueType.DATE ? Timestamps.DAY : 0;
      case EXTRACT ->
          switch (((Constant) call.argument(1)).asText()) {
            case "second", "epoch", "julian" -> 0;
            case "minute" -> Timestamps.MINUTE;
            case "hour" -> Timestamps.HOUR;
            default -> Timestamps.DAY;
          };
      default -> 0;
    };
  }

  private static long gcd(long one, long other) {
    return other == 0 ? Math.abs(one) : gcd(other, one % other);
  }

  /** Whether a value is the time itself, or the start of a bucket that the time lies in. */
  public static boolean isStartOfBucket(Expression value, Expression time) {
    return isStartOfBucket(value, time, null);
  }

  /** The value is a reading in this zone, or an instant if that is null. */
  private static boolean isStartOfBucket(
      Expression value, Expression time, @Nullable Expression zone) {
    if (value instanceof Expression.Bucket bucket) {
      return isStartOfBucket(bucket.input(), time, zone);
    }
    if (!(value instanceof Expression.Call call)) {
      return zone == null && value.equals(time);
    }
    Expression operand = call.argument(0);
    return switch (call.operation()) {
      case CAST, MONTH_BUCKET -> isStartOfBucket(operand, time, zone);
      case FROM_LOCAL, FIRST_AT_LOCAL ->
          zone == null && isStartOfBucket(operand, time, call.argument(1));
      case TO_LOCAL -> call.argument(1).equals(zone) && isStartOfBucket(operand, time, null);
      default -> zone == null && shortLocalBucket(call, time) != null;
    };
  }

  /** A short bucket in a zone is the time, less how far its reading is into the bucket. */
  public static Expression.@Nullable Bucket shortLocalBucket(Expression key, Expression time) {
    return key instanceof Expression.Call start
            && start.operation() == Operation.SUBTRACT
            && start.argument(0).equals(time)
            && start.argument(1) instanceof Expression.Call into
            && into.operation() == Operation.SUBTRACT
            && into.argument(1) instanceof Expression.Bucket local
            && local.input().equals(into.argument(0))
        ? local
        : null;
  }
}
