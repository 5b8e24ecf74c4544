package io.tallow.wire.layout;

import io.tallow.model.version.Tagged;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record: a tag and a value for each component that is not null, zero or false, and then a zero.
 * A reader refuses a tag that it does not know, unless that is a hint's, so nothing is misread.
 *
 * <p>Its public methods are for the generated {@link RecordCodec}s, and name components by
 * position.
 */
public final class RecordLayout extends Layout {
  private static final int END = 0;
  private static final int HINT = 1;

  /** With the two bits around it, a tag fits three bytes. */
  private static final int HASH_BITS = 18;

  private final Class<?> type;
  private final RecordCodec codec;
  private final int[] tags;
  private final Layout[] layouts;

  RecordLayout(Class<?> type) {
    this.type = type;
    codec = RecordCodec.of(type);
    RecordComponent[] declared = type.getRecordComponents();
    tags = new int[declared.length];
    layouts = new Layout[declared.length];

    for (int i = 0; i < declared.length; i++) {
      tags[i] = tagOf(Tagged.of(declared[i]));
      layouts[i] = Layout.of(declared[i].getGenericType());
    }
    if (Arrays.stream(tags).distinct().count() < declared.length) {
      throw new IllegalArgumentException("two components of " + type + " have the same tag");
    }
  }

  @Override
  void write(Sink out, Object value) {
    codec.write(this, out, value);
    out.number(END);
  }

  public void put(Sink out, int position, long value) {
    if (value != 0) {
      int mark = begin(out, position);
      out.number(value);
      end(out, mark);
    }
  }

  public void put(Sink out, int position, int value) {
    put(out, position, (long) value);
  }

  public void put(Sink out, int position, boolean value) {
    put(out, position, value ? 1L : 0L);
  }

  public void put(Sink out, int position, double value) {
    if (Double.doubleToRawLongBits(value) != 0) {
      put(out, position, (Object) value);
    }
  }

  public void put(Sink out, int position, @Nullable Object value) {
    if (value != null) {
      int mark = begin(out, position);
      layouts[position].write(out, value);
      end(out, mark);
    }
  }

  /** A hint states its length, so that a reader can skip it. Gives 0 for any other component. */
  private int begin(Sink out, int position) {
    out.number(tags[position]);
    return isHint(tags[position]) ? out.beginSpan() : 0;
  }

  private static void end(Sink out, int mark) {
    if (mark != 0) {
      out.endSpan(mark);
    }
  }

  @Override
  Object read(Source in) {
    return codec.read(this, in);
  }

  /** Reads a tag, and gives the position of its component, or -1 at the record's end. */
  public int next(Source in, int previous) {
    for (long tag = in.number(); tag != END; tag = in.number()) {
      int end = isHint(tag) ? in.beginSpan() : -1;
      int found = find(tag, previous + 1);
      if (found >= 0) {
        return found;
      } else if (!isHint(tag)) {
        throw Choices.unknown("component of " + type.getSimpleName());
      }
      in.endSpan(end);
    }
    return -1;
  }

  public long getLong(Source in, int position) {
    return in.number();
  }

  public int getInt(Source in, int position) {
    return (int) in.number();
  }

  public boolean getBoolean(Source in, int position) {
    return in.number() != 0;
  }

  public double getDouble(Source in, int position) {
    return (double) getObject(in, position);
  }

  public Object getObject(Source in, int position) {
    return layouts[position].read(in);
  }

  /** The sender nearly always has the same order, so the search starts behind the last find. */
  private int find(long tag, int from) {
    for (int i = from; i < from + tags.length; i++) {
      int index = i < tags.length ? i : i - tags.length;
      if (tags[index] == tag) {
        return index;
      }
    }
    return -1;
  }

  private static int tagOf(Tagged component) {
    int hash = (component.tag().hashCode() * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
    return (1 << (HASH_BITS + 1)) | (hash << 1) | (component.hint() ? HINT : 0);
  }

  private static boolean isHint(long tag) {
    return (tag & HINT) != 0;
  }
}
