package io.tallow.bench.data;

import io.tallow.bench.data.Walk.Notation;

/** A whole number that only grows, such as energy produced. */
public final class Counter implements Signal {
  private static final int STRIDE = 16;

  private final long seed;
  private final Notation notation;

  public Counter(long seed, Notation notation) {
    this.seed = seed;
    this.notation = notation;
  }

  @Override
  public double value(long position) {
    return (double) count(position);
  }

  @Override
  public void append(LineBuffer lines, long position) {
    lines.append(count(position) + (notation == Notation.INTEGER ? "i" : ""));
  }

  @Override
  public String sqlType() {
    return notation == Notation.INTEGER ? "BIGINT" : "DOUBLE PRECISION";
  }

  private long count(long position) {
    return (position & 0xFFF_FFFF) * STRIDE + Hashes.below(STRIDE, seed, position);
  }
}
