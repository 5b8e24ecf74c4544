package io.tallow.gateway.postgres;

import io.tallow.model.expression.Timestamps;

/** What PostgreSQL's binary values have in common, whichever way they travel. */
final class BinaryFormat {
  /** Dates and times count days and microseconds from the year 2000. */
  static final long EPOCH_DAY = 10_957;

  static final long EPOCH_MICROS = EPOCH_DAY * (Timestamps.DAY / Timestamps.MICROSECOND);

  /** What a NUMERIC can have for a sign, apart from zero. */
  static final int NEGATIVE = 0x4000;

  static final int NAN = 0xC000;
  static final int INFINITY = 0xD000;
  static final int MINUS_INFINITY = 0xF000;

  private BinaryFormat() {}
}
