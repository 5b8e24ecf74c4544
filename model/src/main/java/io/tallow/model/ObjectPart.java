package io.tallow.model;

/** Bytes of an immutable object. A length of -1 reaches to its end. */
public record ObjectPart(ObjectName name, int offset, int length) {
  public static ObjectPart whole(ObjectName name) {
    return new ObjectPart(name, 0, -1);
  }

  /** Whether this begins where the other ends. */
  public boolean follows(ObjectPart other) {
    return name.equals(other.name) && other.length >= 0 && offset == other.offset + other.length;
  }
}
