package io.tallow.simulation;

import io.tallow.model.ColumnDefinition;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.simulation.HttpPort.Reply;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Collectors and dashboards that never lower their load, and that time out and retry. */
final class Fleet {
  private static final int[] FARMS_OF_TENANTS = {54, 30, 20, 14, 12, 10};
  private static final int FARMS_PER_REGION = 2;
  private static final int QUERIES_PER_SECOND = 70;

  /** These make a third of all scans, as the reference load's 2% do by reaching up to 64 nodes. */
  private static final double WHOLE_TENANT_SHARE = 0.1;

  private static final int MOST_ROWS_A_REQUEST = 128;
  private static final Duration SECOND = Duration.ofSeconds(1);

  final Calm calm;
  private final Stage stage;
  private final World world;
  private final RandomGenerator random;
  private final List<Machine> gateways;
  private final Set<Machine> unhealthy = new HashSet<>();
  private final HttpClient dashboards;
  private final Map<String, List<Farm>> tenants = new LinkedHashMap<>();
  private final List<Collector> collectors = new ArrayList<>();
  private final Map<String, Integer> failures = new TreeMap<>();
  private int multiple = 1;

  Fleet(Stage stage) {
    this.stage = stage;
    world = stage.world;
    random = world.random();
    calm = new Calm(world);
    gateways = stage.cluster.machines(Role.GATEWAY);
    dashboards = new HttpClient(stage.cluster);
    for (int size : FARMS_OF_TENANTS) {
      String database = "tenant" + tenants.size();
      tenants.put(database, create(stage, database, size));
      tenants.get(database).forEach(farm -> collectors.add(new Collector(farm)));
    }
  }

  /** Makes a tenant's database and table, and names its farms. */
  static List<Farm> create(Stage stage, String database, int size) {
    List<ColumnDefinition> columns = Stage.createTable("", 0).columns();
    int regions = size / FARMS_PER_REGION;
    stage.await(
        stage.change(new SchemaChange.CreateDatabase(database, Database.Options.DEFAULT, false)));
    stage.await(
        stage.change(
            new SchemaChange.CreateTable(database, "signals", columns, "farm", regions, 0, false)));
    List<Farm> farms = new ArrayList<>();
    while (farms.size() < size) {
      farms.add(new Farm(database, "farm-" + farms.size()));
    }
    return farms;
  }

  void start() {
    for (Collector collector : collectors) {
      boolean onTheTick = random.nextInt(4) == 0;
      world.schedule(onTheTick ? Duration.ZERO : upTo(SECOND), collector::gather);
    }
    ask();
    gateways.forEach(gateway -> watchHealth(gateway, new HttpClient(stage.cluster)));
  }

  void multiplyLoad(int times) {
    multiple = times;
  }

  /** So large a share of the collectors find that they have old rows to send. */
  void addBacklog(double share, Duration length) {
    for (Collector collector : collectors) {
      if (random.nextDouble() < share) {
        collector.addBacklog(length);
      }
    }
  }

  /** Asks for every farm, and checks the answers. */
  void checkEveryFarm() {
    int[] left = {collectors.size()};
    for (Collector collector : collectors) {
      world.schedule(
          upTo(SECOND),
          () -> new Query(List.of(collector.farm), Duration.ofDays(1), () -> left[0]--).send());
    }
    stage.until("every farm answers", () -> left[0] == 0);
  }

  /** Counts the failed tries and the late answers since the last call, by their cause. */
  Map<String, Integer> takeFailures() {
    Map<String, Integer> taken = new TreeMap<>(failures);
    failures.clear();
    return taken;
  }

  private void fulfil(Calm.Wish wish, String ifLate) {
    if (!wish.fulfil()) {
      failures.merge(ifLate, 1, Integer::sum);
    }
  }

  private void ask() {
    double gapNanos = random.nextExponential() * 1e9 / QUERIES_PER_SECOND / multiple;
    world.schedule(Duration.ofNanos((long) gapNanos), this::ask);
    Farm farm = collectors.get(random.nextInt(collectors.size())).farm;
    boolean whole = random.nextDouble() < WHOLE_TENANT_SHARE;
    Duration patience = random.nextBoolean() ? Duration.ofSeconds(5) : Duration.ofMinutes(2);
    new Query(whole ? tenants.get(farm.database) : List.of(farm), patience, () -> {}).send();
  }

  /** As a load balancer does. */
  private void watchHealth(Machine gateway, HttpClient client) {
    client.send(
        gateway,
        "GET",
        "/health",
        "",
        reply -> {
          var _ = reply.succeeded() ? unhealthy.remove(gateway) : unhealthy.add(gateway);
          world.schedule(SECOND, () -> watchHealth(gateway, client));
        });
  }

  private Machine gatewayOtherThan(Machine last) {
    List<Machine> others = gateways.stream().filter(gateway -> gateway != last).toList();
    List<Machine> healthy = others.stream().filter(other -> !unhealthy.contains(other)).toList();
    List<Machine> choice = healthy.isEmpty() ? others : healthy;
    return choice.get(random.nextInt(choice.size()));
  }

  private Duration upTo(Duration longest) {
    return Duration.ofNanos(random.nextLong(longest.toNanos()));
  }

  /** A client that goes to another gateway after a failure. */
  private abstract class Retrying {
    /** It retries within 0.4 s, whatever it is told. */
    final boolean rude = random.nextInt(10) == 0;

    Machine gateway = gatewayOtherThan(null);

    abstract void send();

    void post(HttpClient client, String target, String body, Consumer<Reply> success) {
      client.send(
          gateway,
          "POST",
          target,
          body,
          reply -> {
            if (!reply.succeeded() || reply.head().contains("connection: close")) {
              gateway = gatewayOtherThan(gateway);
            }
            if (reply.succeeded()) {
              success.accept(reply);
            } else {
              retry(reply);
            }
          });
    }

    private void retry(Reply reply) {
      long toldSeconds = reply.number("retry-after", -1);
      stage.violations.check(
          Invariant.ONLY_WAITS_AND_REFUSALS,
          reply.status() == 0 || (reply.status() == 503 && toldSeconds >= 0),
          reply::toString);
      failures.merge(reply.body().replaceAll("\\d+|.*\"error\":\"|\".*", ""), 1, Integer::sum);
      world.schedule(
          rude || toldSeconds < 0 ? upTo(Duration.ofMillis(400)) : Duration.ofSeconds(toldSeconds),
          this::send);
    }
  }

  private final class Query extends Retrying {
    final Calm.Wish wish = calm.wish();
    final List<Farm> farms;
    final Duration patience;
    final Runnable answered;

    Query(List<Farm> farms, Duration patience, Runnable answered) {
      this.farms = farms;
      this.patience = patience;
      this.answered = answered;
    }

    @Override
    void send() {
      if (world.nanoTime() - wish.due >= patience.toNanos()) {
        wish.abandon();
        return;
      }
      Consumer<String> check = Farm.checkOf(farms, stage.violations);
      post(
          dashboards,
          "/sql?db=" + farms.getFirst().database,
          Farm.query(farms),
          reply -> {
            check.accept(reply.body());
            fulfil(wish, farms.size() > 1 ? "late wide query" : "late query");
            answered.run();
          });
    }
  }

  private record Row(long number, long time, Calm.Wish wish) {}

  /** It has one request outstanding, and buffers meanwhile. */
  private final class Collector extends Retrying {
    final Farm farm;
    final HttpClient client = new HttpClient(stage.cluster);
    final Queue<Row> buffer = new ArrayDeque<>();
    long rows;

    Collector(Farm farm) {
      this.farm = farm;
    }

    void gather() {
      world.schedule(SECOND.dividedBy(multiple), this::gather);
      add(List.of(world.wallNanos()));
    }

    void addBacklog(Duration length) {
      List<Long> times = new ArrayList<>();
      long beforeTheRun = world.wallNanos() - world.nanoTime();
      for (long ago = length.toSeconds(); ago > 0; ago--) {
        times.add(beforeTheRun - ago * SECOND.toNanos());
      }
      add(times);
    }

    void add(List<Long> times) {
      boolean idle = buffer.isEmpty();
      times.forEach(time -> buffer.add(new Row(++rows, time, calm.wish())));
      if (idle) {
        send();
      }
    }

    @Override
    void send() {
      List<Row> batch = buffer.stream().limit(MOST_ROWS_A_REQUEST).toList();
      StringBuilder lines = new StringBuilder();
      batch.forEach(row -> lines.append(farm.line(row.number(), row.time())));
      post(
          client,
          "/write?db=" + farm.database,
          lines.toString(),
          _ -> {
            farm.stored = Math.max(farm.stored, batch.getLast().number());
            batch.forEach(_ -> fulfil(buffer.remove().wish(), "late row"));
            if (!buffer.isEmpty()) {
              send();
            }
          });
    }
  }
}
