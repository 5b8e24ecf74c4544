package io.tallow.wire.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Numbers, strings, arrays and lists. */
final class ValueLayouts {
  /** So few elements are quicker one by one than through the views of a buffer. */
  private static final int FEW = 8;

  private static final Layout TEXT =
      layout(String.class, (out, text) -> out.inline(text.getBytes(UTF_8)), Source::text);

  private static final Map<Class<?>, Layout> ALL =
      Map.ofEntries(
          Map.entry(Long.class, new Whole(false)),
          Map.entry(Integer.class, new Whole(true)),
          Map.entry(
              Boolean.class,
              layout(
                  Boolean.class,
                  (out, value) -> out.number(value ? 1 : 0),
                  in -> in.number() != 0)),
          Map.entry(
              Double.class,
              layout(
                  Double.class,
                  (out, value) -> out.reserve(Double.BYTES).putDouble(value),
                  in -> in.take(Double.BYTES).getDouble())),
          Map.entry(String.class, TEXT),
          Map.entry(byte[].class, layout(byte[].class, Sink::array, Source::array)),
          Map.entry(
              int[].class, layout(int[].class, ValueLayouts::writeInts, ValueLayouts::readInts)),
          Map.entry(
              long[].class,
              layout(long[].class, ValueLayouts::writeLongs, ValueLayouts::readLongs)),
          Map.entry(
              double[].class,
              layout(double[].class, ValueLayouts::writeDoubles, ValueLayouts::readDoubles)),
          Map.entry(
              boolean[].class,
              layout(boolean[].class, ValueLayouts::writeBooleans, ValueLayouts::readBooleans)),
          Map.entry(
              String[].class,
              layout(
                  String[].class,
                  (out, texts) -> writeAll(out, TEXT, Arrays.asList(texts)),
                  in -> readAll(in, TEXT).toArray(new String[0]))));

  private ValueLayouts() {}

  static Layout of(Class<?> type) {
    Layout layout = ALL.get(MethodType.methodType(type).wrap().returnType());
    if (layout == null) {
      throw new IllegalArgumentException("a message cannot hold a " + type);
    }
    return layout;
  }

  static Layout listOf(Layout element) {
    return new Layout() {
      @Override
      public void write(Sink out, Object value) {
        writeAll(out, element, (List<?>) value);
      }

      @Override
      public Object read(Source in) {
        return readAll(in, element);
      }
    };
  }

  /** Most values are longs or ints, so they go through no further function. */
  private static final class Whole extends Layout {
    private final boolean narrow;

    Whole(boolean narrow) {
      this.narrow = narrow;
    }

    @Override
    public void write(Sink out, Object value) {
      out.number(narrow ? (int) value : (long) value);
    }

    @Override
    public Object read(Source in) {
      return narrow ? (Object) (int) in.number() : (Object) in.number();
    }
  }

  private static <T> Layout layout(
      Class<T> type, BiConsumer<Sink, T> writer, Function<Source, T> reader) {
    return new Layout() {
      @Override
      public void write(Sink out, Object value) {
        writer.accept(out, type.cast(value));
      }

      @Override
      public Object read(Source in) {
        return reader.apply(in);
      }
    };
  }

  private static void writeAll(Sink out, Layout element, List<? extends @Nullable Object> values) {
    out.number(values.size());
    for (Object value : values) {
      element.writeNullable(out, value);
    }
  }

  private static List<@Nullable Object> readAll(Source in, Layout element) {
    int count = in.count();
    List<@Nullable Object> values = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      values.add(element.readNullable(in));
    }
    return values;
  }

  private static void writeInts(Sink out, int[] values) {
    out.number(values.length);
    if (values.length > FEW) {
      out.reserve(values.length * Integer.BYTES).asIntBuffer().put(values);
      return;
    }
    for (int value : values) {
      out.fixed(Integer.BYTES, value);
    }
  }

  private static int[] readInts(Source in) {
    int[] values = new int[in.count()];
    if (values.length > FEW) {
      in.take(values.length * Integer.BYTES).asIntBuffer().get(values);
      return values;
    }
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) in.fixed(Integer.BYTES);
    }
    return values;
  }

  private static void writeLongs(Sink out, long[] values) {
    out.number(values.length);
    if (values.length > FEW) {
      out.reserve(values.length * Long.BYTES).asLongBuffer().put(values);
      return;
    }
    for (long value : values) {
      out.fixed(Long.BYTES, value);
    }
  }

  private static long[] readLongs(Source in) {
    long[] values = new long[in.count()];
    if (values.length > FEW) {
      in.take(values.length * Long.BYTES).asLongBuffer().get(values);
      return values;
    }
    for (int i = 0; i < values.length; i++) {
      values[i] = in.fixed(Long.BYTES);
    }
    return values;
  }

  private static void writeDoubles(Sink out, double[] values) {
    out.number(values.length);
    out.reserve(values.length * Double.BYTES).asDoubleBuffer().put(values);
  }

  private static double[] readDoubles(Source in) {
    double[] values = new double[in.count()];
    in.take(values.length * Double.BYTES).asDoubleBuffer().get(values);
    return values;
  }

  private static void writeBooleans(Sink out, boolean[] values) {
    out.number(values.length);
    for (boolean value : values) {
      out.number(value ? 1 : 0);
    }
  }

  private static boolean[] readBooleans(Source in) {
    boolean[] values = new boolean[in.count()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.number() != 0;
    }
    return values;
  }
}
