package io.tallow.bench.fleet;

import java.util.List;

/** The part of the load that one of several generators sends. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("a shard is I/N with I from 0 to N-1");
    }
  }

  static Shard parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("a shard is written I/N, as in 0/4");
    }
    int slash = text.indexOf('/');
    return new Shard(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  /** Neighbouring farms stay together, so that a generator deals with few tenants. */
  List<Farm> partOf(List<Farm> farms) {
    return farms.subList(farms.size() * index / count, farms.size() * (index + 1) / count);
  }
}
