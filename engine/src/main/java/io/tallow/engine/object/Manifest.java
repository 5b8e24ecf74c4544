package io.tallow.engine.object;

import io.tallow.engine.RegionObjects;
import io.tallow.model.ObjectName;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The stored list of a region's runs, oldest first. Later runs win over earlier ones. */
public final class Manifest {
  private record ListedRun(
      Map<ObjectName, ObjectSummary> objects, long firstFlush, long lastFlush) {}

  private Manifest() {}

  public static byte[] encode(List<Run> runs) {
    ByteSink sink = Frames.open(new ByteSink(256));
    sink.putUnsigned(runs.size());
    for (Run run : runs) {
      sink.putLong(run.firstFlush());
      sink.putLong(run.lastFlush());
      sink.putUnsigned(run.objects().size());
      for (StoredObject object : run.objects()) {
        sink.putUnsigned(object.name().epoch());
        sink.putUnsigned(object.name().sequence());
        object.summary().writeTo(sink);
      }
    }
    return Frames.close(sink);
  }

  public static List<Run> decode(
      ObjectName name, byte[] bytes, RegionObjects folder, PageCache cache) {
    List<Run> runs = new ArrayList<>();
    for (ListedRun run : read(name, bytes)) {
      List<StoredObject> objects = new ArrayList<>();
      run.objects()
          .forEach(
              (object, summary) -> objects.add(new StoredObject(object, summary, folder, cache)));
      runs.add(new Run(objects, run.firstFlush(), run.lastFlush()));
    }
    return runs;
  }

  /** Returns the earliest time in the listed objects, or {@code Long.MAX_VALUE}. */
  public static long oldestTime(ObjectName name, byte[] bytes) {
    return read(name, bytes).stream()
        .flatMap(run -> run.objects().values().stream())
        .mapToLong(summary -> summary.extent().minTime())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static List<ListedRun> read(ObjectName name, byte[] bytes) {
    ByteSource source = new ByteSource(Frames.checked(bytes, name), Frames.CONTENTS);
    List<ListedRun> runs = new ArrayList<>();
    for (int runsLeft = source.getCount(); runsLeft > 0; runsLeft--) {
      long firstFlush = source.getLong();
      long lastFlush = source.getLong();
      Map<ObjectName, ObjectSummary> objects = new LinkedHashMap<>();
      for (int objectsLeft = source.getCount(); objectsLeft > 0; objectsLeft--) {
        ObjectName object = new ObjectName(source.getUnsigned(), source.getUnsigned());
        objects.put(object, ObjectSummary.readFrom(source));
      }
      runs.add(new ListedRun(objects, firstFlush, lastFlush));
    }
    return runs;
  }
}
