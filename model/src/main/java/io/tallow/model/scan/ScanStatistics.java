package io.tallow.model.scan;

/**
 * The work behind an answer, for EXPLAIN ANALYZE.
 *
 * @param blocks stored blocks opened; rows that are not flushed yet are in none
 * @param rows rows decoded, before the row filter
 */
public record ScanStatistics(long regions, long blocks, long series, long rows) {
  public static final ScanStatistics NONE = new ScanStatistics(0, 0, 0, 0);

  public ScanStatistics plus(ScanStatistics other) {
    return new ScanStatistics(
        regions + other.regions, blocks + other.blocks, series + other.series, rows + other.rows);
  }
}
