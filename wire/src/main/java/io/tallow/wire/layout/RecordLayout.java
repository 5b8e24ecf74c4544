package io.tallow.wire.layout;

import io.tallow.model.version.Tagged;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record: a tag and a value for each component that is not null, zero or false, and then a zero.
 * A reader refuses a tag that it does not know, unless that is a hint's, so nothing is misread.
 */
final class RecordLayout extends Layout {
  private static final int END = 0;
  private static final int HINT = 1;

  /** With the two bits around it, a tag fits three bytes. */
  private static final int HASH_BITS = 18;

  private final Class<?> type;
  private final RecordAccess access;
  private final int[] tags;
  private final Layout[] layouts;
  private final @Nullable Object[] zeros;

  RecordLayout(Class<?> type) {
    this.type = type;
    access = RecordAccess.of(type);
    RecordComponent[] declared = type.getRecordComponents();
    tags = new int[declared.length];
    layouts = new Layout[declared.length];
    zeros = new Object[declared.length];
    for (int i = 0; i < declared.length; i++) {
      tags[i] = tagOf(Tagged.of(declared[i]));
      layouts[i] = Layout.of(declared[i].getGenericType());
      zeros[i] = Tagged.zeroOf(declared[i]);
    }
    if (Arrays.stream(tags).distinct().count() < declared.length) {
      throw new IllegalArgumentException("two components of " + type + " have the same tag");
    }
  }

  @Override
  void write(Sink out, Object value) {
    @Nullable Object[] parts = access.components(value);
    for (int i = 0; i < parts.length; i++) {
      Object part = parts[i];
      if (part == null || (zeros[i] != null && part.equals(zeros[i]))) {
        continue;
      }
      out.number(tags[i]);
      if (isHint(tags[i])) {
        int mark = out.beginSpan();
        layouts[i].write(out, part);
        out.endSpan(mark);
      } else {
        layouts[i].write(out, part);
      }
    }
    out.number(END);
  }

  @Override
  Object read(Source in) {
    @Nullable Object[] values = Arrays.copyOf(zeros, zeros.length);
    int next = 0;
    for (long tag = in.number(); tag != END; tag = in.number()) {
      int end = isHint(tag) ? in.beginSpan() : -1;
      int found = find(tag, next);
      if (found >= 0) {
        values[found] = layouts[found].read(in);
        next = found + 1;
      } else if (isHint(tag)) {
        in.endSpan(end);
      } else {
        throw Choices.unknown("component of " + type.getSimpleName());
      }
    }
    try {
      return access.construct(values);
    } catch (RuntimeException refused) {
      throw new IllegalArgumentException("a message holds an invalid " + type, refused);
    }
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
