package io.tallow.engine.scan;

import io.tallow.engine.minutes.MinuteReader;
import io.tallow.engine.minutes.Minutes;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.TimedStates;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds up the minute totals of some keys in one turn, and then scans the rows that they leave out.
 */
final class MinuteSum {
  private static final long ALL_MINUTES = -1;

  private final ScanPlan plan;
  private final Allotment allotment;
  private final Scanner scanner;
  private final Aggregator aggregator;
  private final TimedStates states;
  private final TagMatcher matcher;
  private final SeriesTags tags;
  private final Remainder remainder = new Remainder();
  private long seriesRead;

  MinuteSum(ScanColumns columns, Allotment allotment, Scanner scanner) {
    this.allotment = allotment;
    this.scanner = scanner;
    plan = columns.plan;
    var groups = (ScanPlan.Groups) plan.output();
    aggregator = new Aggregator(groups, columns.timeId());
    states = new TimedStates(groups.aggregates());
    matcher = new TagMatcher(plan.tagFilters(), plan.table());
    tags = new SeriesTags(plan.table().tagIds());
  }

  /** Gives answers that are yet to be merged. */
  CompletableFuture<List<ScanResult>> run(List<MinuteScan.Source> sources) {
    ScanResult totals =
        Scratch.during(
            allotment.memory(),
            () -> {
              sources.forEach(source -> new Walk(source).run());
              return aggregator.toPartial(new ScanStatistics(0, 0, seriesRead, 0));
            });
    allotment.memory().charge(aggregator.heapBytes() * Collector.COPIES);
    return remainder.addTo(
        totals,
        plan,
        allotment.turns(),
        (part, views) -> scanner.scanStored(part, views, allotment, null));
  }

  private boolean isWanted(byte[] tagSet, int offset, int length) {
    tags.moveTo(tagSet, offset, length);
    return matcher.matches(tagSet, offset, length)
        && (plan.seriesFilter() == null || Evaluator.select(plan.seriesFilter(), tags).length > 0);
  }

  private void add(byte[] tagSet, int offset, int length, int from, int to) {
    if (from < to) {
      seriesRead++;
      tags.moveTo(tagSet, offset, length);
      aggregator.merge(tags.keyIn(aggregator), states, from, to);
    }
  }

  /**
   * Goes through one region's farms. Neighbours that lack the same minutes share the scans of
   * those.
   */
  private final class Walk {
    private final MinuteScan.Source source;
    private final MinuteReader reader;
    private long firstKey;
    private long covered = ALL_MINUTES;

    /** Whether the covered minutes have been added, and are not merely known to be empty. */
    private boolean hasAdded;

    Walk(MinuteScan.Source source) {
      this.source = source;
      reader = source.reader();
      firstKey = source.keys().getFirst().first();
    }

    void run() {
      source.keys().forEach(this::walk);
      leaveOut(source.keys().getLast().last());
    }

    private void walk(KeyRange keys) {
      for (long next = keys.first(); ; ) {
        MinuteReader.Step step = reader.next(next, keys.last());
        cover(next, step.emptyBefore(), false);
        MinuteReader.Farm farm = step.farm();
        if (farm == null) {
          return;
        }
        long before = seriesRead;
        long minutes = farm.tags() == null ? addSeries(farm) : addWhole(farm, farm.tags());
        cover(farm.keys().first(), minutes, seriesRead > before);
        if (farm.keys().last() == keys.last()) {
          return;
        }
        next = farm.keys().last() + 1;
      }
    }

    private long addWhole(MinuteReader.Farm farm, byte[] tagSet) {
      long minutes = reader.readWhole(farm, states);
      if (isWanted(tagSet, 0, tagSet.length)) {
        add(tagSet, 0, tagSet.length, 0, states.size);
      }
      return minutes;
    }

    private long addSeries(MinuteReader.Farm farm) {
      ByteInterner.Strings series = farm.series();
      SeriesKey key =
          farm.keys().last() - farm.keys().first() < SeriesKey.LOW_HALF ? new SeriesKey() : null;
      IntArrayList wanted = new IntArrayList();
      for (int number = 0; number < series.size(); number++) {
        int offset = series.offset(number);
        int length = series.length(number);
        if (isWanted(series.text(), offset, length)
            && (key == null
                || farm.keys()
                    .contains(key.of(series.text(), offset, length, plan.table().firstTagId())))) {
          wanted.add(number);
        }
      }
      if (wanted.size() * states.bytesPerEntry() * Minutes.IN_WINDOW
          > allotment.memory().largest() / 4) {
        return 0;
      }
      int[] ends = new int[wanted.size()];
      long minutes = reader.readSeries(farm, wanted.toIntArray(), states, ends);
      for (int i = 0; i < ends.length; i++) {
        int number = wanted.getInt(i);
        add(
            series.text(),
            series.offset(number),
            series.length(number),
            i == 0 ? 0 : ends[i - 1],
            ends[i]);
      }
      return minutes;
    }

    /**
     * Notes the minutes that need no scan from a key on. Empty ones may be scanned all the same.
     */
    private void cover(long key, long minutes, boolean areAdded) {
      long common = covered & minutes;
      if ((hasAdded && common != covered) || (areAdded && common != minutes)) {
        if (key > firstKey) {
          leaveOut(key - 1);
        }
        firstKey = key;
        covered = minutes;
        hasAdded = areAdded;
      } else {
        covered = common;
        hasAdded |= areAdded;
      }
    }

    private void leaveOut(long lastKey) {
      for (TimeSet.Range times : reader.timesOutside(covered)) {
        remainder.add(source.view().within(new KeyRange(firstKey, lastKey)), times);
      }
    }
  }
}
