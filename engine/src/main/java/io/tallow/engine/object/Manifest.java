package io.tallow.engine.object;

import io.tallow.engine.RegionObjects;
import io.tallow.model.ObjectName;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.ArrayList;
import java.util.List;

/** The stored list of a region's runs, oldest first. Later runs win over earlier ones. */
public final class Manifest {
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
    ByteSource source = new ByteSource(Frames.checked(bytes, name), Frames.CONTENTS);
    List<Run> runs = new ArrayList<>();
    for (int runsLeft = source.getCount(); runsLeft > 0; runsLeft--) {
      long firstFlush = source.getLong();
      long lastFlush = source.getLong();
      List<StoredObject> objects = new ArrayList<>();
      for (int objectsLeft = source.getCount(); objectsLeft > 0; objectsLeft--) {
        ObjectName object = new ObjectName(source.getUnsigned(), source.getUnsigned());
        objects.add(new StoredObject(object, ObjectSummary.readFrom(source), folder, cache));
      }
      runs.add(new Run(objects, firstFlush, lastFlush));
    }
    return runs;
  }
}
