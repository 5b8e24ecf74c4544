package io.tallow.model.bytes;

import java.util.Arrays;

/** A growing byte array. Growth copies, so an array handed out earlier keeps what it held. */
public final class ByteSink {
  private static final int LONGEST_VARIABLE = 10;
  private static final int SHORT = 2 * Long.BYTES;

  private byte[] bytes;
  private int size;

  public ByteSink(int capacity) {
    bytes = new byte[capacity];
  }

  /** Returns the current array, valid up to {@link #size()}. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Sets the size, within what was written or reserved. */
  public void resize(int newSize) {
    size = newSize;
  }

  /** Makes room for this many more bytes, and returns the array. */
  public byte[] reserve(int count) {
    if (count > bytes.length - size) {
      grow(count);
    }
    return bytes;
  }

  private void grow(int count) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, count), bytes.length * 2));
  }

  public void putByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  public void putInt(int value) {
    Bytes.putInt(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void putLong(long value) {
    Bytes.putLong(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Writes seven bits a byte, lowest first. */
  public void putUnsigned(long value) {
    if ((value & ~0x7FL) == 0) {
      putByte((int) value);
    } else {
      putLongerUnsigned(value);
    }
  }

  private void putLongerUnsigned(long value) {
    byte[] target = reserve(LONGEST_VARIABLE);
    int position = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[position++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[position] = (byte) rest;
    size = position + 1;
  }

  public void putSigned(long value) {
    putUnsigned(Bytes.zigzag(value));
  }

  public void put(byte[] source, int offset, int length) {
    byte[] target = reserve(length);
    if (length <= SHORT && offset <= source.length - SHORT && size <= target.length - SHORT) {
      // Two words cost less than a call, and tag values are mostly this short.
      Bytes.putLong(target, size, Bytes.getLong(source, offset));
      Bytes.putLong(target, size + Long.BYTES, Bytes.getLong(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, target, size, length);
    }
    size += length;
  }

  public void put(ByteSink source) {
    put(source.bytes, 0, source.size);
  }

  /** Writes the length, then the bytes. */
  public void putSized(byte[] source, int offset, int length) {
    putUnsigned(length);
    put(source, offset, length);
  }

  /** The same after a number, with one check for room where both are as short as a tag's. */
  public void putNumberAndSized(int number, byte[] source, int offset, int length) {
    byte[] target = bytes;
    int start = size;
    if ((number & ~0x7F) != 0
        || length > SHORT
        || offset > source.length - SHORT
        || start > target.length - SHORT - 2) {
      putUnsigned(number);
      putSized(source, offset, length);
      return;
    }
    target[start] = (byte) number;
    target[start + 1] = (byte) length;
    Bytes.putLong(target, start + 2, Bytes.getLong(source, offset));
    Bytes.putLong(target, start + 2 + Long.BYTES, Bytes.getLong(source, offset + Long.BYTES));
    size = start + 2 + length;
  }

  public void putSized(ByteSink source) {
    putSized(source.bytes, 0, source.size);
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }
}
