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
      found = found.thenCompose(_ -> series.find(plan, value, true, scanner));
      if (series.measures.stream()
          .anyMatch(each ->
              each.function() == Aggregate.Function.LINEAR_SPAN && value.equals(each.input()))) {
        found = found.thenCompose(_ -> series.find(plan, value, false, scanner));
      }
    }
    return found.thenApply(_ -> series);
  }

  private CompletableFuture<?> find(
      ScanPlan plan,
      Expression value,
      boolean before,
      Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    ScanPlan samples = plan.wherePresent(value);
    List<Expression.Column> fields = samples.fieldsOfRowFilter();
    List<Integer> ids = new ArrayList<>(plan.table().tagIds());
    ids.add(plan.table().timeColumnId());
    fields.forEach(field -> ids.add(field.id()));
    return new NearestRows(samples, fields, before, before ? range.first() : range.last(), scanner)
        .find()
        .thenAccept(rows -> {
          Vector.Longs times = (Vector.Longs) rows.get(tagCount);
          Vector values =
              Evaluator.evaluate(value, Rows.of(times.size(), id -> rows.get(ids.indexOf(id))));
          for (int measure = 0; measure < measures.size(); measure++) {
            Aggregate of = measures.get(measure);
            if (value.equals(of.input())
                && (before || of.function() == Aggregate.Function.LINEAR_SPAN)) {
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

  /** Takes the first output for whole series: tags, a bucket if any, a count and then spans. */
  void add(ScanResult.Page groups, Consumer<Rows> receiver) {
    List<Vector> tags = groups.columns().subList(0, tagCount);
    int firstSpan = groups.columns().size() - measures.size();
    long[] counts = ((Vector.Longs) groups.columns().get(firstSpan - 1)).values();
    long[] buckets = ((Vector.Longs) groups.columns().get(tagCount)).values();
    Weigher weigher = new Weigher(range, measures, tags, receiver);
    for (List<Integer> series : rowsOfEachSeries(tags, groups.size())) {
      int source = series.get(0);
      if (counts[source] == 0) {
        continue; // Without keys there is a group even over no rows.
      }
      @Nullable Span[] around = neighbours.remove(NearestRows.tagsAt(tags, tagCount, source));
      addNeighbours(weigher, source, around, 0);
      for (int i = 0; i < series.size(); i++) {
        int row = series.get(i);
        weigher.addRow(source, range.bucket() == null ? 0 : buckets[row]);
        for (int measure = 0; measure < measures.size(); measure++) {
          String span = ((Vector.Texts) groups.columns().get(firstSpan + measure)).values()[row];
          if (span != null) {
            weigher.add(measure, source, Span.unpack(span));
          }
        }
      }
      addNeighbours(weigher, source, around, measures.size());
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

  /** A scan that was cut by time gives each series in order, but not all together. */
  private List<List<Integer>> rowsOfEachSeries(List<Vector> tags, int size) {
    KeyTable keys =
        new KeyTable(Collections.nCopies(tagCount, new Expression.Column(0, ValueType.TEXT)));
    return keys.rowsOfEachKey(tags, size);
  }
}
