package io.tallow.model;

/** Names an immutable object in a region's folder. Later objects have greater names (S14). */
public record ObjectName(long epoch, long sequence) implements Comparable<ObjectName> {
  @Override
  public int compareTo(ObjectName other) {
    int byEpoch = Long.compare(epoch, other.epoch);
    return byEpoch != 0 ? byEpoch : Long.compare(sequence, other.sequence);
  }
}
