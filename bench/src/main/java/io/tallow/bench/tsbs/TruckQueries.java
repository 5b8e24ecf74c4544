package io.tallow.bench.tsbs;

import static io.tallow.bench.tsbs.Answer.key;
import static io.tallow.bench.tsbs.UseCase.DAY;
import static io.tallow.bench.tsbs.UseCase.HOUR;

import io.tallow.bench.data.Field;
import io.tallow.bench.tsbs.Trucks.Truck;
import io.tallow.bench.tsbs.UseCase.Window;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * The 13 iot queries. Tallow gets the joins that TSBS gives PostgreSQL. TSBS has none for QuestDB,
 * which gets the shortest form that needs no join.
 */
record TruckQueries(Trucks data) {
  private static final List<String> NAME_AND_DRIVER = List.of("name", "driver");
  private static final String TEN_MINUTES = "time_bucket('10 minutes', time)";
  private static final String QUESTDB_TEN_MINUTES = "timestamp_floor('10m', time)";

  /** Some trucks, and the condition on a column that picks them. */
  private record Choice(List<Truck> trucks, String condition) {}

  Map<String, Supplier<Query>> all() {
    Map<String, Supplier<Query>> all = new LinkedHashMap<>();
    all.put("single-last-loc", () -> lastLocations(anyTruck()));
    all.put("last-loc", () -> lastLocations(anyFleet()));
    all.put(
        "low-fuel", () -> lastDiagnosis(data.fuel, "fuel_state < 0.1", (_, fuel) -> fuel < 0.1));
    all.put(
        "high-load",
        () ->
            lastDiagnosis(
                data.load,
                "current_load / load_capacity > 0.9",
                (truck, load) -> load / truck.model().loadCapacity() > 0.9));
    all.put("stationary-trucks", this::stationary);
    all.put("long-driving-sessions", () -> longSessions(4, 22));
    all.put("long-daily-sessions", () -> longSessions(24, 60));
    all.put("avg-vs-projected-fuel-consumption", this::fuelConsumption);
    all.put("avg-daily-driving-duration", this::dailyDriving);
    all.put("avg-daily-driving-session", this::drivingSessions);
    all.put("avg-load", this::averageLoad);
    all.put("daily-activity", this::dailyActivity);
    all.put("breakdown-frequency", this::breakdowns);
    return all;
  }

  private Choice anyTruck() {
    Truck truck = data.trucks.get(data.anyDevices(1)[0]);
    return new Choice(List.of(truck), "name IN ('" + truck.name() + "')");
  }

  private Choice anyFleet() {
    String fleet = Trucks.FLEETS.get(data.random.nextInt(Trucks.FLEETS.size()));
    return new Choice(
        data.trucks.stream().filter(truck -> truck.fleet().equals(fleet)).toList(),
        "fleet = '" + fleet + "'");
  }

  private static String lastRows(String table, String columns, Choice choice) {
    return """
    SELECT t.name, t.driver, r.* FROM trucks t
    JOIN LATERAL (SELECT %s FROM %s r WHERE r.name = t.name ORDER BY time DESC LIMIT 1) r ON true WHERE t.%s\
    """
        .formatted(columns, table, choice.condition());
  }

  private static String questDbLastRows(
      String table, String columns, Choice choice, String condition) {
    return "SELECT name, driver, %s FROM (%s WHERE %s LATEST ON time PARTITION BY name) WHERE name IS NOT NULL%s"
        .formatted(columns, table, choice.condition(), condition);
  }

  private Query lastLocations(Choice choice) {
    return new Query(
        lastRows("readings", "longitude, latitude", choice),
        questDbLastRows("readings", "longitude, latitude", choice, ""),
        NAME_AND_DRIVER,
        List.of("longitude", "latitude"),
        answer -> {
          for (Truck truck : choice.trucks()) {
            answer.add(
                key(truck.name(), truck.driver()),
                data.readings.last(truck, data.longitude),
                data.readings.last(truck, data.latitude));
          }
        });
  }

  private Query lastDiagnosis(Field field, String condition, BiPredicate<Truck, Double> passes) {
    Choice choice = anyFleet();
    return new Query(
        lastRows("diagnostics", field.name(), choice) + " AND " + condition,
        questDbLastRows("diagnostics", field.name(), choice, " AND " + condition),
        NAME_AND_DRIVER,
        List.of(field.name()),
        answer -> {
          for (Truck truck : choice.trucks()) {
            double value = data.diagnostics.last(truck, field);
            if (passes.test(truck, value)) {
              answer.add(key(truck.name(), truck.driver()), value);
            }
          }
        });
  }

  /** The limit is 15 where TSBS has 1, so that there are rows to check. */
  private Query stationary() {
    Choice choice = anyFleet();
    Window window = data.anyWindow(Stretch.TEN_MINUTES);
    return new Query(
        """
        SELECT t.name, t.driver FROM trucks t JOIN readings r ON r.name = t.name WHERE %s AND t.%s
        GROUP BY 1, 2 HAVING avg(r.velocity) < 15\
        """
            .formatted(window.condition(), choice.condition()),
        """
        SELECT name, driver FROM (SELECT name, driver, avg(velocity) mean FROM readings WHERE %s AND %s)
        WHERE mean < 15 AND name IS NOT NULL\
        """
            .formatted(window.condition(), choice.condition()),
        NAME_AND_DRIVER,
        List.of(),
        answer ->
            choice.trucks().stream()
                .filter(truck ->
                    Stretch.of(data.readings, truck, data.velocity, window.from(), window.to())
                            .mean()
                        < 15)
                .forEach(truck -> answer.add(key(truck.name(), truck.driver()))));
  }

  private Query longSessions(int hours, int periods) {
    Choice choice = anyFleet();
    Window window = data.anyWindow(hours * HOUR);
    return new Query(
        """
        SELECT t.name, t.driver FROM trucks t JOIN LATERAL
          (SELECT %s AS period, name FROM readings WHERE %s GROUP BY period, name HAVING avg(velocity) > 1 ORDER BY period, name) r
        ON t.name = r.name WHERE t.%s GROUP BY 1, 2 HAVING count(r.period) > %d\
        """
            .formatted(TEN_MINUTES, window.condition(), choice.condition(), periods),
        """
        SELECT name, driver FROM (SELECT name, driver, count() periods FROM
          (SELECT name, driver, %s period, avg(velocity) mean FROM readings WHERE %s AND %s) WHERE mean > 1)
        WHERE periods > %d AND name IS NOT NULL\
        """
            .formatted(QUESTDB_TEN_MINUTES, window.condition(), choice.condition(), periods),
        NAME_AND_DRIVER,
        List.of(),
        answer -> {
          for (Truck truck : choice.trucks()) {
            var speeds =
                Stretch.byTenMinutes(
                    data.readings, truck, data.velocity, window.from(), window.to());
            if (speeds.stream().filter(each -> each.mean() > 1).count() > periods) {
              answer.add(key(truck.name(), truck.driver()));
            }
          }
        });
  }

  private Query fuelConsumption() {
    String means = "avg(fuel_consumption) AS actual, avg(nominal_fuel_consumption) AS projected";
    return new Query(
        """
        SELECT t.fleet, %s FROM trucks t
        JOIN LATERAL (SELECT fuel_consumption FROM readings r WHERE r.name = t.name AND velocity > 1) r ON true GROUP BY 1\
        """
            .formatted(means),
        "SELECT fleet, " + means + " FROM readings WHERE velocity > 1 AND name IS NOT NULL",
        List.of("fleet"),
        List.of("actual", "projected"),
        answer -> {
          for (String fleet : Trucks.FLEETS) {
            var actual = new DoubleSummaryStatistics();
            var projected = new DoubleSummaryStatistics();
            for (Truck truck : data.trucks) {
              for (int tick = truck.fleet().equals(fleet) ? data.ticks(truck.index()) - 1 : -1;
                  tick >= 0;
                  tick--) {
                if (data.readings.value(truck, tick, data.velocity) > 1) {
                  projected.accept(truck.model().consumption());
                  double used = data.readings.value(truck, tick, data.consumption);
                  if (!Double.isNaN(used)) {
                    actual.accept(used);
                  }
                }
              }
            }
            if (projected.getCount() > 0) {
              answer.add(key(fleet), actual.getAverage(), projected.getAverage());
            }
          }
        });
  }

  private List<Stretch> speeds(Truck truck) {
    return Stretch.byTenMinutes(data.readings, truck, data.velocity, 0, data.ticks(truck.index()));
  }

  private List<Stretch> statuses(Truck truck) {
    return Stretch.byTenMinutes(data.diagnostics, truck, data.status, 0, data.ticks(truck.index()));
  }

  private Query dailyDriving() {
    return new Query(
        """
        WITH driving AS (SELECT %s AS period, name FROM readings GROUP BY name, period HAVING avg(velocity) > 1),
        days AS (SELECT time_bucket('24 hours', period) AS day, name, count(*) / 6 AS hours FROM driving GROUP BY day, name)
        SELECT t.fleet, t.name, t.driver, avg(d.hours) AS hours FROM days d JOIN trucks t ON t.name = d.name GROUP BY 1, 2, 3\
        """
            .formatted(TEN_MINUTES),
        """
        SELECT fleet, name, driver, avg(whole) hours FROM (SELECT fleet, name, driver, timestamp_floor('d', period) day, count() / 6 whole FROM
          (SELECT fleet, name, driver, %s period, avg(velocity) mean FROM readings) WHERE mean > 1) WHERE name IS NOT NULL\
        """
            .formatted(QUESTDB_TEN_MINUTES),
        List.of("fleet", "name", "driver"),
        List.of("hours"),
        answer -> {
          for (Truck truck : data.trucks) {
            Map<Long, Integer> periods = new LinkedHashMap<>();
            speeds(truck).stream()
                .filter(each -> each.mean() > 1)
                .forEach(
                    each -> periods.merge(data.bucket(each.firstTick(), DAY), 1, Integer::sum));
            for (int count : periods.values()) {
              answer.addToAverage(
                  key(truck.fleet(), truck.name(), truck.driver()), 1, Math.floorDiv(count, 6));
            }
          }
          answer.average();
        });
  }

  /** The limit is 20 where TSBS has 5, so that there are rows to check. */
  private Query drivingSessions() {
    return new Query(
        """
        WITH status AS (SELECT name, %s AS period, avg(velocity) > 20 AS driving FROM readings GROUP BY name, period ORDER BY name, period),
        changes AS (SELECT name, period AS start, lead(period) OVER (PARTITION BY name ORDER BY period) AS stop, driving FROM
          (SELECT name, period, driving, lag(driving) OVER (PARTITION BY name ORDER BY period) AS before FROM status) x WHERE driving <> before)
        SELECT t.name, time_bucket('24 hours', start) AS day, extract(epoch FROM avg(age(stop, start))) AS seconds
        FROM trucks t JOIN changes d ON t.name = d.name WHERE d.driving GROUP BY 1, 2 ORDER BY 1, 2\
        """
            .formatted(TEN_MINUTES),
        """
        WITH status AS (SELECT name, period, CASE WHEN mean > 20 THEN 1.0 WHEN mean <= 20 THEN 0.0 END driving FROM
          (SELECT name, %s period, avg(velocity) mean FROM readings)),
        changes AS (SELECT name, period, lead(period::long) OVER (PARTITION BY name ORDER BY period) stop, driving FROM
          (SELECT name, period, driving, lag(driving) OVER (PARTITION BY name ORDER BY period) earlier FROM status) WHERE driving + earlier = 1)
        SELECT name, timestamp_floor('d', period) day, avg((stop - period::long) / 1000000) seconds
        FROM changes WHERE driving = 1 AND name IS NOT NULL ORDER BY 1, 2\
        """
            .formatted(QUESTDB_TEN_MINUTES),
        List.of("name", "day"),
        List.of("seconds"),
        answer -> {
          data.trucks.forEach(truck -> addSessions(answer, truck));
          answer.average();
        });
  }

  private void addSessions(Answer answer, Truck truck) {
    List<Stretch> speeds = speeds(truck);
    int stop = -1;
    for (int i = speeds.size() - 1; i > 0; i--) {
      Stretch now = speeds.get(i);
      Stretch before = speeds.get(i - 1);
      if (now.values() > 0 && before.values() > 0 && (now.mean() > 20) != (before.mean() > 20)) {
        if (now.mean() > 20) {
          long seconds = stop < 0 ? 0 : data.second(stop) - data.second(now.firstTick());
          answer.addToAverage(
              key(truck.name(), data.bucket(now.firstTick(), DAY)),
              stop < 0 ? 0 : 1,
              (double) seconds);
        }
        stop = now.firstTick();
      }
    }
  }

  private Query averageLoad() {
    return new Query(
        """
        SELECT t.fleet, t.model, t.load_capacity, avg(d.mean / t.load_capacity) AS share FROM trucks t
        JOIN (SELECT name, avg(current_load) AS mean FROM diagnostics GROUP BY name) d ON t.name = d.name GROUP BY 1, 2, 3\
        """,
        """
        SELECT fleet, model, load_capacity, avg(mean / load_capacity) share FROM
          (SELECT name, fleet, model, load_capacity, avg(current_load) mean FROM diagnostics) WHERE name IS NOT NULL\
        """,
        List.of("fleet", "model", "load_capacity"),
        List.of("share"),
        answer -> {
          for (Truck truck : data.trucks) {
            double capacity = truck.model().loadCapacity();
            double mean =
                Stretch.of(data.diagnostics, truck, data.load, 0, data.ticks(truck.index())).mean();
            answer.addToAverage(
                key(truck.fleet(), truck.model().name(), capacity), 1, mean / capacity);
          }
          answer.average();
        });
  }

  private Query dailyActivity() {
    return new Query(
        """
        SELECT t.fleet, t.model, y.day, sum(y.count) / 144 AS activity FROM trucks t JOIN
          (SELECT time_bucket('24 hours', time) AS day, %s AS period, name, count(*) FROM diagnostics GROUP BY day, period, name HAVING avg(status) < 1) y
        ON y.name = t.name GROUP BY 1, 2, 3 ORDER BY y.day\
        """
            .formatted(TEN_MINUTES),
        """
        SELECT fleet, model, timestamp_floor('d', period) day, sum(n) / 144.0 activity FROM
          (SELECT name, fleet, model, %s period, count() n, avg(status) mean FROM diagnostics) WHERE mean < 1 AND name IS NOT NULL ORDER BY day\
        """
            .formatted(QUESTDB_TEN_MINUTES),
        List.of("fleet", "model", "day"),
        List.of("activity"),
        answer -> {
          for (Truck truck : data.trucks) {
            for (Stretch each : statuses(truck)) {
              if (each.mean() < 1) {
                answer.merge(
                    key(truck.fleet(), truck.model().name(), data.bucket(each.firstTick(), DAY)),
                    Double::sum,
                    each.rows() / 144.0);
              }
            }
          }
        });
  }

  /** As TSBS writes it, a truck is broken when none of its rows lacks the status. */
  private Query breakdowns() {
    return new Query(
        """
        WITH periods AS (SELECT %s AS period, name, count(status = 0) / count(*) >= 0.5 AS broken FROM diagnostics GROUP BY period, name),
        pairs AS (SELECT name, broken, lead(broken) OVER (PARTITION BY name ORDER BY period) AS next FROM periods)
        SELECT t.model, count(*) AS n FROM trucks t JOIN pairs b ON t.name = b.name WHERE broken = false AND next = true GROUP BY 1\
        """
            .formatted(TEN_MINUTES),
        """
        SELECT model, count() n FROM (SELECT name, model, broken, lead(broken) OVER (PARTITION BY name ORDER BY period) later FROM
          (SELECT name, model, %s period, count(status) / count() broken FROM diagnostics))
        WHERE broken = 0 AND later = 1 AND name IS NOT NULL\
        """
            .formatted(QUESTDB_TEN_MINUTES),
        List.of("model"),
        List.of("n"),
        answer -> {
          for (Truck truck : data.trucks) {
            boolean wasBroken = true;
            for (Stretch each : statuses(truck)) {
              boolean broken = each.values() == each.rows();
              if (broken && !wasBroken) {
                answer.merge(key(truck.model().name()), Double::sum, 1);
              }
              wasBroken = broken;
            }
          }
        });
  }
}
