package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads more groups than a storage node can hold at once, one range of keys or of times after
 * another. Their answers merge as those of regions do.
 */
final class GroupParts {
  private static final int HALVINGS_IN_A_CUT = 4;

  /** Parts can repeat groups, so they are merged whenever they have grown by this share. */
  private static final int GROWTH_BETWEEN_MERGES = 8;

  private final Execution execution;
  private final ScanPlan plan;
  private final Function<Resume, CompletableFuture<List<ScanResult>>> scan;
  private final List<ScanResult> results = new ArrayList<>();
  private long valuesKept;
  private long valuesMerged;

  /** Times are held as a range of keys, which can be halved whatever its size. */
  private record Part(KeyRange keys, KeyRange times) {}

  GroupParts(
      Execution execution,
      ScanPlan plan,
      Function<Resume, CompletableFuture<List<ScanResult>>> scan) {
    this.execution = execution;
    this.plan = plan;
    this.scan = scan;
  }

  /** Each refused try can read all of the history, so other groups are not worth it. */
  static boolean suit(ScanPlan plan) {
    return keepsTexts(plan.output()) || readsLastValues(plan);
  }

  private static boolean keepsTexts(ScanPlan.Output output) {
    return switch (output) {
      case ScanPlan.RawRows _ -> false;
      case ScanPlan.WholeSeries whole ->
          whole.weighing() != null || keepsTexts(whole.first()) || keepsTexts(whole.then());
      case ScanPlan.Groups groups ->
          !groups.keys().isEmpty() && groups.aggregates().stream().anyMatch(GroupParts::keepsText);
    };
  }

  private static boolean keepsText(Aggregate aggregate) {
    return switch (aggregate.function()) {
      case MIN, MAX, FIRST, LAST -> aggregate.inputType().storage() == ValueType.Storage.TEXTS;
      default -> false;
    };
  }

  private static boolean readsLastValues(ScanPlan plan) {
    ScanPlan.Output first =
        plan.output() instanceof ScanPlan.WholeSeries whole ? whole.first() : plan.output();
    return plan.rowFilter() == null
        && first instanceof ScanPlan.Groups groups
        && !groups.keys().isEmpty()
        && readsOnly(groups, plan.table().tagIds())
        && groups.aggregates().stream().allMatch(each -> isLast(each, plan));
  }

  private static boolean readsOnly(ScanPlan.Groups groups, List<Integer> columnIds) {
    return groups.keys().stream().allMatch(key -> columnIds.containsAll(key.columnIds()));
  }

  private static boolean isLast(Aggregate aggregate, ScanPlan plan) {
    return aggregate.function() == Aggregate.Function.LAST
        || (aggregate.function() == Aggregate.Function.MAX
            && aggregate.input() instanceof Expression.Column column
            && column.id() == plan.table().timeColumnId());
  }

  CompletableFuture<List<ScanResult>> read(Throwable refusal) {
    return cut(new Part(KeyRange.ALL, new KeyRange(plan.minTime(), plan.maxTime())), refusal)
        .thenApply(_ -> {
          execution.release(valuesKept);
          return results;
        });
  }

  /** Times are cut only where they can part groups, and first where series cannot. */
  private CompletableFuture<?> cut(Part part, Throwable refusal) {
    boolean hasKeys = part.keys.first() < part.keys.last();
    if (plan.output() instanceof ScanPlan.Groups groups
        && part.times.first() < part.times.last()
        && (hasKeys
            ? readsOnly(groups, List.of(plan.table().timeColumnId()))
            : !readsOnly(groups, plan.table().tagIds()))) {
      return inParts(part.times, HALVINGS_IN_A_CUT, times -> new Part(part.keys, times));
    }
    return hasKeys
        ? inParts(part.keys, HALVINGS_IN_A_CUT, keys -> new Part(keys, part.times))
        : failedFuture(refusal);
  }

  private CompletableFuture<?> inParts(
      KeyRange range, int halvings, Function<KeyRange, Part> partOf) {
    if (halvings == 0 || range.first() == range.last()) {
      return whole(partOf.apply(range));
    }
    KeyRange upper = new KeyRange(range.middle(), range.last());
    return inParts(new KeyRange(range.first(), range.middle() - 1), halvings - 1, partOf)
        .thenCompose(_ -> inParts(upper, halvings - 1, partOf));
  }

  private CompletableFuture<?> whole(Part part) {
    execution.scanned(ScanStatistics.NONE);
    return scan.apply(
            new Resume(
                part.keys, part.times.first(), part.times.last(), new byte[0], Long.MIN_VALUE))
        .<CompletableFuture<?>>handle((found, failure) -> {
          if (failure != null) {
            return ScanPages.isTooLarge(failure) ? cut(part, failure) : failedFuture(failure);
          }
          found.forEach(this::keep);
          return valuesKept - valuesMerged > valuesMerged / GROWTH_BETWEEN_MERGES
              ? merge()
              : completedFuture(found);
        })
        .thenCompose(rest -> rest);
  }

  private CompletableFuture<?> merge() {
    return execution
        .work(valuesKept, () -> ScanResults.merge(plan, results))
        .thenAccept(merged -> {
          results.clear();
          execution.release(valuesKept);
          valuesKept = 0;
          keep(merged);
          valuesMerged = valuesKept;
        });
  }

  private void keep(ScanResult result) {
    long values = result.weight();
    execution.keep(values);
    valuesKept += values;
    results.add(result);
  }
}
