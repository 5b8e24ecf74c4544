package io.tallow.engine.correction;

import io.tallow.engine.series.Mask;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Turns a {@link Correction} into masks over a region's old values, and rows with the new ones. */
public sealed interface Editor permits RuleEditor, ListEditor {

  /** Scans the region as it was when the correction began. */
  interface Reader {
    /** Hands the result to {@code use} on a worker, while its memory is still charged. */
    <T> CompletableFuture<T> read(ScanPlan plan, Function<ScanResult.Page, T> use);

    /** Runs a turn of work on a worker, where it can charge {@link Scratch}. */
    <T> CompletableFuture<T> compute(Supplier<T> turn);
  }

  /** How many rows the correction changes, and what it must hide for that. */
  record Survey(long rows, List<Mask> masks) {
    static final Survey NOTHING = new Survey(0, List.of());
  }

  /**
   * Makes the editor for a correction.
   *
   * @param scan the scan of the correction's {@link Correction#where}
   * @param mostCoverBytes how large the mask of a rule may be
   */
  static Editor of(
      Correction correction,
      ScanPlan scan,
      TableSchema table,
      Reach reach,
      KeyRange range,
      Reader reader,
      long mostCoverBytes) {
    return switch (correction) {
      case Correction.ByRule rule ->
          new RuleEditor(rule.assignments(), scan, table, reach, reader, mostCoverBytes);
      case Correction.Listed listed -> new ListEditor(listed, scan, table, reach, range, reader);
    };
  }

  CompletableFuture<Survey> survey();

  /** Writes the next few new rows, after the survey. Gives false once there are no more. */
  CompletableFuture<Boolean> writeSome(NewRows rows);

  /** Returns the memory of the rows that it has read and not yet written. */
  default long heldBytes() {
    return 0;
  }
}
