package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a {@link Weigher} where the series are stored: the spans of a scan, between the samples
 * that lie next to its range. Any worker may call it.
 */
final class WeighedSeries {
  private static final int NO_GROUP = -1;

  private final Weighing range;
  private final List<Aggregate> measures;
  private final int tagCount;

  /** For the series that are still to come: each measure's sample before, and then those after. */
  private final Map<List<@Nullable String>, @Nullable Span[]> neighbours =
      Collections.synchronizedMap(new LinkedHashMap<>());

  private WeighedSeries(Weighing range, List<Aggregate> measures, int tagCount) {
    this.range = range;
    this.measures = measures;
    this.tagCount = tagCount;
  }

  /** Finds the samples next to the range of a plan that weighs whole series. */
  static CompletableFuture<WeighedSeries> prepare(
      ScanPlan plan, Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    ScanPlan.WholeSeries steps = (ScanPlan.WholeSeries) plan.output();
    List<Aggregate> all = ((ScanPlan.Groups) steps.first()).aggregates();
    var series =
        new WeighedSeries(
            requireNonNull(steps.weighing()),
            all.subList(1, all.size()),
            plan.table().tagIds().size());
    CompletableFuture<?> found = completedFuture(series);
    for (Expression value :
        series.measures.stream().map(each -> requireNonNull(each.input())).distinct().toList()) {
      found =
          found
              .thenCompose(_ -> series.find(plan, value, true, scanner))
              .thenCompose(_ -> series.find(plan, value, false, scanner));
    }
    return found.thenApply(_ -> series);
  }

  private CompletableFuture<?> find(
      ScanPlan plan,
      Expression value,
      boolean before,
      Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    List<Aggregate> seeking =
        measures.stream()
            .filter(each -> value.equals(each.input()) && (before || range.needsNextSample(each)))
            .toList();
    if (seeking.isEmpty()) {
      return completedFuture(this);
    }
    ScanPlan samples = plan.wherePresent(value);
    List<Expression.Column> fields = samples.fieldsOfRowFilter();
    List<Integer> ids = new ArrayList<>(plan.table().tagIds());
    ids.add(plan.table().timeColumnId());
    fields.forEach(field -> ids.add(field.id()));
    long edge = before ? range.first() : range.last();
    return new NearestRows(samples, fields, before, edge, range.reach(seeking, before), scanner)
        .find()
        .thenAccept(rows -> {
          Vector.Longs times = (Vector.Longs) rows.get(tagCount);
          Vector values =
              Evaluator.evaluate(value, Rows.of(times.size(), id -> rows.get(ids.indexOf(id))));
          for (int measure = 0; measure < measures.size(); measure++) {
            if (seeking.contains(measures.get(measure))) {
              note(before ? measure : measures.size() + measure, rows, values);
            }
          }
        });
  }

  private void note(int place, List<Vector> rows, Vector values) {
    long[] times = ((Vector.Longs) rows.get(tagCount)).values();
    for (int row = 0; row < values.size(); row++) {
      neighbours
              .computeIfAbsent(
                  NearestRows.tagsAt(rows, tagCount, row), _ -> new Span[2 * measures.size()])[
              place] =
          Span.ofSample(times[row], values, row);
    }
  }

  /**
   * Takes the first output for whole series. Its keys are the series, and its states a count and
   * then spans.
   */
  void add(ScanResult.Partial groups, Consumer<Rows> receiver) {
    Weigher weigher = new Weigher(range, measures, groups.keys(), receiver);
    // A scan that was cut by time gives each series in order, but not all together.
    int[] firstOfSeries = new int[groups.keyCount()];
    int[] next = new int[groups.size()];
    Arrays.fill(firstOfSeries, NO_GROUP);
    for (int group = next.length - 1; group >= 0; group--) {
      int series = range.bucket() == null ? group : groups.keyOfGroup()[group];
      next[group] = firstOfSeries[series];
      firstOfSeries[series] = group;
    }
    for (int series = 0; series < firstOfSeries.length; series++) {
      if (groups.states().getFirst().cells()[firstOfSeries[series]] == 0) {
        continue; // Without keys there is a group even over no rows.
      }
      @Nullable Span[] around =
          neighbours.remove(NearestRows.tagsAt(groups.keys(), tagCount, series));
      addNeighbours(weigher, series, around, 0);
      for (int group = firstOfSeries[series]; group != NO_GROUP; group = next[group]) {
        weigher.addRow(series, range.bucket() == null ? 0 : groups.bucketOfGroup()[group]);
        for (int measure = 0; measure < measures.size(); measure++) {
          Span span = SpanAccumulator.spanOf(groups.states().get(1 + measure), group);
          if (span != null) {
            weigher.add(measure, series, span);
          }
        }
      }
      addNeighbours(weigher, series, around, measures.size());
      weigher.endSeries();
    }
    weigher.flush();
  }

  /** Weighs the series that have no row in the range. It comes after all others. */
  void addRest(Consumer<Rows> receiver) {
    List<Vector> tags = new ArrayList<>();
    while (tags.size() < tagCount) {
      VectorBuilder values = new VectorBuilder(ValueType.TEXT, neighbours.size());
      neighbours.keySet().forEach(series -> values.addText(series.get(tags.size())));
      tags.add(values.build());
    }
    Weigher weigher = new Weigher(range, measures, tags, receiver);
    int source = 0;
    for (@Nullable Span[] around : neighbours.values()) {
      addNeighbours(weigher, source, around, 0);
      addNeighbours(weigher, source++, around, measures.size());
      weigher.endSeries();
    }
    weigher.flush();
  }

  private void addNeighbours(
      Weigher weigher, int source, @Nullable Span @Nullable [] around, int from) {
    for (int measure = 0; around != null && measure < measures.size(); measure++) {
      Span sample = around[from + measure];
      if (sample != null) {
        weigher.add(measure, source, sample);
      }
    }
  }
}
