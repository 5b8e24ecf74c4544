package io.tallow.wire.layout;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one message's bytes. Large arrays are kept by reference, to be sent after the rest. */
public final class Sink {
  /** A smaller array is cheaper to copy than to keep track of. */
  static final int SMALLEST_ATTACHMENT = 512;

  private byte[] bytes = new byte[192];
  private int size;
  private @Nullable List<byte[]> attachments;
  private long attachedBytes;
  private @Nullable IdentityHashMap<Object, Integer> schemas;

  /** Null unless the message is compact. */
  CompactLayouts.@Nullable Written written;

  /** Takes a message piece by piece. */
  public interface Target {
    void write(byte[] bytes, int offset, int length);
  }

  Sink(int headerBytes) {
    size = headerBytes;
  }

  /** Gives the body's 4-byte length, the body, and then the large arrays. */
  public void copyTo(Target target) {
    target.write(bytes, 0, size);
    for (int i = 0; attachments != null && i < attachments.size(); i++) {
      byte[] array = attachments.get(i);
      target.write(array, 0, array.length);
    }
  }

  public long totalBytes() {
    return size + attachedBytes;
  }

  /** Writes seven bits a byte, with the sign folded into the lowest bit. */
  void number(long value) {
    makeRoom(10);
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  void fixed(int length, long value) {
    makeRoom(length);
    fill(size, length, value);
    size += length;
  }

  void inline(byte[] array) {
    number(array.length);
    makeRoom(array.length);
    System.arraycopy(array, 0, bytes, size, array.length);
    size += array.length;
  }

  void array(byte[] array) {
    if (array.length < SMALLEST_ATTACHMENT) {
      inline(array);
    } else {
      number(array.length);
      number(attachedBytes);
      attachments = attachments == null ? new ArrayList<>(4) : attachments;
      attachments.add(array);
      attachedBytes += array.length;
    }
  }

  /** Returns a view of the next bytes, to be filled before anything else is written. */
  ByteBuffer reserve(int length) {
    makeRoom(length);
    size += length;
    return ByteBuffer.wrap(bytes, size - length, length);
  }

  /** Leaves room for the length of what follows, and returns a mark for {@link #endSpan}. */
  int beginSpan() {
    fixed(Integer.BYTES, 0);
    return size;
  }

  void endSpan(int mark) {
    fill(mark - Integer.BYTES, Integer.BYTES, size - mark);
  }

  /** Puts a number into bytes that were left free for it, highest byte first. */
  public void fill(int start, int length, long number) {
    for (int i = start + length - 1; i >= start; i--, number >>>= Byte.SIZE) {
      bytes[i] = (byte) number;
    }
  }

  /** The tables' versions that are written so far, with their numbers. */
  IdentityHashMap<Object, Integer> schemas() {
    schemas = schemas == null ? new IdentityHashMap<>() : schemas;
    return schemas;
  }

  private void makeRoom(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, Math.addExact(size, length)));
    }
  }
}
