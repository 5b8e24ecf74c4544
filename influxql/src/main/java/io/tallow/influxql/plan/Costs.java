package io.tallow.influxql.plan;

import io.tallow.model.memory.Scratch;

/**
 * What planning takes. A wildcard multiplies a few letters by a table's columns, and FROM does so
 * again, so a statement's length says little. Planning therefore reserves its memory as it goes,
 * and counts its work: a slow plan then moves to a worker, where a cancel can stop it.
 */
final class Costs {
  /** A column in one step. It also stands for what SQL's planner does with that column later. */
  private static final long WORK_PER_COLUMN = 2000;

  private static final long BYTES_PER_COLUMN = 256;
  private static final long WORK_PER_PART = 40;
  private static final long BYTES_PER_PART = 64;
  private static final long WORK_PER_LOOK = 8;

  /** A name is held as a text, and several times as bytes, with its escapes, in the reply. */
  private static final long BYTES_PER_CHARACTER = 16;

  private Costs() {}

  static void columns(long count) {
    Scratch.work(WORK_PER_COLUMN * count);
    Scratch.charge(BYTES_PER_COLUMN * count);
  }

  /** New nodes of expressions, or entries of lists and maps. */
  static void parts(long count) {
    Scratch.work(WORK_PER_PART * count);
    Scratch.charge(BYTES_PER_PART * count);
  }

  /** Steps that keep nothing. */
  static void looks(long count) {
    Scratch.work(WORK_PER_LOOK * count);
  }

  static void name(long characters) {
    Scratch.work(WORK_PER_LOOK * characters);
    Scratch.charge(BYTES_PER_CHARACTER * characters);
  }
}
