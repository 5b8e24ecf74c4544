package io.tallow.engine.object;

import java.util.List;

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

  public long minTime() {
    return Manifest.minTimeOf(objects);
  }

  public static List<StoredObject> objectsOf(List<Run> runs) {
    return runs.stream().flatMap(run -> run.objects.stream()).toList();
  }
}
