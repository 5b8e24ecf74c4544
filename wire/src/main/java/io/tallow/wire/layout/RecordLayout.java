package io.tallow.wire.layout;

import io.tallow.model.version.Tagged;
import org.jspecify.annotations.Nullable;

/**
 * A record: a tag and a value for each component that is not null, zero or false, and then a zero.
 * A reader refuses a tag that it does not know, unless that is a hint's, so nothing is misread. A
 * hint states its length, so that a reader can skip it.
 *
 * <p>{@link RecordCodec} generates a subclass for each type of record.
 */
public abstract class RecordLayout extends Layout {
  static final int END = 0;
  private static final int HINT = 1;

  /** With the two bits around it, a tag fits three bytes. */
  private static final int HASH_BITS = 18;

  protected RecordLayout() {}

  protected static void put(Sink out, int tag, long value) {
    if (value != 0) {
      int mark = begin(out, tag);
      out.number(value);
      end(out, mark);
    }
  }

  /** Writes a tag, and gives a mark for {@link #end}. */
  protected static int begin(Sink out, int tag) {
    out.number(tag);
    return isHint(tag) ? out.beginSpan() : 0;
  }

  protected static void end(Sink out, int mark) {
    if (mark != 0) {
      out.endSpan(mark);
    }
  }

  protected static @Nullable Double unlessZero(double value) {
    return Double.doubleToRawLongBits(value) == 0 ? null : value;
  }

  protected static long number(Source in) {
    return in.number();
  }

  protected static int nextTag(Source in) {
    return Math.toIntExact(in.number());
  }

  protected static void enterHint(Source in) {
    in.beginSpan();
  }

  protected static void skipUnknown(Source in, int tag, String record) {
    if (!isHint(tag)) {
      throw Choices.unknown("component of " + record);
    }
    in.endSpan(in.beginSpan());
  }

  static int tagOf(Tagged component) {
    int hash = (component.tag().hashCode() * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
    return (1 << (HASH_BITS + 1)) | (hash << 1) | (component.hint() ? HINT : 0);
  }

  static boolean isHint(int tag) {
    return (tag & HINT) != 0;
  }
}
