package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A {@link MinuteWindow} as bytes. The states keep the cells that they have in memory and in a
 * scan's result, so both directions are little more than a copy.
 *
 * @param columnIds the fields that its totals read
 * @param isWhole false if some farms were left without totals for lack of room
 */
public record WindowCopy(ByteSink bytes, List<Integer> columnIds, boolean isWhole) {
  private static final int IS_MIXED = 1;
  private static final int HAS_TAGS = 2;
  private static final int HAS_INPUT = 1;
  private static final int HAS_ORDER = 2;

  /** Call it under the window's lock. */
  static WindowCopy of(MinuteWindow window, IntPredicate keepsColumn, long mostBytes, long now) {
    List<Measure> measures =
        window.allFarms().stream()
            .flatMap(farm -> farm.totals.stream())
            .map(totals -> totals.measure)
            .distinct()
            .filter(each -> each.field() == Measure.TIME || keepsColumn.test(columnIdOf(each)))
            .toList();
    ByteSink sink = new ByteSink((int) Math.min(window.heapBytes(), mostBytes));
    ScanPlan.Table table = window.table;
    sink.putSigned(table.timeColumnId());
    sink.putSigned(table.firstTagId());
    sink.putUnsigned(table.tagIds().size());
    table.tagIds().forEach(sink::putUnsigned);
    sink.putByte(table.hasLostTags() ? 1 : 0);
    sink.putLong(window.lastMinute());
    sink.putLong(window.latestTime);
    sink.putUnsigned(measures.size());
    measures.forEach(measure -> write(measure.aggregate(), sink));
    write(window.others, measures, now, sink);
    sink.putUnsigned(window.farms.size());
    boolean isWhole = true;
    for (var each : window.farms.entrySet()) {
      FarmMinutes farm = each.getValue();
      if (sink.size() + farm.heapBytes() > mostBytes) {
        isWhole = false;
        // It stays listed with its times, or it would count as a farm without rows.
        farm = new FarmMinutes(0);
        System.arraycopy(each.getValue().latest, 0, farm.latest, 0, IN_WINDOW);
      }
      sink.putLong(each.getKey());
      write(farm, measures, now, sink);
    }
    List<Integer> columnIds =
        measures.stream()
            .filter(each -> each.field() != Measure.TIME)
            .map(WindowCopy::columnIdOf)
            .distinct()
            .toList();
    return new WindowCopy(sink, columnIds, isWhole);
  }

  private static int columnIdOf(Measure measure) {
    return FieldKind.columnId(measure.field());
  }

  /** The window is not yet charged to the memory. No row may have been applied since the copy. */
  static MinuteWindow read(
      byte[] bytes, MinuteMemory memory, Room room, KeyRange range, WriteHistory writes) {
    ByteSource source = new ByteSource(bytes, 0);
    var table =
        new ScanPlan.Table(
            (int) source.getSigned(),
            (int) source.getSigned(),
            Stream.generate(source::getCount).limit(source.getCount()).toList(),
            source.getByte() == 1);
    var window =
        new MinuteWindow(memory, room, range, table, source.getLong(), writes, source.getLong());
    List<Measure> measures = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      int timeId = table.timeColumnId();
      measures.add(requireNonNull(Measure.of(readAggregate(source, timeId), timeId)));
    }
    long now = memory.now();
    read(window, window.others, measures, now, source);
    for (int left = source.getCount(); left > 0; left--) {
      FarmMinutes farm = new FarmMinutes(now);
      window.farms.put(source.getLong(), farm);
      read(window, farm, measures, now, source);
    }
    return window;
  }

  private static void write(Aggregate aggregate, ByteSink sink) {
    writeName(aggregate.function(), sink);
    sink.putByte(
        (aggregate.input() == null ? 0 : HAS_INPUT) | (aggregate.order() == null ? 0 : HAS_ORDER));
    if (aggregate.input() instanceof Expression.Column column) {
      sink.putUnsigned(column.id());
      writeName(column.type(), sink);
    }
  }

  private static Aggregate readAggregate(ByteSource source, int timeId) {
    var function = Aggregate.Function.valueOf(new String(readSized(source), US_ASCII));
    int parts = source.getByte();
    return new Aggregate(
        function,
        (parts & HAS_INPUT) == 0
            ? null
            : new Expression.Column(
                source.getCount(), ValueType.valueOf(new String(readSized(source), US_ASCII))),
        (parts & HAS_ORDER) == 0 ? null : new Expression.Column(timeId, ValueType.TIMESTAMP));
  }

  private static void write(FarmMinutes farm, List<Measure> measures, long now, ByteSink sink) {
    ByteInterner.Strings series = farm.series.strings();
    sink.putUnsigned(series.size());
    for (int number = 0; number < series.size(); number++) {
      sink.putSized(series.text(), series.offset(number), series.length(number));
    }
    byte[] tags = farm.someTags;
    sink.putByte((farm.isMixed ? IS_MIXED : 0) | (tags == null ? 0 : HAS_TAGS));
    if (tags != null) {
      sink.putSized(tags, 0, tags.length);
    }
    sink.putUnsigned(farm.capacity);
    write(farm.latest, IN_WINDOW, sink);
    write(farm.seconds.states.cells(), cellsOf(farm, farm.seconds), sink);
    List<Totals> kept = farm.totals.stream().filter(t -> measures.contains(t.measure)).toList();
    sink.putUnsigned(kept.size());
    for (Totals totals : kept) {
      sink.putUnsigned(measures.indexOf(totals.measure));
      sink.putLong(totals.current);
      sink.putLong(now - totals.usedAt);
      write(totals.states.cells(), cellsOf(farm, totals), sink);
    }
  }

  private static void read(
      MinuteWindow window, FarmMinutes farm, List<Measure> measures, long now, ByteSource source) {
    for (int left = source.getCount(); left > 0; left--) {
      int length = source.getCount();
      var _ = farm.series.intern(source.array(), source.skip(length), length);
    }
    int marks = source.getByte();
    farm.isMixed = (marks & IS_MIXED) != 0;
    farm.someTags = (marks & HAS_TAGS) == 0 ? null : readSized(source);
    int capacity = source.getCount();
    if (capacity > farm.capacity) {
      farm.grow(capacity);
    }
    read(farm.latest, IN_WINDOW, source);
    read(farm.seconds.states.cells(), cellsOf(farm, farm.seconds), source);
    for (int left = source.getCount(); left > 0; left--) {
      Measure measure = measures.get(source.getCount());
      int input = window.inputs.numberOf(measure.field());
      var totals = new Totals(measure, input, capacity, source.getLong(), now - source.getLong());
      read(totals.states.cells(), cellsOf(farm, totals), source);
      farm.totals.add(totals);
    }
  }

  private static int cellsOf(FarmMinutes farm, Totals totals) {
    return Totals.groupOf(IN_WINDOW, 0, farm.capacity) * totals.states.bytesPerGroup() / Long.BYTES;
  }

  private static void write(long[] cells, int count, ByteSink sink) {
    sink.putUnsigned(count);
    longsAt(sink.reserve(count * Long.BYTES), sink.size()).put(cells, 0, count);
    sink.resize(sink.size() + count * Long.BYTES);
  }

  private static void read(long[] cells, int count, ByteSource source) {
    if (source.getCount() != count) {
      throw new IllegalArgumentException("the stored states have other cells");
    }
    longsAt(source.array(), source.skip(count * Long.BYTES)).get(cells, 0, count);
  }

  private static LongBuffer longsAt(byte[] bytes, int position) {
    return ByteBuffer.wrap(bytes).position(position).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }

  private static void writeName(Enum<?> value, ByteSink sink) {
    sink.putSized(value.name().getBytes(US_ASCII), 0, value.name().length());
  }

  private static byte[] readSized(ByteSource source) {
    int length = source.getCount();
    int start = source.skip(length);
    return Arrays.copyOfRange(source.array(), start, start + length);
  }
}
