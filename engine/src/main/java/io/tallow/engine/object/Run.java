package io.tallow.engine.object;

import io.tallow.engine.series.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The output of one flush or compaction: objects that have no value in common.
 *
 * @param firstFlush the wall-clock time of the oldest flush merged into it
 * @param lastFlush that of the newest
 */
public record Run(List<StoredObject> objects, long firstFlush, long lastFlush) {
  public long weight() {
    return objects.stream().mapToLong(object -> object.summary().weight()).sum();
  }

  /** Returns about the mean weight of a series. One may go on from each object into the next. */
  public long weightPerSeries() {
    long series = objects.stream().mapToLong(object -> object.extent().seriesCount() - 1).sum();
    return weight() / (series + 1);
  }

  public long minTime() {
    return objects.stream().mapToLong(object -> object.extent().minTime()).min().orElseThrow();
  }

  public static long minTimeOf(List<Run> runs) {
    return runs.stream().mapToLong(Run::minTime).min().orElse(Long.MAX_VALUE);
  }

  public static List<StoredObject> objectsOf(List<Run> runs) {
    return runs.stream().flatMap(run -> run.objects.stream()).toList();
  }

  /** Returns the runs with only some of their objects, and without those that have none left. */
  public static List<Run> keeping(List<Run> runs, Predicate<Extent> wanted) {
    List<Run> kept = new ArrayList<>();
    for (Run run : runs) {
      List<StoredObject> objects =
          run.objects.stream().filter(object -> wanted.test(object.extent())).toList();
      if (!objects.isEmpty()) {
        kept.add(new Run(objects, run.firstFlush, run.lastFlush));
      }
    }
    return kept;
  }
}
