package io.tallow.bench.fleet;

import static io.tallow.bench.load.TextTable.format;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.fleet.FleetResult.Episode;
import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.FleetResult.History;
import io.tallow.bench.fleet.FleetResult.Round;
import io.tallow.bench.fleet.FleetResult.Steady;
import io.tallow.bench.fleet.FleetResult.Usage;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.TextTable;
import io.tallow.check.cluster.ClusterControl;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of the reference load, as steps that the benchmark and the demo take in this order. */
public final class FleetRun implements AutoCloseable {
  /** That of the most common collector. */
  public static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration HEALING_LIMIT = Duration.ofMinutes(3);

  /** At peak the load starts with the writes behind, as well as on cold caches. */
  private static final Duration LATE_START = Duration.ofSeconds(3);

  private final FleetOptions options;
  private final @Nullable ClusterControl cluster;
  private final PrintWriter out;
  private final Load load;
  private final ClusterView view;
  private final WriteLoad writes;
  private final QueryLoad queries;
  private final ControlRoomLoad controlRoom;
  private final SchemaLoad schemaChanges;
  private final List<TenantProbe> probes;
  private final List<Fault> faults = new ArrayList<>();
  private Steady steady = new Steady(0, 0, 0, 0, 0, Map.of());
  private final Watch watch;
  private final Surges surges;
  private final ArchiveWatch archive;
  private List<FleetResult.Cost> costs = List.of();
  private double highestMultiple = -1;

  private long started;
  private double backlogSeconds;
  private long lastProgress = Clock.now();

  /** Without a local cluster there are no faults, and no figures for cores, memory and disk. */
  public FleetRun(
      FleetOptions options, Gateways gateways, @Nullable ClusterControl cluster, PrintWriter out)
      throws IOException {
    this.options = options;
    this.cluster = cluster;
    this.out = out;
    load = new Load(options, gateways, history(options));
    var random = new SplittableRandom(Hashes.of(options.seed, options.shard.index()));
    view = new ClusterView(load);
    archive = new ArchiveWatch(load);
    writes = new WriteLoad(load, options.backlog);
    queries = new QueryLoad(load, random.split());
    schemaChanges = new SchemaLoad(load, random.split());
    controlRoom = new ControlRoomLoad(load, random.split());
    watch = new Watch(load, options, this::tell);
    surges = new Surges(load, writes, queries, controlRoom, options);
    boolean probing =
        options.outsideFaultSeconds > 0
            || !options.faults.stream().allMatch(fault -> fault.action().isLoad());
    probes =
        evenSample(load.ownTenants(), options.probedTenants).stream()
            .filter(_ -> probing)
            .map(tenant -> new TenantProbe(load, tenant))
            .toList();
  }

  /** Creates the tables, loads the history, and starts the live load. */
  public void start() throws IOException {
    Fleet fleet = load.fleet;
    say(
        "%s turbines of %d tenants: %s series in %s regions, %s samples/s",
        format(fleet.turbines()),
        fleet.tenants().size(),
        format(fleet.series()),
        format(fleet.regions()),
        format(fleet.samplesPerSecond()));
    createTables();
    if (options.controlRoom > 0) {
      controlRoom.createTables();
    }
    Parallel.forEach(
        probes, 8, probe -> probe.findFarmNames(view.countRegions(probe.tenant(), fleet.tables())));
    preload();
    alerts().create();
    if (options.archive != null) {
      long began = Clock.now();
      archive.start(options.archive);
      say("the archive holds the history after %s s", format(Clock.secondsSince(began)));
      repeat(Clock.now(), 500, archive::look);
    }
    view.forgetFailovers();
    if (options.peak) {
      Pause.sleep(LATE_START);
    }
    started = Clock.now();
    writes.start();
    new Sampler(load, writes, cluster).start(options.timeline ? out::println : _ -> {});
    queries.start(options.queries);
    controlRoom.start(options.controlRoom);
    schemaChanges.start(options.changes);
    repeat(Clock.now() + 15 * Clock.SECOND, 15_000, view::failovers);
  }

  /** Lets the load warm up, and then measures it. */
  public void measureSteadyLoad() throws IOException {
    long warm =
        options.startAt != null
            ? options.startAt * Clock.SECOND
            : Clock.now() + options.warmUpSeconds * Clock.SECOND;
    if (warm < Clock.now() - Clock.SECOND) {
      say("this generator is %s s late for --start-at", format(Clock.secondsSince(warm)));
    }
    say(
        "measuring %d s from %s",
        options.steadySeconds, Instant.ofEpochSecond(warm / Clock.SECOND));
    for (int round = 0; round < 3; round++) {
      TenantProbe.roundOfAll(probes);
    }
    Clock.sleepUntil(warm);
    load.measurements.startRecording();
    var meter = new ResourceMeter(cluster == null ? List.of() : cluster.file().nodes());
    long self = ProcessHandle.current().pid();
    double cpu = ProcessUsage.cpuSeconds(self);
    double samples = writes.acknowledgedSamples();
    long start = Clock.now();
    Clock.sleepUntil(Math.max(start + Clock.SECOND, warm + options.steadySeconds * Clock.SECOND));
    load.measurements.endSteady(Clock.now());
    double seconds = Clock.secondsSince(start);
    double rate = (writes.acknowledgedSamples() - samples) / seconds;
    double generatorCores = (ProcessUsage.cpuSeconds(self) - cpu) / seconds;
    Map<String, Usage> roles = meter.read();
    steady =
        new Steady(
            start, start + (long) (seconds * 1e6), options.cores, rate, generatorCores, roles);

    if (!roles.isEmpty()) {
      say(
          "%s of %d cores are busy",
          format(roles.values().stream().mapToDouble(Usage::cores).sum()), options.cores);
    }
    if (options.peak) {
      watch.follow("start", started, started, 0, "");
    }
  }

  /** Sends the backlog and injects the faults that the options ask for. */
  public void disturb() throws IOException {
    try {
      if (options.backlog && !watch.isCollapsed()) {
        sendBacklog();
      }
      if (options.outsideFaultSeconds > 0) {
        probeThroughOutsideFaults();
      }
      injectFaults();
      if (options.highestStep > 0) {
        long start = Clock.now();
        highestMultiple = surges.highest(line -> say("%s", line));
        load.measurements.endPhase();
        settle("highest", start, Clock.now(), "held " + format(highestMultiple) + "x");
      }
      if (options.counts && cluster != null) {
        costs = new CostMeter(load, writes, queries, cluster).measure(options.steadySeconds);
      }
    } catch (IOException failure) {
      // What was measured up to here is still worth a report.
      load.measurements.problem(failure);
    }
    checkAlerts();
    if (options.archive != null) {
      say("the archive was at most %d s behind", archive.mostLagSeconds());
    }
  }

  private FarmAlerts alerts() {
    return new FarmAlerts(load, load.fleet, options.alerts);
  }

  private void checkAlerts() {
    try {
      if (options.alerts > 0) {
        alerts().check();
      }
    } catch (IOException failure) {
      load.measurements.problem(failure);
    }
  }

  private void injectFaults() throws IOException {
    var injector =
        cluster == null ? null : new FaultInjector(load, cluster, probes, schemaChanges, options);
    for (int round = 0; round < options.repeat; round++) {
      for (FaultKind kind : options.faults) {
        if (watch.isCollapsed()) {
          return;
        }
        if (!kind.action().isLoad()) {
          TenantProbe.roundOfAll(probes);
        }
        say("%s begins", kind);
        if (kind.action().isLoad()) {
          addLoad(kind);
        } else {
          inject(Objects.requireNonNull(injector), kind);
        }
      }
    }
  }

  private void sendBacklog() throws IOException {
    long start = Clock.now();
    backlogSeconds = writes.sendBacklog();
    String figure =
        "stored in %s s; %s"
            .formatted(format(backlogSeconds), surges.harmToOthers(WriteLoad.BESIDE_BACKLOG));
    settle("backlog", start, Clock.now(), figure);
  }

  private void addLoad(FaultKind kind) throws IOException {
    long start = Clock.now();
    String figure = kind.action() == FaultKind.Action.SURGE ? surges.surge(steady) : surges.hog();
    load.measurements.endPhase();
    settle(kind.toString(), start, Clock.now(), figure);
  }

  private void inject(FaultInjector injector, FaultKind kind) throws IOException {
    List<Fault> injected = injector.inject(kind);
    faults.addAll(injected);
    if (options.peak) {
      watch.follow(
          kind.toString(),
          injected.getFirst().start(),
          injected.getLast().since(),
          options.faultGapSeconds,
          "");
    }
    if (!watch.isCollapsed()) {
      Pause.until("every node and region to be back", HEALING_LIMIT, view::isHealthy);
    }
    load.measurements.endPhase();
    if (!options.peak) {
      Pause.sleep(Duration.ofSeconds(options.faultGapSeconds));
      injected.forEach(this::tellFault);
    }
  }

  private void tellFault(Fault fault) {
    say(
        "%s (%s) at %s: blind for %s s (a probe alone took %s s), p99 %s ms, calm after %s s",
        fault.kind(),
        fault.detail(),
        Instant.ofEpochMilli(fault.start() / 1000),
        format(BlindTime.of(fault, rounds())),
        format(BlindTime.ofProbeAlone(fault, rounds())),
        format(load.measurements.timeline.p99Millis(fault)),
        load.measurements.timeline.unrestAfter(List.of(fault)));
  }

  private void settle(String kind, long start, long since, String figure) throws IOException {
    if (options.peak) {
      watch.follow(kind, start, since, options.faultGapSeconds, figure);
    } else {
      say("%s: %s", kind, figure);
    }
  }

  private void tell(Episode episode) {
    List<Failover> needless = FalseFailovers.among(view.knownFailovers(), faults);
    say("%s", new PeakReport(load.measurements.timeline, faults, rounds(), needless).line(episode));
  }

  private void probeThroughOutsideFaults() throws IOException {
    say("probing for %d s; make the faults now", options.outsideFaultSeconds);
    load.measurements.beginPhase(_ -> true, "while probing for faults from outside", "");
    if (options.peak) {
      watch.findFaults(
          Clock.now() + options.outsideFaultSeconds * Clock.SECOND, writes, probes, view, faults);
      return;
    }
    for (TenantProbe probe : probes) {
      long offsetMillis = Hashes.below(options.probeMillis, options.seed, probe.tenant().index());
      repeat(Clock.now() + offsetMillis * 1000, options.probeMillis, probe::round);
    }
    long end = Clock.now() + options.outsideFaultSeconds * Clock.SECOND;
    while (Clock.now() < end && (options.untilFile == null || !Files.exists(options.untilFile))) {
      Pause.sleep(Duration.ofMillis(200));
    }
  }

  /** Shows the largest tenant's average power by farm, after checking it. */
  public void showLastHour() throws IOException {
    Tenant tenant = load.fleet.tenants().getFirst();
    Table live = load.fleet.tables().getFirst();
    var query =
        new TotalsQuery(
            live,
            null,
            TotalsQuery.ALL,
            TotalsQuery.Grouping.BY_FARM,
            Window.HOUR,
            load.lastHour());
    Rows answer = new Question(load, query, tenant, load.collectorsOf(tenant)).ask();
    var table = new TextTable("Farm", "Hour", "Samples", "Average power, kW");
    answer.rows().stream()
        .filter(row -> String.valueOf(row.getFirst()).startsWith("farm"))
        .sorted(Comparator.comparing(Object::toString))
        .forEach(row -> table.add(row.toArray()));
    out.printf("%n%s%n%n%s%n", query.sql(), table);
  }

  /** Stops the load, checks all that it wrote, and returns what was measured. */
  public FleetResult finish() throws IOException {
    load.stop();
    writes.finish();
    say("checking every farm's whole history");
    Parallel.join(load.start(() -> queries.audit(writes.everyCollector())));
    Parallel.join(load.start(view::failovers));
    Measurements measured = load.measurements;
    return new FleetResult(
        new History(
            options.identity(),
            load.origin,
            load.collectors.stream()
                .collect(Collectors.toMap(each -> each.farm().name(), Collector::progress))),
        steady,
        FleetResult.pack(measured.latencies()),
        measured.checkedAnswers(),
        load.gateways.retriesByCause(),
        measured.problemCounts(),
        measured.problems(),
        rounds(),
        faults,
        view.knownFailovers(),
        measured.timeline.pack(),
        options.calmMillis,
        watch.episodes(),
        costs,
        highestMultiple,
        backlogSeconds);
  }

  @Override
  public void close() {
    load.close();
  }

  /** Tenants come in order of size, so this has the largest and some of every size. */
  private static List<Tenant> evenSample(List<Tenant> tenants, @Nullable Integer most) {
    int count = most == null ? tenants.size() : Math.min(most, tenants.size());
    return IntStream.range(0, count)
        .mapToObj(i -> tenants.get(i * tenants.size() / count))
        .toList();
  }

  private static History history(FleetOptions options) throws IOException {
    if (options.resume == null) {
      long origin = Clock.second() - options.storedSeconds;
      return new History(options.identity(), origin, Map.of());
    }
    History saved = FleetResult.read(options.resume).history();
    if (!saved.fleet().equals(options.identity())) {
      throw new IOException(options.resume + " can only be resumed with " + saved.fleet());
    }
    return saved;
  }

  private void createTables() throws IOException {
    Parallel.forEach(
        load.ownTenants(),
        16,
        tenant -> {
          String database = tenant.database();
          load.gateways.execute(database, "CREATE DATABASE IF NOT EXISTS " + database);
          for (Table table : load.fleet.tables()) {
            load.gateways.execute(database, table.definition(tenant.regionsPerTable()));
            if (options.rollups) {
              load.gateways.execute(database, table.rollupDefinition());
            }
          }
        });
    Farm farm = load.collectors.getFirst().farm();
    // The first farm's tenant may be another generator's to create.
    var lastTable =
        Request.sql(farm.tenant().database(), "DESCRIBE " + load.fleet.tables().getLast().name());
    Pause.until(
        "the tables of " + farm.tenant().database(),
        Duration.ofMinutes(5),
        () -> load.gateways.send(lastTable).succeeded());
    String count = "SELECT count(*) FROM turbines WHERE farm = " + Sql.literal(farm.name());
    if (options.resume == null
        && load.gateways.execute(farm.tenant().database(), count).integer(0, 0) > 0) {
      throw new IOException(
          "this cluster already holds the fleet; give --resume or a new --prefix");
    }
  }

  private void preload() throws IOException {
    long start = Clock.now();
    double before = writes.acknowledgedSamples();
    writes.preload(
        options.connections,
        secondsLeft -> {
          if (Clock.secondsSince(lastProgress) > 10) {
            double rate = (writes.acknowledgedSamples() - before) / Clock.secondsSince(start);
            say("loading history at %s samples/s, %d s of it to go", format(rate), secondsLeft);
          }
        });
    double samples = writes.acknowledgedSamples() - before;
    say("loaded %s samples in %s s", format(samples), format(Clock.secondsSince(start)));
  }

  private void repeat(long first, long everyMillis, Load.Task task) {
    load.start(() -> {
      long next = first;
      while (load.awaitUnlessStopping(next)) {
        next = Clock.now() + everyMillis * 1000;
        task.run();
      }
    });
  }

  private List<Round> rounds() {
    return probes.stream().flatMap(probe -> probe.rounds().stream()).toList();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void say(String format, Object... arguments) {
    lastProgress = Clock.now();
    out.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + format.formatted(arguments));
    out.flush();
  }
}
