package io.tallow.bench.fleet;

import io.tallow.bench.data.Field;
import io.tallow.bench.fleet.TotalsQuery.Grouping;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** The operators' last-hour queries. */
final class QueryLoad {
  static final String TURBINE = "query of a turbine";
  static final String FARM = "query of a farm";
  static final String LARGEST_TENANT = "query of the largest tenant";
  static final String OTHER_TENANT = "query of another tenant";

  private static final int MINUTE = 60;

  private final Load load;
  private final SplittableRandom random;
  private final Table live;
  private volatile double multiple = 1;

  QueryLoad(Load load, SplittableRandom random) {
    this.load = load;
    this.random = random;
    this.live = load.fleet.tables().getFirst();
  }

  void start(double referenceRate) {
    if (referenceRate > 0) {
      load.startAtRate(
          () -> Math.max(1, multiple) * load.shareOf(referenceRate),
          random,
          due -> multiple == 0 ? () -> {} : next(due));
    }
  }

  /** The factor is at least 1, or else 0 for no queries. */
  void multiplyBy(double factor) {
    multiple = factor;
  }

  /** Checks every table of every farm over the whole history, and all fields of one turbine. */
  void audit(List<Collector> collectors) throws IOException {
    Parallel.forEach(
        collectors.stream().filter(each -> each.sent() >= each.origin()).toList(),
        24,
        collector -> {
          var history = new Window(collector.origin(), collector.sent() + 1);
          var recent =
              new Window(Math.max(history.from(), history.to() - 2 * MINUTE), history.to());
          Farm farm = collector.farm();
          for (Table table : load.fleet.tables()) {
            for (Query query :
                List.of(
                    new TotalsQuery(
                        table, farm, TotalsQuery.ALL, Grouping.BY_TURBINE, Window.HOUR, history),
                    new RawQuery(
                        table,
                        table.fields(),
                        farm,
                        farm.index() % farm.turbinesIn(table),
                        recent))) {
              new Question(load, query, farm.tenant(), List.of(collector)).ask();
            }
          }
        });
  }

  private Load.Task next(long due) {
    Tenant tenant = load.pickTenant(random);
    List<Collector> farms = load.collectorsOf(tenant);
    Window hour = load.lastHour();
    int percentile = random.nextInt(100);
    if (percentile < 2) {
      var query =
          new TotalsQuery(
              live, anyField(), null, TotalsQuery.ALL, Grouping.BY_FARM, 5 * MINUTE, hour);
      return load.query(tenant.rank() == 1 ? LARGEST_TENANT : OTHER_TENANT, query, farms, due);
    }
    Collector one = load.pickFarm(tenant, random);
    return percentile < 45
        ? load.query(FARM, farmQuery(percentile, one.farm(), hour), List.of(one), due)
        : load.query(TURBINE, turbineQuery(percentile, one.farm(), hour), List.of(one), due);
  }

  private Query farmQuery(int percentile, Farm farm, Window hour) {
    if (percentile < 22) {
      Table table = random.nextBoolean() ? live : slowTable();
      return new LatestQuery(table, someFields(table, percentile < 17 ? 1 : 10), farm, hour);
    }
    return percentile < 40
        ? new TotalsQuery(
            live, anyField(), farm, TotalsQuery.ALL, Grouping.BY_FARM, anyInterval(), hour)
        : new TotalsQuery(
            live, anyField(), farm, TotalsQuery.ALL, Grouping.BY_TURBINE, anyInterval(), hour);
  }

  private Query turbineQuery(int percentile, Farm farm, Window hour) {
    if (percentile < 70) {
      int turbine = random.nextInt(farm.turbines());
      return new TotalsQuery(
          live, anyField(), farm, turbine, Grouping.BY_TURBINE, anyInterval(), hour);
    }
    Table table = percentile < 78 ? live : slowTable();
    // One in five asks for every field.
    int most = random.nextInt(5) == 0 ? table.fields().size() : 1;
    return new RawQuery(
        table, someFields(table, most), farm, random.nextInt(farm.turbinesIn(table)), hour);
  }

  /** Power is asked for half of the time. */
  private Field anyField() {
    return random.nextBoolean() ? live.headline() : someFields(live, 1).getFirst();
  }

  private int anyInterval() {
    return MINUTE * List.of(1, 1, 5, 10).get(random.nextInt(4));
  }

  private Table slowTable() {
    return load.fleet.tables().get(random.nextInt(1, load.fleet.tables().size()));
  }

  private List<Field> someFields(Table table, int most) {
    int count = Math.min(most, table.fields().size());
    int first = random.nextInt(table.fields().size() - count + 1);
    return table.fields().subList(first, first + count);
  }
}
