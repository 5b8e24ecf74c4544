package io.tallow.model.bytes;

/** A movable position in a byte array, which reads what {@link ByteSink} wrote. */
public final class ByteSource {
  private static final byte[] NOTHING = {};

  private byte[] bytes;
  private int position;

  public ByteSource() {
    this(NOTHING, 0);
  }

  public ByteSource(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public ByteSource moveTo(byte[] newBytes, int newPosition) {
    bytes = newBytes;
    position = newPosition;
    return this;
  }

  public void moveTo(int newPosition) {
    position = newPosition;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  /** Steps over this many bytes, and returns where they start. */
  public int skip(int count) {
    int start = position;
    position = start + count;
    return start;
  }

  public int getByte() {
    return bytes[position++] & 0xFF;
  }

  public int getInt() {
    return Bytes.getInt(bytes, skip(Integer.BYTES));
  }

  public long getLong() {
    return Bytes.getLong(bytes, skip(Long.BYTES));
  }

  public long getUnsigned() {
    byte first = bytes[position++];
    return first >= 0 ? first : getRest(first & 0x7F);
  }

  private long getRest(long lowBits) {
    long value = lowBits;
    int next = position;
    for (int shift = 7; ; shift += 7) {
      byte piece = bytes[next++];
      value |= (piece & 0x7FL) << shift;
      if (piece >= 0) {
        position = next;
        return value;
      }
    }
  }

  /** Reads an unsigned number that is known to fit an int. */
  public int getCount() {
    return (int) getUnsigned();
  }

  public long getSigned() {
    return Bytes.unzigzag(getUnsigned());
  }
}
