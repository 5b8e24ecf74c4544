package io.tallow.engine.codec;

/**
 * The header byte of an integer sequence, whose length is known from outside. A sequence of one has
 * no header. The newest value, called the anchor, comes first in every form but {@link #RUNS}.
 */
final class IntegerFormat {
  static final int FORM_MASK = 7;

  /** The anchor alone. */
  static final int CONSTANT = 0;

  /**
   * The number of runs of equal values, the sequence of their lengths, and that of their values.
   */
  static final int RUNS = 1;

  /** The anchor, and the sequence of steps between values: for regular times and counters. */
  static final int STEPS = 2;

  /** The anchor, the options below, a width, and residuals of that width, newest first. */
  static final int PACKED = 3;

  /** The anchor, the options below, a {@link Distribution}, and entropy-coded residuals. */
  static final int ENTROPY = 4;

  /** Residuals are steps between neighbours, instead of distances from the anchor. */
  static final int CHAINED = 1 << 3;

  /** A number follows that is added to each residual. */
  static final int CENTERED = 1 << 4;

  /** A number follows that each residual is then multiplied by. */
  static final int SCALED = 1 << 5;

  private IntegerFormat() {}
}
