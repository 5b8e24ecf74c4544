package io.tallow.gateway.query;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.ScanPlan;

/** Hears what a statement reads, which tells an alert why rows may be missing (S31). */
public interface ScanWatcher {
  ScanWatcher NONE = new ScanWatcher() {};

  /** Hears of each scan before it is sent. */
  default void scanning(TableSchema table, ScanPlan plan) {}

  /** Hears that a region of this table keeps refusing writes. */
  default void stalled(String table) {}
}
