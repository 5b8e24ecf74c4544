package io.tallow.wire.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.Column;
import io.tallow.wire.NodeIdentity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Sink} collected. Damaged bytes throw before anything large is allocated. */
public final class Source {
  private final byte[] bytes;
  private final Message message;
  private int position;
  private @Nullable List<Object> schemas;
  private @Nullable List<NodeIdentity> nodes;
  private @Nullable List<List<Column>> columns;

  /** A whole message, which throws when asked for bytes that it does not have. */
  public interface Message {
    byte[] copy(int offset, int length);

    default int firstInt() {
      return (int) numberAt(copy(0, Integer.BYTES), 0, Integer.BYTES);
    }
  }

  Source(Message message) {
    this.message = message;
    this.bytes = message.copy(Integer.BYTES, message.firstInt());
  }

  long number() {
    long folded = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      folded |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (folded >>> 1) ^ -(folded & 1);
      }
    }
  }

  /** Whether the next number is below zero. */
  boolean isAtNegative() {
    return (bytes[position] & 1) != 0;
  }

  /** Reads how many elements follow, each of at least one byte. */
  int count() {
    return (int) Objects.checkIndex(number(), bytes.length - position + 1L);
  }

  String text() {
    int length = count();
    return new String(bytes, skip(length), length, UTF_8);
  }

  byte[] array() {
    int length = Math.toIntExact(number());
    if (length >= Sink.SMALLEST_ATTACHMENT) {
      return message.copy(Math.toIntExact(number() + Integer.BYTES + bytes.length), length);
    }
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, position);
  }

  ByteBuffer take(int length) {
    return ByteBuffer.wrap(bytes, skip(length), length);
  }

  /** Reads a span's length, and returns where it ends. */
  int beginSpan() {
    int length = (int) fixed(Integer.BYTES);
    return Objects.checkFromIndexSize(position, length, bytes.length) + length;
  }

  long fixed(int length) {
    return numberAt(bytes, skip(length), length);
  }

  /** Reads an unsigned number, highest byte first. */
  public static long numberAt(byte[] bytes, int start, int length) {
    long number = 0;
    for (int i = start; i < start + length; i++) {
      number = (number << Byte.SIZE) | (bytes[i] & 0xff);
    }
    return number;
  }

  boolean isBefore(int end) {
    return position < end;
  }

  void endSpan(int end) {
    skip(end - position);
  }

  /** The tables' versions that are read so far. */
  List<Object> schemas() {
    schemas = schemas == null ? new ArrayList<>() : schemas;
    return schemas;
  }

  /** The nodes that a compact message has asked to keep. */
  List<NodeIdentity> nodes() {
    nodes = nodes == null ? new ArrayList<>() : nodes;
    return nodes;
  }

  /** The same for lists of columns. */
  List<List<Column>> columns() {
    columns = columns == null ? new ArrayList<>() : columns;
    return columns;
  }

  private int skip(int length) {
    int start = Objects.checkFromIndexSize(position, length, bytes.length);
    position += length;
    return start;
  }
}
