package io.tallow.model;

/** Bytes of an immutable object. A length of -1 reaches to its end. */
public record ObjectPart(ObjectName name, int offset, int length) {
  /** Reading so many bytes in vain costs about as much as another call. */
  public static final int WIDEST_GAP = 32 << 10;

  public static final int MOST_BYTES_A_READ = 256 << 10;

  public static ObjectPart whole(ObjectName name) {
    return new ObjectPart(name, 0, -1);
  }

  public int end() {
    return offset + length;
  }

  /** Whether a read from one part through another had better go on through this one. */
  public boolean joins(ObjectPart first, ObjectPart last) {
    return name.equals(last.name)
        && last.length >= 0
        && offset >= last.end()
        && offset - last.end() <= WIDEST_GAP
        && end() - first.offset <= MOST_BYTES_A_READ;
  }
}
