package io.tallow.engine.object;

import io.tallow.engine.series.Mask;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.ObjectName;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What deletes and updates have added to a manifest.
 *
 * <p>A mask names the objects that it applies to, so their order does not matter to it. A rewrite
 * leaves the hidden values out of its new objects, and a mask ends with the last object it names.
 *
 * @param staged a correction that is stored but not in effect, if there is one
 */
public record Corrections(List<Applied> masks, @Nullable Staged staged) {
  static final Corrections NONE = new Corrections(List.of(), null);

  /** A mask, the objects that it applies to, and about when it was made. */
  public record Applied(Mask mask, Set<ObjectName> objects, long atNanos) {}

  /**
   * A correction that awaits the coordinator's decision.
   *
   * @param tableId another table's means that it came with a backup, and will never be decided
   * @param read the objects that the region had when the correction began. It takes its place after
   *     their runs, so they are not compacted meanwhile.
   * @param rows the objects that hold the new values
   * @param isWrite see {@code Correction.Listed}. It is stored last, where 0.5.0 does not look.
   */
  public record Staged(
      long id,
      long tableId,
      Set<ObjectName> read,
      List<Applied> masks,
      List<StoredObject> rows,
      boolean isWrite) {
    public Staged withRows(List<StoredObject> others) {
      return new Staged(id, tableId, read, masks, others, isWrite);
    }

    /** Returns at least the times at which it changes rows. */
    public TimeSet times() {
      return TimeSet.unionOf(masks.stream().flatMap(each -> each.mask.cover().times()))
          .plus(Manifest.timesOf(rows));
    }
  }

  public List<Applied> of(StoredObject object) {
    return masks.isEmpty()
        ? masks
        : masks.stream().filter(each -> each.objects.contains(object.name())).toList();
  }

  /** Returns the memory that the covers of its masks take, the staged ones included. */
  public long maskBytes() {
    return Stream.concat(masks.stream(), staged == null ? Stream.empty() : staged.masks.stream())
        .mapToLong(each -> each.mask.cover().heapBytes())
        .sum();
  }

  List<StoredObject> stagedRows() {
    return staged == null ? List.of() : staged.rows;
  }

  /** Forgets the objects that are not among these. */
  Corrections within(List<StoredObject> objects) {
    if (masks.isEmpty()) {
      return this;
    }
    Set<ObjectName> names = namesOf(objects.stream());
    List<Applied> left = new ArrayList<>();
    for (Applied each : masks) {
      Set<ObjectName> masked = new LinkedHashSet<>(each.objects);
      masked.retainAll(names);
      if (!masked.isEmpty()) {
        left.add(new Applied(each.mask, masked, each.atNanos));
      }
    }
    return new Corrections(left, staged);
  }

  public static Set<ObjectName> namesOf(Stream<StoredObject> objects) {
    return objects.map(StoredObject::name).collect(Collectors.toCollection(LinkedHashSet::new));
  }

  byte[] encode() {
    ByteSink sink = new ByteSink(64);
    if (!masks.isEmpty() || staged != null) {
      writeMasks(masks, sink);
    }
    if (staged != null) {
      sink.putLong(staged.id);
      sink.putLong(staged.tableId);
      writeNames(staged.read, sink);
      writeMasks(staged.masks, sink);
      Manifest.write(staged.rows, sink);
      if (staged.isWrite) {
        sink.putByte(1);
      }
    }
    return sink.toArray();
  }

  static Corrections decode(byte[] section, RegionObjects folder, PageCache cache) {
    if (section.length == 0) {
      return NONE;
    }
    ByteSource source = new ByteSource(section, 0);
    List<Applied> masks = readMasks(source);
    return new Corrections(
        masks,
        source.position() == section.length
            ? null
            : new Staged(
                source.getLong(),
                source.getLong(),
                readNames(source),
                readMasks(source),
                Manifest.read(source, folder, cache),
                source.position() < section.length));
  }

  private static void writeMasks(List<Applied> masks, ByteSink sink) {
    sink.putUnsigned(masks.size());
    for (Applied each : masks) {
      each.mask.writeTo(sink);
      writeNames(each.objects, sink);
      sink.putLong(each.atNanos);
    }
  }

  private static List<Applied> readMasks(ByteSource source) {
    List<Applied> masks = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      masks.add(new Applied(Mask.readFrom(source), readNames(source), source.getLong()));
    }
    return masks;
  }

  private static void writeNames(Set<ObjectName> names, ByteSink sink) {
    sink.putUnsigned(names.size());
    for (ObjectName name : names) {
      sink.putUnsigned(name.epoch());
      sink.putUnsigned(name.sequence());
    }
  }

  private static Set<ObjectName> readNames(ByteSource source) {
    Set<ObjectName> names = new LinkedHashSet<>();
    for (int left = source.getCount(); left > 0; left--) {
      names.add(new ObjectName(source.getUnsigned(), source.getUnsigned()));
    }
    return names;
  }
}
