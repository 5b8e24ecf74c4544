package io.tallow.engine.correction;

import io.tallow.engine.series.Mask;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Turns a {@link Correction} into masks over a region's old values, and rows with the new ones. */
public sealed interface Editor permits RuleEditor, ListEditor {

  /** Scans the region as it was when the correction began. */
  interface Reader {
    /** Hands the result to {@code use} on a worker, while its memory is still charged. */
    <T> CompletableFuture<T> read(ScanPlan plan, Function<ScanResult.Page, T> use);
  }

  /** How many rows the correction changes, and what it must hide for that. */
  record Survey(long rows, List<Mask> masks) {
    static final Survey NOTHING = new Survey(0, List.of());
  }

  /** Takes the scan of the correction's {@link Correction#where}, without the expired rows. */
  static Editor of(
      Correction correction, ScanPlan scan, TableSchema table, KeyRange range, Reader reader) {
    return switch (correction) {
      case Correction.ByRule rule -> new RuleEditor(rule.assignments(), scan, table, reader);
      case Correction.Listed listed -> new ListEditor(listed, scan, range, reader);
    };
  }

  CompletableFuture<Survey> survey();

  /** Writes the next few new rows, after the survey. Gives false once there are no more. */
  CompletableFuture<Boolean> writeSome(NewRows rows);
}
