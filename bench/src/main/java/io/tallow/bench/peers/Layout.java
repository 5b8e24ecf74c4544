package io.tallow.bench.peers;

/** How the same samples are arranged in tables and requests. */
enum Layout {
  /** 3,000 lines of one table a request. */
  WIDE,
  /** 250 turbines by 12 tables a request. */
  MANY_TABLES,
  /** 5,000 lines a request, one field each, with the sensor as a tag. */
  NARROW
}
