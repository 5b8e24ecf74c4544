package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group of each of a series' minutes. Neighbouring series often share a key, and so those
 * groups.
 */
final class MinuteGroups {
  private static final int UNKNOWN = -1;

  private final GroupTable groups;
  private final Expression.@Nullable Bucket bucket;
  private int[] groupOfMinute = {};
  private int lastKey = UNKNOWN;
  private long lastStart;

  MinuteGroups(GroupTable groups, Expression.@Nullable Bucket bucket) {
    this.groups = groups;
    this.bucket = bucket;
  }

  /**
   * Starts the groups of those in a range of minutes that have rows, and returns them by minute.
   */
  int[] of(int key, MinuteStates minutes, int from, int to) {
    if (key != lastKey || minutes.start() != lastStart || groupOfMinute.length < to) {
      groupOfMinute = groupOfMinute.length < to ? new int[minutes.minutes()] : groupOfMinute;
      Arrays.fill(groupOfMinute, UNKNOWN);
      lastKey = key;
      lastStart = minutes.start();
    }
    int[] known = groupOfMinute;
    long[] seconds = minutes.seconds;
    int group = UNKNOWN;
    long start = 0;
    for (int minute = from; minute < to; minute++) {
      if (known[minute] == UNKNOWN && seconds[minute] != 0) {
        long time = minutes.timeOf(minute);
        if (group == UNKNOWN) {
          start = bucket == null ? 0 : bucket.floor(time);
          group = groups.numberOf(key, start);
        } else if (bucket != null && !BucketRuns.within(time, start, bucket.width())) {
          start = BucketRuns.bucketAfter(start, time, bucket);
          group = groups.numberOf(key, start);
        }
        known[minute] = group;
      }
    }
    return known;
  }
}
