package io.tallow.bench.fleet;

import io.tallow.bench.data.Field;
import io.tallow.bench.load.Clock;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** The questions behind a decision to curtail. They need windows, joins and two more tables. */
final class ControlRoomLoad {
  /** Every turbine must have rows in each minute that is asked about. */
  static final int LEAST_STORED_SECONDS = 180;

  private static final int MINUTE = 60;

  private final Load load;
  private final SplittableRandom random;
  private final Table live;

  ControlRoomLoad(Load load, SplittableRandom random) {
    this.load = load;
    this.random = random;
    this.live = load.fleet.tables().getFirst();
  }

  void createTables() throws IOException {
    Parallel.forEach(
        load.ownTenants(),
        16,
        tenant -> {
          load.gateways.execute(tenant.database(), GridNodeQuery.ASSETS);
          load.gateways.execute(tenant.database(), PowerQuery.SET_POINTS);
        });
    Parallel.forEach(
        load.collectors,
        16,
        collector -> {
          Farm farm = collector.farm();
          load.gateways.execute(farm.tenant().database(), GridNodeQuery.assetsOf(farm));
          load.gateways.execute(
              farm.tenant().database(), PowerQuery.setPointsOf(farm, Clock.second()));
        });
  }

  void start(double perSecond) {
    load.startAtRate(perSecond, random, this::next);
  }

  /** Asks one of a tenant's costliest queries, and checks the answer. */
  void askHeavily(Tenant tenant, SplittableRandom dice) throws IOException {
    List<Collector> farms = load.collectorsOf(tenant);
    Query query;
    if (dice.nextBoolean()) {
      farms = List.of(farms.get(dice.nextInt(farms.size())));
      query = new SteepestRampQuery(live, farms.getFirst().farm(), wholeMinutes(farms));
    } else {
      Table table = load.fleet.tables().get(dice.nextInt(3));
      Field field = table.fields().get(dice.nextInt(table.fields().size()));
      query =
          new TotalsQuery(
              table,
              field,
              null,
              TotalsQuery.ALL,
              TotalsQuery.Grouping.BY_FARM,
              MINUTE,
              load.lastHour());
    }
    new Question(load, query, tenant, farms).ask();
  }

  private Load.Task next(long due) {
    int percentile = random.nextInt(100);
    if (percentile < 10) {
      List<Collector> farms = load.collectorsOf(load.fleet.tenants().getFirst());
      return percentile < 5
          ? load.query(
              "load of the largest tenant by grid node",
              new GridNodeQuery(live, load.lastHour()),
              farms,
              due)
          : load.query(
              "power of the largest tenant by minute",
              new PowerQuery(live, null, PowerQuery.Beside.NOTHING, wholeMinutes(farms)),
              farms,
              due);
    }
    List<Collector> one = List.of(load.pickFarm(load.pickTenant(random), random));
    Farm farm = one.getFirst().farm();
    Window hour = wholeMinutes(one);
    if (percentile < 20) {
      return load.query(
          "ramp rates of a farm's turbines by second",
          new SteepestRampQuery(live, farm, hour),
          one,
          due);
    }
    return percentile < 60
        ? load.query(
            "ramp rates of a farm by minute",
            new PowerQuery(live, farm, PowerQuery.Beside.RAMP, hour),
            one,
            due)
        : load.query(
            "power of a farm against its set-points",
            new PowerQuery(live, farm, PowerQuery.Beside.SET_POINT, hour),
            one,
            due);
  }

  /** The last 60 minutes that are over, and that these farms have sent. */
  private Window wholeMinutes(List<Collector> farms) {
    long sent = farms.stream().mapToLong(Collector::acknowledged).min().orElseThrow();
    long end = (sent + 1) / MINUTE * MINUTE;
    return new Window(Math.max(Math.ceilDiv(load.origin, MINUTE) * MINUTE, end - Window.HOUR), end);
  }
}
