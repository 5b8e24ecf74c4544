package io.tallow.engine.series;

import io.tallow.model.KeyRange;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.concurrent.TimeUnit;

/** The keys and times that some stored rows span, all included, and how many they are. */
public record Extent(
    long firstKey, long lastKey, long minTime, long maxTime, long seriesCount, long rowCount) {
  public static double rowsPerMinute(double rows, long minTime, long maxTime) {
    return rows / Math.max(1, ((double) maxTime - minTime) / TimeUnit.MINUTES.toNanos(1));
  }

  public double rowsPerSeriesMinute() {
    return rowsPerMinute((double) rowCount / seriesCount, minTime, maxTime);
  }

  public KeyRange keys() {
    return new KeyRange(firstKey, lastKey);
  }

  /** Returns the extent of these rows and of others whose series follow them. */
  public Extent followedBy(Extent next) {
    return new Extent(
        firstKey,
        next.lastKey,
        Math.min(minTime, next.minTime),
        Math.max(maxTime, next.maxTime),
        seriesCount + next.seriesCount,
        rowCount + next.rowCount);
  }

  public void writeTo(ByteSink sink) {
    sink.putLong(firstKey);
    sink.putLong(lastKey);
    sink.putLong(minTime);
    sink.putUnsigned(maxTime - minTime);
    sink.putUnsigned(seriesCount);
    sink.putUnsigned(rowCount);
  }

  public static Extent readFrom(ByteSource source) {
    long firstKey = source.getLong();
    long lastKey = source.getLong();
    long minTime = source.getLong();
    long maxTime = minTime + source.getUnsigned();
    return new Extent(
        firstKey, lastKey, minTime, maxTime, source.getUnsigned(), source.getUnsigned());
  }

  public boolean overlaps(Extent other) {
    return firstKey <= other.lastKey
        && lastKey >= other.firstKey
        && minTime <= other.maxTime
        && maxTime >= other.minTime;
  }
}
