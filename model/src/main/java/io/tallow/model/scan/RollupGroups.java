package io.tallow.model.scan;

import io.tallow.model.Rollup;
import io.tallow.model.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The groups of a scan of raw rows, as they follow from the whole buckets of a rollup. */
public final class RollupGroups {
  private final ScanPlan.Groups wanted;
  private final List<List<Aggregate>> totals;

  private RollupGroups(ScanPlan.Groups wanted, List<List<Aggregate>> totals) {
    this.wanted = wanted;
    this.totals = totals;
  }

  /** Returns null unless the rollup has all that the plan needs. */
  public static @Nullable RollupGroups of(
      ScanPlan plan, Rollup.Contents contents, RollupQuery query) {
    if (!(plan.output() instanceof ScanPlan.Groups groups)
        || !Objects.equals(plan.rowFilter(), query.filter())
        || !groups.keys().stream().allMatch(key -> keepsBucketsWhole(key, plan, query))) {
      return null;
    }
    List<List<Aggregate>> totals = new ArrayList<>();
    for (Aggregate whole : groups.aggregates()) {
      List<Aggregate> parts = RollupParts.of(whole);
      if (parts == null
          || !query.aggregates().containsAll(parts)
          || Accumulator.of(whole) instanceof PackedSumAccumulator) {
        return null;
      }
      totals.add(
          RollupParts.totalsOf(
              whole,
              parts.stream()
                  .map(part -> query.column(contents, query.aggregates().indexOf(part)))
                  .toList()));
    }
    return new RollupGroups(groups, totals);
  }

  private static boolean keepsBucketsWhole(Expression key, ScanPlan plan, RollupQuery query) {
    ScanPlan.Table table = plan.table();
    Set<Integer> read = key.columnIds();
    read.removeAll(Set.copyOf(table.tagIds()));
    if (!read.equals(Set.of(table.timeColumnId()))) {
      return read.isEmpty();
    }
    return query.keepsBucketsWhole(key, plan.minTime());
  }

  /** Returns what to ask of the buckets. */
  public ScanPlan.Groups overBuckets() {
    return new ScanPlan.Groups(
        wanted.keys(),
        totals.stream().flatMap(List::stream).distinct().toList(),
        wanted.maxGroups());
  }

  /** Turns the buckets' answer into the one that their rows would have given. */
  public ScanResult.Partial asOfRows(ScanResult.Partial found) {
    List<Aggregate> asked = overBuckets().aggregates();
    List<ScanResult.State> states = new ArrayList<>();
    for (int i = 0; i < totals.size(); i++) {
      List<ScanResult.State> own =
          totals.get(i).stream().map(each -> found.states().get(asked.indexOf(each))).toList();
      states.add(RollupParts.stateOf(wanted.aggregates().get(i), totals.get(i), own, found.size()));
    }
    return new ScanResult.Partial(
        found.keys(),
        found.keyCount(),
        found.keyOfGroup(),
        found.bucketOfGroup(),
        states,
        found.statistics());
  }
}
