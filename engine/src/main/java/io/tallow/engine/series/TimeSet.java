package io.tallow.engine.series;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** An immutable set of times, held as ascending ranges that do not touch each other. */
public record TimeSet(List<Range> ranges) {
  public static final TimeSet NONE = new TimeSet(List.of());

  /** Both times are included. */
  public record Range(long first, long last) {}

  public static TimeSet of(long first, long last) {
    return first > last ? NONE : new TimeSet(List.of(new Range(first, last)));
  }

  /** Takes ranges in any order, which may overlap. */
  public static TimeSet unionOf(Stream<Range> some) {
    List<Range> joined = new ArrayList<>();
    some.sorted(Comparator.comparingLong(Range::first))
        .forEachOrdered(next -> {
          if (joined.isEmpty()
              || (next.first > joined.getLast().last && next.first - 1 > joined.getLast().last)) {
            joined.add(next);
          } else if (next.last > joined.getLast().last) {
            joined.add(new Range(joined.removeLast().first, next.last));
          }
        });
    return new TimeSet(joined);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns its earliest time, or {@code Long.MAX_VALUE} if it is empty. */
  public long first() {
    return isEmpty() ? Long.MAX_VALUE : ranges.getFirst().first;
  }

  /** Returns its latest time, or {@code Long.MIN_VALUE} if it is empty. */
  public long last() {
    return isEmpty() ? Long.MIN_VALUE : ranges.getLast().last;
  }

  /** Returns its total length. */
  public double nanos() {
    // The differences are unsigned.
    return ranges.stream().mapToDouble(each -> 2.0 * ((each.last - each.first) >>> 1) + 1).sum();
  }

  public TimeSet plus(TimeSet other) {
    return unionOf(Stream.concat(ranges.stream(), other.ranges.stream()));
  }

  public TimeSet within(long first, long last) {
    return new TimeSet(
        ranges.stream()
            .map(each -> new Range(Math.max(first, each.first), Math.min(last, each.last)))
            .filter(each -> each.first <= each.last)
            .toList());
  }

  public TimeSet minus(TimeSet other) {
    return complement().plus(other).complement();
  }

  public TimeSet complement() {
    List<Range> gaps = new ArrayList<>();
    long next = Long.MIN_VALUE;
    for (Range each : ranges) {
      if (each.first > next) {
        gaps.add(new Range(next, each.first - 1));
      }
      next = each.last + 1;
    }
    if (last() < Long.MAX_VALUE) {
      gaps.add(new Range(next, Long.MAX_VALUE));
    }
    return new TimeSet(gaps);
  }

  /** Fills the shortest gaps, until it has no more than so many ranges. */
  public TimeSet inAtMost(int count) {
    if (ranges.size() <= count) {
      return this;
    }
    Stream<Range> filled =
        complement().within(first(), last()).ranges.stream()
            .sorted(Comparator.comparingDouble(gap -> (double) gap.last - gap.first))
            .limit((long) ranges.size() - count);
    return unionOf(Stream.concat(ranges.stream(), filled));
  }

  public void writeTo(ByteSink sink) {
    sink.putUnsigned(ranges.size());
    for (Range each : ranges) {
      sink.putLong(each.first);
      sink.putUnsigned(each.last - each.first);
    }
  }

  public static TimeSet readFrom(ByteSource source) {
    List<Range> ranges = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      long first = source.getLong();
      ranges.add(new Range(first, first + source.getUnsigned()));
    }
    return new TimeSet(ranges);
  }
}
