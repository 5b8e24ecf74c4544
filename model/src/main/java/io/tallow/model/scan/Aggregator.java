package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ReadingMemo;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows and aggregates them. It takes general rows, one series' samples (much faster), or the
 * partial result of another aggregator for the same plan.
 */
public final class Aggregator {
  public static final int NO_TIME = -1;
  private static final int BYTES_PER_GROUP_PART = 24;

  private final ScanPlan.Groups plan;
  private final int bucketIndex;
  private final Expression.@Nullable Bucket bucket;
  private final List<Expression> plainKeys;
  private final KeyTable keys;
  private final GroupTable groups;
  private final Accumulator[] accumulators;
  private final BucketRuns runs;
  private final long bytesPerGroup;
  private @Nullable ReadingMemo keysOfReadings;
  private int reservedGroups;
  private int firstWholeGroup;

  /** Takes the id of a time column that is never null, or {@link #NO_TIME}. */
  public Aggregator(ScanPlan.Groups plan, int timeColumnId) {
    this.plan = plan;
    bucketIndex = bucketIndex(plan, timeColumnId);
    plainKeys = new ArrayList<>(plan.keys());
    bucket = bucketIndex < 0 ? null : (Expression.Bucket) plainKeys.remove(bucketIndex);
    keys = new KeyTable(plainKeys);
    groups = new GroupTable(plan.maxGroups(), bucket != null);
    runs = new BucketRuns(bucket);
    accumulators = new Accumulator[plan.aggregates().size()];
    Arrays.setAll(accumulators, i -> Accumulator.of(plan.aggregates().get(i)));
    bytesPerGroup = BYTES_PER_GROUP_PART * (1L + accumulators.length);
    if (plan.keys().isEmpty()) {
      // Without GROUP BY there is one group, even over no rows.
      groups.numberOf(keyOf(new Vector[0]), 0);
      reserve();
    }
    if (plan.bounds() != null) {
      startWith(plan.bounds());
    }
  }

  private void startWith(GroupBounds bounds) {
    List<Vector> plain = new ArrayList<>(bounds.keys());
    long[] buckets = bucketIndex < 0 ? null : ((Vector.Longs) plain.remove(bucketIndex)).values();
    int[] numbers = keys.numbersOf(plain.toArray(Vector[]::new), bounds.size());
    for (int group = 0; group < numbers.length; group++) {
      groups.numberOf(numbers[group], buckets == null ? 0 : buckets[group]);
    }
    reserve();
    Iterator<GroupBounds.Range> ranges = bounds.ranges().iterator();
    for (Accumulator accumulator : accumulators) {
      if (accumulator instanceof BracketAccumulator bracket) {
        bracket.setBounds(ranges.next());
      }
    }
  }

  /** Holds the groups that several aggregators make for one plan to that plan's limit. */
  public static void checkCount(ScanPlan.Groups plan, long groups) {
    if (groups > plan.maxGroups()) {
      throw GroupTable.tooMany(plan.maxGroups());
    }
  }

  /** Whether a refusal, perhaps another node's, was for the number of groups. */
  public static boolean isForTooManyGroups(Throwable refusal) {
    return String.valueOf(TallowException.unwrap(refusal).getMessage())
        .contains(GroupTable.TOO_MANY);
  }

  /** The position of the key that is a bucket of the time, or a negative number. */
  static int bucketIndex(ScanPlan.Groups plan, int timeColumnId) {
    for (int i = 0; i < plan.keys().size(); i++) {
      if (plan.keys().get(i) instanceof Expression.Bucket key
          && key.input() instanceof Expression.Column column
          && column.id() == timeColumnId) {
        return i;
      }
    }
    return -1;
  }

  /** Returns the plan's keys without its time bucket. */
  public List<Expression> plainKeys() {
    return plainKeys;
  }

  public Expression.@Nullable Bucket bucket() {
    return bucket;
  }

  /** Returns about how much memory the groups take. */
  public long heapBytes() {
    long bytes = keys.heapBytes() + groups.size() * bytesPerGroup;
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.extraBytes() + accumulator.textSize.characters();
    }
    return bytes;
  }

  /** Returns the texts that its aggregates keep. {@link #heapBytes} counts their characters. */
  public TextSize textSize() {
    TextSize size = TextSize.NONE;
    for (Accumulator accumulator : accumulators) {
      size = size.plus(accumulator.textSize);
    }
    return size;
  }

  /** Makes room for this many groups, to save growing step by step. */
  public void expect(int groupCount) {
    keys.expect(groupCount);
    groups.expect(groupCount);
  }

  /** Numbers one row of values of the plain keys. A group must be started with it next. */
  public int keyOf(Vector[] values) {
    return keys.numbersOf(values, 1)[0];
  }

  /** Starts the groups of one series' rows, whose times are ascending and at least one. */
  public void startSeries(int key, Samples rows) {
    runs.cut(rows);
    for (int run = 0; run < runs.count; run++) {
      runs.groups[run] = groups.numberOf(key, runs.buckets[run]);
    }
    reserve();
  }

  /** Adds the inputs of one aggregate, whose times are among those of the started rows. */
  public void addSeries(int aggregate, Samples inputs) {
    Accumulator accumulator = accumulators[aggregate];
    int from = 0;
    for (int run = 0; run < runs.count; run++) {
      int to = runs.end(run, inputs, from);
      if (to > from) {
        accumulator.add(runs.groups[run], inputs, from, to);
      }
      from = to;
    }
  }

  /** Adds rows that all lie in one time's bucket, by a summary of each aggregate's inputs. */
  public void addSummaries(int key, long time, Summary[] inputs) {
    int group = groups.numberOf(key, bucket == null ? 0 : bucket.floor(time));
    reserve();
    for (int i = 0; i < accumulators.length; i++) {
      if (inputs[i].count > 0) {
        accumulators[i].add(group, inputs[i]);
      }
    }
  }

  public void add(Rows rows) {
    accumulate(groupsOf(rows), rows);
  }

  /** Also returns each row's group. Groups are numbered in order of first appearance. */
  int[] addAndNumber(Rows rows) {
    int[] groupOfRow = groupsOf(rows);
    accumulate(groupOfRow, rows);
    return groupOfRow;
  }

  /** Adds rows that are known to differ in their plain keys. The first such need no hashing. */
  public void addDistinct(Rows rows) {
    if (groups.size() > 0 || bucket != null) {
      add(rows);
      return;
    }
    groups.holdKeys(rows.size());
    keys.startWith(keysOf(rows), rows.size());
    int[] groupOfRow = new int[rows.size()];
    for (int row = 0; row < groupOfRow.length; row++) {
      groupOfRow[row] = row;
    }
    accumulate(groupOfRow, rows);
  }

  /** Makes its samples keep all values. Until that ends, it must get only rows of new groups. */
  public void keepAllValues() {
    firstWholeGroup = groups.size();
    for (Accumulator accumulator : accumulators) {
      if (accumulator instanceof SampleAccumulator sample) {
        sample.keepsAll = true;
      }
    }
  }

  /** Ends {@link #keepAllValues}. Groups that are complete are settled, and the others sampled. */
  public void dropValues(boolean areComplete) {
    Iterator<List<Quantile>> wanted = requireNonNull(plan.quantiles()).iterator();
    for (Accumulator accumulator : accumulators) {
      if (accumulator instanceof SampleAccumulator sample) {
        sample.keepsAll = false;
        List<Quantile> quantiles = wanted.next();
        for (int group = firstWholeGroup; group < groups.size(); group++) {
          if (areComplete) {
            sample.settle(group, quantiles);
          } else {
            sample.shorten(group);
          }
        }
      }
    }
  }

  public int keyCount() {
    return keys.size();
  }

  /** Returns the values of the plain keys so far, {@link #keyCount} of each. */
  public List<Vector> keyColumns() {
    return keys.columns();
  }

  private void accumulate(int[] groupOfRow, Rows rows) {
    reserve();
    for (int i = 0; i < accumulators.length; i++) {
      accumulators[i].add(groupOfRow, rows);
    }
  }

  private Vector[] keysOf(Rows rows) {
    Vector[] values = new Vector[plainKeys.size()];
    Arrays.setAll(values, i -> Evaluator.evaluate(plainKeys.get(i), rows));
    return values;
  }

  private int[] groupsOf(Rows rows) {
    keysOfReadings = keysOfReadings == null ? new ReadingMemo(plainKeys) : keysOfReadings;
    int[] numbers =
        keysOfReadings.numbersOf(rows, some -> keys.numbersOf(keysOf(some), some.size()));
    if (bucket == null) {
      groups.holdKeys(keys.size());
      return numbers;
    }
    long[] buckets = ((Vector.Longs) Evaluator.evaluate(bucket, rows)).values();
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] = groups.numberOf(numbers[row], buckets[row]);
    }
    return numbers;
  }

  private int[] groupsOf(ScanResult.Partial other) {
    keys.expect(keys.size() + other.keyCount());
    int[] ownKeys = keys.numbersOf(other.keys().toArray(Vector[]::new), other.keyCount());
    if (bucket == null) {
      groups.holdKeys(keys.size());
      return ownKeys;
    }
    groups.expect(groups.size() + other.size());
    int[] ownGroups = new int[other.size()];
    for (int group = 0; group < ownGroups.length; group++) {
      ownGroups[group] =
          groups.numberOf(ownKeys[other.keyOfGroup()[group]], other.bucketOfGroup()[group]);
    }
    return ownGroups;
  }

  public void merge(ScanResult.Partial other) {
    int[] ownGroups = groupsOf(other);
    reserve();
    for (int i = 0; i < accumulators.length; i++) {
      accumulators[i].mergeAll(ownGroups, other.states().get(i), 0, ownGroups.length);
    }
  }

  /**
   * Adds a range of partial aggregates, whose times ascend. They have this plan's aggregates, and
   * each lies within one of its buckets.
   */
  public void merge(int key, TimedStates parts, int from, int to) {
    long start = bucket == null ? 0 : bucket.floor(parts.times[from]);
    int group = groups.numberOf(key, start);
    for (int part = from; part < to; part++) {
      if (bucket != null && !BucketRuns.within(parts.times[part], start, bucket.width())) {
        start = BucketRuns.bucketAfter(start, parts.times[part], bucket);
        group = groups.numberOf(key, start);
      }
      parts.groups[part] = group;
    }
    reserve();
    for (int i = 0; i < accumulators.length; i++) {
      Accumulator theirs = parts.states[i].accumulator;
      accumulators[i].mergeAll(
          parts.groups, new ScanResult.State(theirs.cells, theirs.texts), from, to);
    }
  }

  private void reserve() {
    if (groups.size() > reservedGroups) {
      Scratch.charge((groups.size() - reservedGroups) * bytesPerGroup);
      reservedGroups = groups.size();
      for (Accumulator accumulator : accumulators) {
        accumulator.reserve(groups.size());
      }
    }
  }

  /** The result may share this aggregator's arrays, so add nothing afterwards. */
  public ScanResult.Partial toPartial(ScanStatistics statistics) {
    List<ScanResult.State> states = new ArrayList<>();
    for (Accumulator accumulator : accumulators) {
      states.add(accumulator.state(groups.size()));
    }
    return new ScanResult.Partial(
        keys.columns(), keys.size(), groups.keys(), groups.buckets(), states, statistics);
  }

  /** Returns the keys and then the aggregates, with groups in order of first appearance. */
  public ScanResult.Page finish() {
    return finish(plan, bucketIndex, toPartial(ScanStatistics.NONE));
  }

  static ScanResult.Page finish(ScanPlan.Groups plan, int bucketIndex, ScanResult.Partial partial) {
    int size = partial.size();
    List<Vector> columns = new ArrayList<>();
    for (Vector key : partial.keys()) {
      columns.add(bucketIndex < 0 ? key : key.take(partial.keyOfGroup()));
    }
    if (bucketIndex >= 0) {
      columns.add(bucketIndex, new Vector.Longs(partial.bucketOfGroup(), null, size));
    }
    for (int i = 0; i < plan.aggregates().size(); i++) {
      columns.add(Accumulator.of(plan.aggregates().get(i)).finish(partial.states().get(i), size));
    }
    return new ScanResult.Page(columns, size, List.of(), partial.statistics());
  }
}
