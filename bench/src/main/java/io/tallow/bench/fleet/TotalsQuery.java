package io.tallow.bench.fleet;

import io.tallow.bench.data.Field;
import io.tallow.bench.load.Times;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The count and average of a field, for each interval of time and each farm or turbine.
 *
 * @param farm the only farm to read, or null for the whole tenant
 * @param turbine the only turbine to read in each farm, or {@link #ALL}
 */
record TotalsQuery(
    Table table,
    Field field,
    @Nullable Farm farm,
    int turbine,
    Grouping grouping,
    int interval,
    Window window)
    implements Query {
  static final int ALL = -1;

  TotalsQuery(
      Table table,
      @Nullable Farm farm,
      int turbine,
      Grouping grouping,
      int interval,
      Window window) {
    this(table, table.headline(), farm, turbine, grouping, interval, window);
  }

  enum Grouping {
    BY_FARM,
    /** Needs a single farm. */
    BY_TURBINE
  }

  /** A query of a whole tenant, narrowed to some farms. */
  record OfFarms(TotalsQuery all, List<String> names) implements Query {
    @Override
    public String sql() {
      return all.sql("farm IN ('" + String.join("', '", names) + "') AND ");
    }

    @Override
    public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
      all.check(answer, farms);
    }
  }

  @Override
  public String sql() {
    return sql(farm == null ? "" : "farm = '" + farm.name() + "' AND ");
  }

  private String sql(String ofFarms) {
    return ("SELECT %s, date_bin(INTERVAL '%d minutes', time), count(%s), avg(%3$s)"
            + " FROM %s WHERE %s%s%s GROUP BY 1, 2")
        .formatted(
            grouping == Grouping.BY_FARM ? "farm" : "turbine",
            interval / 60,
            field.name(),
            table.name(),
            ofFarms,
            turbine == ALL ? "" : "turbine = '" + Farm.TURBINE_NAMES.get(turbine) + "' AND ",
            window.condition());
  }

  @Override
  public void check(Rows answer, List<Delivery> farms) throws WrongAnswerException {
    Map<String, Tally[]> expected = expected(farms);
    Map<String, boolean[]> seen = new HashMap<>();
    for (int row = 0; row < answer.size(); row++) {
      String group = answer.text(row, 0);
      Tally[] tallies = expected.get(group);
      if (tallies == null && farm == null) {
        continue; // A probe's rows, or a farm that another shard writes and checks.
      }
      long millis = Times.millis(answer.text(row, 1));
      int slot = slot(millis / 1000);
      if (tallies == null || millis % (interval * 1000L) != 0 || slot < 0 || slot >= slots()) {
        throw new WrongAnswerException("no such group: " + answer.rows().get(row));
      }
      boolean[] seenSlots = seen.computeIfAbsent(group, _ -> new boolean[slots()]);
      long count = answer.integer(row, 2);
      if (seenSlots[slot]
          || !(answer.cell(row, 3) instanceof Number average)
          || !tallies[slot].allows(count, count * average.doubleValue(), field.tolerance())) {
        throw new WrongAnswerException(answer.rows().get(row) + " should be once " + tallies[slot]);
      }
      seenSlots[slot] = true;
    }
    requireAllGroups(expected, seen);
  }

  /** For each farm or turbine, the tally of each interval. */
  Map<String, Tally[]> expected(List<Delivery> farms) {
    Map<String, Tally[]> expected = new HashMap<>();
    farms.forEach(delivery -> expect(delivery, expected));
    return expected;
  }

  private void requireAllGroups(Map<String, Tally[]> expected, Map<String, boolean[]> seen)
      throws WrongAnswerException {
    for (var group : expected.entrySet()) {
      boolean[] seenSlots = seen.getOrDefault(group.getKey(), new boolean[slots()]);
      for (int slot = 0; slot < seenSlots.length; slot++) {
        if (!seenSlots[slot] && !group.getValue()[slot].mayBeEmpty()) {
          throw new WrongAnswerException(
              "%s lacks the group at second %d, of %s"
                  .formatted(group.getKey(), start(slot), group.getValue()[slot]));
        }
      }
    }
  }

  /** Sums whole stretches first, and then corrects for the few rows that are late or in flight. */
  private void expect(Delivery delivery, Map<String, Tally[]> expected) {
    Farm source = delivery.farm();
    long settled = Math.min(window.to(), delivery.acknowledged() + 1);
    var byTurbine = new Tally[source.turbinesIn(table)][];
    for (int each = 0; each < byTurbine.length; each++) {
      if (!reads(each)) {
        continue;
      }
      String group = grouping == Grouping.BY_FARM ? source.name() : Farm.TURBINE_NAMES.get(each);
      byTurbine[each] = expected.computeIfAbsent(group, _ -> newTallies());
      long position = source.position(table, each, window.from());
      for (int slot = 0; slot < slots() && Math.max(start(slot), window.from()) < settled; slot++) {
        long end = source.position(table, each, Math.min(start(slot + 1), settled));
        byTurbine[each][slot].addCertain(
            end - position, field.sum(position, (int) (end - position)));
        position = end;
      }
    }
    long oldestLate = Math.max(window.from(), settled - Farm.DELAYS.getLast());
    long unsent = Math.min(window.to(), delivery.sent() + 1);
    for (long second = oldestLate; second < unsent; second++) {
      int first = second < settled ? source.firstLate(second) : 0;
      int step = second < settled ? Farm.ONE_IN : 1;
      for (int each = first; each < byTurbine.length; each += step) {
        if (reads(each) && source.hasRow(table, each, second) && !delivery.mustHold(each, second)) {
          double value = field.value(source.position(table, each, second));
          Tally tally = byTurbine[each][slot(second)];
          if (second < settled) {
            tally.addCertain(-1, -value);
          }
          if (delivery.mayHold(each, second)) {
            tally.addOptional(value);
          }
        }
      }
    }
  }

  private boolean reads(int candidate) {
    return turbine == ALL || turbine == candidate;
  }

  private Tally[] newTallies() {
    var tallies = new Tally[slots()];
    Arrays.setAll(tallies, _ -> new Tally());
    return tallies;
  }

  private int slots() {
    return slot(window.to() - 1) + 1;
  }

  private int slot(long second) {
    return (int) (second / interval - window.from() / interval);
  }

  private long start(int slot) {
    return (window.from() / interval + slot) * interval;
  }
}
