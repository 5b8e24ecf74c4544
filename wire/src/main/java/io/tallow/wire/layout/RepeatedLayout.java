package io.tallow.wire.layout;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the bytes of a small immutable record that travels again and again, such as what a
 * dashboard's scans give. A sender that has the same object copies its bytes, and a receiver that
 * gets the same bytes reuses its object. The record must hold no byte array or schema, since those
 * refer to the rest of their message.
 */
@SuppressWarnings("ByteBufferBackingArray") // Sinks and sources wrap their whole arrays.
final class RepeatedLayout extends Layout {
  private static final int SENT = 256;

  /** These are tried in turn, since a record does not state its length. */
  private static final int RECEIVED = 32;

  private static final int LONGEST = 1024;

  private record Known(Object value, byte[] bytes) {}

  private final Layout record;
  private final AtomicReferenceArray<@Nullable Known> sent = new AtomicReferenceArray<>(SENT);
  private final AtomicReferenceArray<@Nullable Known> received =
      new AtomicReferenceArray<>(RECEIVED);
  private final AtomicInteger nextSlot = new AtomicInteger();

  RepeatedLayout(Class<?> type) {
    record = RecordCodec.layoutOf(type);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing the contents costs as much as writing them.
  public void write(Sink out, Object value) {
    int slot = System.identityHashCode(value) & (SENT - 1);
    Known known = sent.get(slot);
    if (known != null && known.value == value) {
      out.reserve(known.bytes.length).put(known.bytes);
      return;
    }
    int start = out.reserve(0).position();
    record.write(out, value);
    ByteBuffer end = out.reserve(0);
    if (end.position() - start <= LONGEST) {
      sent.set(slot, new Known(value, Arrays.copyOfRange(end.array(), start, end.position())));
    }
  }

  @Override
  public Object read(Source in) {
    ByteBuffer next = in.take(0);
    int start = next.position();
    byte[] bytes = next.array();
    // A record's bytes say where it ends, so no other record starts with them.
    for (int slot = 0; slot < RECEIVED; slot++) {
      Known known = received.get(slot);
      if (known == null) {
        break;
      }
      int end = Math.min(bytes.length, start + known.bytes.length);
      if (Arrays.equals(known.bytes, 0, known.bytes.length, bytes, start, end)) {
        in.endSpan(end);
        return known.value;
      }
    }
    Object value = record.read(in);
    int end = in.take(0).position();
    if (end - start <= LONGEST) {
      received.set(
          nextSlot.getAndIncrement() & (RECEIVED - 1),
          new Known(value, Arrays.copyOfRange(bytes, start, end)));
    }
    return value;
  }
}
