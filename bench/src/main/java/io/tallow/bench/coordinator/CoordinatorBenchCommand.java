package io.tallow.bench.coordinator;

import io.tallow.bench.load.ProcessUsage;
import io.tallow.bench.load.TextTable;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.ScratchFolder;
import io.tallow.model.TableSchema;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Route;
import io.tallow.wire.node.CatalogReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Measures the control plane at a size that one machine could not hold with real nodes. */
@Command(
    name = "coordinator",
    showDefaultValues = true,
    description = {
      "Drives three real coordinators with stand-in nodes that hold no data.",
      "Each host has storage nodes and a disk node, and one in five a gateway. It needs Linux with"
          + " `ss`, and a limit of 12 open files for each host."
    })
public final class CoordinatorBenchCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final String UNPLANNED_LEADER =
      "the leader changed without a fault, so its load was not measured";
  private static final Pattern LOOP_THREAD = Pattern.compile("coordinator-\\d+-1");

  @SuppressWarnings("NullAway.Init")
  @Spec
  CommandSpec spec;

  @Option(names = "--hosts", description = "Stand-in hosts, from 10 to 10,000.")
  int hosts = 1000;

  @Option(names = "--storage-per-host", description = "Stand-in storage nodes on each.")
  int storagePerHost = 4;

  @Option(names = "--regions", description = "Regions in all.")
  int regions = 75_000;

  @Option(names = "--table-regions", description = "Regions of each table.")
  int tableRegions = 64;

  @Option(names = "--fields", description = "Fields of each table.")
  int fields = 1000;

  @Option(names = "--changes", description = "Schema changes a minute.")
  int changesAMinute = 3750;

  @Option(names = "--seconds", description = "The steady phase. Twice as much goes before it.")
  int seconds = 40;

  @Option(names = "--tls", description = "Use TLS between all nodes.")
  boolean tls;

  @Option(names = "--port", description = "The first port to use; 0 picks free ones.")
  int port;

  @Option(names = "--dir", description = "A new folder that keeps the coordinators' logs.")
  @Nullable Path folder;

  private final TextTable figures = new TextTable("with stand-ins", "value");

  @Override
  public Integer call() throws IOException {
    if (hosts < 10
        || hosts > 10_000
        || IntStream.of(storagePerHost, regions, tableRegions, fields, changesAMinute, seconds)
            .anyMatch(n -> n < 1)) {
      throw new ParameterException(
          spec.commandLine(), "--hosts must be from 10 to 10,000, and the other counts above 0");
    }
    StandInFleet.checkOpenFileLimit(hosts, storagePerHost);
    int firstPort = port > 0 ? port : Ports.freeRange(Coordinators.PORTS + 2 + storagePerHost);
    try (var scratch = new ScratchFolder("tallow-coordinator");
        var coordinators =
            new Coordinators(firstPort, tls ? newCredentials(scratch.path()) : null);
        var traffic =
            new SchemaTraffic(
                coordinators, regions, new SchemaTraffic.Shape(tableRegions, fields))) {
      Path logs = folder == null ? scratch.path() : Files.createDirectory(folder);
      coordinators.start(logs);
      int nodePort = firstPort + Coordinators.PORTS;
      try (var fleet = new StandInFleet(coordinators, nodePort, hosts, storagePerHost, 1)) {
        build(fleet, traffic);
        measureCalm(coordinators);
        traffic.start(changesAMinute);
        measureSteadyState(coordinators, fleet, traffic, logs);
        measureFailures(fleet);
        measureLeadersStall(coordinators, fleet);
        measureTakeover(coordinators, fleet, traffic);
        traffic.finish();
        verify(coordinators, fleet, traffic);
        measureRestart(coordinators, fleet, traffic, logs);
        coordinators.stop();
      }
      try (var fleet = new StandInFleet(coordinators, nodePort, hosts, storagePerHost, 2)) {
        measureBlackout(coordinators, fleet, logs);
        verify(coordinators, fleet, traffic);
      }
    } finally {
      say("%s", figures);
    }
    return 0;
  }

  private static Path newCredentials(Path scratch) throws IOException {
    Path credentials = scratch.resolve("credentials");
    Programs.run(Programs.tallow(List.of("credentials", "--dir=" + credentials)));
    return credentials;
  }

  private void build(StandInFleet fleet, SchemaTraffic traffic) throws IOException {
    say("starting %,d stand-in storage nodes on %,d hosts", hosts * storagePerHost, hosts);
    fleet.launch(hosts);
    fleet.awaitLeases(hosts);
    say("creating %,d regions", regions);
    long start = System.nanoTime();
    traffic.createTables();
    note("creating all tables, s", secondsSince(start));
    // A cluster that has grown over years is not still naming heirs.
    Pause.until(
        "regions to have heirs",
        Duration.ofMinutes(5),
        () -> fleet.regionsWithoutHeir() <= regions / 100);
    note("creating them and naming their heirs, s", secondsSince(start));
    say("starting %,d gateways", gatewayCount());
    start = System.nanoTime();
    fleet.startGateways(gatewayCount());
    poll("gateways to start", () -> fleet.gatewaysHaveReached(1));
    note("all gateways start until they have the catalog, s", secondsSince(start));
  }

  /** Every process starts anew, and the last host stays down. */
  private void measureBlackout(Coordinators coordinators, StandInFleet fleet, Path logs)
      throws IOException {
    say("starting again after a blackout");
    long start = System.nanoTime();
    coordinators.launch(logs);
    fleet.launch(hosts - 1);
    fleet.startGateways(gatewayCount());
    fleet.awaitLeases(hosts - 1);
    poll("gateways to start", () -> fleet.gatewaysHaveReached(1));
    awaitService(fleet, fleet.regionIds());
    note("a blackout until every region is open and routed, s", secondsSince(start));
    note("false failovers after the blackout", falseFailovers(coordinators, fleet));
  }

  private int gatewayCount() {
    return hosts / 5;
  }

  private void measureCalm(Coordinators coordinators) throws IOException {
    say("changing nothing");
    long leader = coordinators.leader().pid();
    Pause.sleep(Duration.ofSeconds(seconds));
    LinkUse before = LinkUse.of(leader);
    Pause.sleep(Duration.ofSeconds(seconds).dividedBy(2));
    LinkUse after = LinkUse.of(leader);
    if (coordinators.leader().pid() != leader) {
      throw new IOException(UNPLANNED_LEADER);
    }
    noteLink("in calm", after.since(before));
    note("leader, connections", after.connections().size());
  }

  private void noteLink(String when, LinkUse.Rate rate) {
    note("leader " + when + ", packets/s", rate.packets());
    note("leader " + when + ", Mbit/s", rate.megabits());
  }

  private void measureSteadyState(
      Coordinators coordinators, StandInFleet fleet, SchemaTraffic traffic, Path logs)
      throws IOException {
    say("changing schemas %,d times a minute", changesAMinute);
    long terms = countTerms(logs);
    long leader = coordinators.leader().pid();
    Pause.sleep(Duration.ofSeconds(seconds).dividedBy(2));
    LinkUse link = LinkUse.of(leader);
    traffic.takeLatencies();
    fleet.takeWaits();
    double loopCpu = ProcessUsage.cpuSeconds(leader, LOOP_THREAD);
    double cpu = ProcessUsage.cpuSeconds(leader);
    long start = System.nanoTime();
    Pause.sleep(Duration.ofSeconds(seconds));
    if (coordinators.leader().pid() != leader || countTerms(logs) != terms) {
      throw new IOException(UNPLANNED_LEADER);
    }
    note("leader, cores", (ProcessUsage.cpuSeconds(leader) - cpu) / secondsSince(start));
    note(
        "leader's loop, % busy",
        100 * (ProcessUsage.cpuSeconds(leader, LOOP_THREAD) - loopCpu) / secondsSince(start));
    note("leader, resident MB", ProcessUsage.residentBytes(leader) >> 20);
    Histogram latencies = traffic.takeLatencies();
    note("schema change p50, ms", latencies.getValueAtPercentile(50) / 1000.0);
    note("schema change p99, ms", latencies.getValueAtPercentile(99) / 1000.0);
    note(
        "request that a change affects p99, ms",
        fleet.takeWaits().getValueAtPercentile(99) / 1000.0);
    noteLink("with changes", LinkUse.of(leader).since(link));
    note("listing all nodes, ms", medianMillis(coordinators, new AdminRequest.ListNodes()));
    note(
        "counting all regions, ms",
        medianMillis(coordinators, new AdminRequest.ListRegions(null, true)));
  }

  /** Leadership that goes round can come back to the same process. */
  private static long countTerms(Path logs) throws IOException {
    long terms = 0;
    try (var files = Files.newDirectoryStream(logs, "*.log")) {
      for (Path log : files) {
        terms +=
            Files.readString(log)
                .lines()
                .filter(line -> line.contains("leading the coordinators in term"))
                .count();
      }
    }
    return terms;
  }

  private static double medianMillis(Coordinators coordinators, AdminRequest<?> request) {
    double[] millis = new double[21];
    for (int i = 0; i < millis.length; i++) {
      long start = System.nanoTime();
      coordinators.ask(request).join();
      millis[i] = 1000 * secondsSince(start);
    }
    Arrays.sort(millis);
    return millis[millis.length / 2];
  }

  /** Disk nodes on many hosts cannot fail together without stopping some logs for good (S12). */
  private void measureFailures(StandInFleet fleet) throws IOException {
    say("cutting the power of hosts");
    int victim = fleet.lastHostWithRegions();
    fleet.switchDisk(victim, false);
    note("one host silent until reassigned, s", secondsToReassign(fleet, victim, 1));
    // Stand-ins never roll their logs, which could not be sealed with a second disk gone.
    fleet.switchDisk(victim, true);
    Pause.sleep(Duration.ofSeconds(2));
    note(
        "a tenth of the hosts silent, but for their disk nodes, until reassigned, s",
        secondsToReassign(fleet, hosts / 2, hosts / 10));
  }

  private void measureLeadersStall(Coordinators coordinators, StandInFleet fleet)
      throws IOException {
    say("stalling the leader's host");
    Pause.sleep(Duration.ofSeconds(2));
    int host = coordinators.leadersHost();
    coordinators.signal(host, "STOP");
    fleet.switchDisk(host, false);
    fleet.cutPowerOfGateway(host);
    note("the leader's host silent until reassigned, s", secondsToReassign(fleet, host, 1));
    coordinators.signal(host, "CONT");
  }

  /** Until every region that they had is open elsewhere, and every gateway knows where. */
  private static double secondsToReassign(StandInFleet fleet, int firstHost, int count)
      throws IOException {
    long start = System.nanoTime();
    Set<Long> lost = new HashSet<>();
    for (int host = firstHost; host < firstHost + count; host++) {
      lost.addAll(fleet.cutPowerOfStorage(host));
    }
    awaitService(fleet, lost);
    return secondsSince(start);
  }

  private static void awaitService(StandInFleet fleet, Set<Long> regions) throws IOException {
    poll("regions to be reassigned", () -> regions.stream().allMatch(fleet::isServed));
    long index = fleet.routesIndex();
    poll("gateways to learn the new routes", () -> fleet.gatewaysHaveReached(index));
  }

  private void measureTakeover(Coordinators coordinators, StandInFleet fleet, SchemaTraffic traffic)
      throws IOException {
    say("killing the leader");
    Pause.sleep(Duration.ofSeconds(2));
    Process leader = coordinators.leader();
    long start = System.nanoTime();
    leader.destroyForcibly().onExit().join();
    traffic.addColumn(0).join();
    note("leader killed until a schema change is done, s", secondsSince(start));
    poll("the backlog of schema changes to go", () -> traffic.hasNoBacklog(changesAMinute));
    note("leader killed until the backlog is gone, s", secondsSince(start));
    note("false failovers", falseFailovers(coordinators, fleet));
  }

  private void measureRestart(
      Coordinators coordinators, StandInFleet fleet, SchemaTraffic traffic, Path logs)
      throws IOException {
    say("restarting all coordinators");
    long start = System.nanoTime();
    coordinators.launch(logs);
    traffic.addColumn(0).join();
    note("all coordinators killed until a schema change is done, s", secondsSince(start));
    note("false failovers by then", falseFailovers(coordinators, fleet));
  }

  /** A stand-in never asks for a second lease, so each one that was revoked stays missing. */
  private static long falseFailovers(Coordinators coordinators, StandInFleet fleet)
      throws IOException {
    Pause.sleep(Duration.ofSeconds(5));
    long leases = coordinators.nodes().stream().filter(node -> node.lease() != 0).count();
    return fleet.workingStorageNodes() - leases;
  }

  /** Every region is open where the catalog says, at its table's version. No change is lost. */
  private static void verify(Coordinators coordinators, StandInFleet fleet, SchemaTraffic traffic)
      throws IOException {
    var everything = new CoordinatorRequest.FetchCatalog(0, true, 0);
    CatalogDelta catalog = CatalogReader.WHOLE.read(everything, coordinators::ask).join();
    Map<Long, Long> versions = new HashMap<>();
    Set<String> missing = new TreeSet<>(traffic.acknowledgedColumns());
    for (TableSchema table : catalog.tables()) {
      versions.put(table.id(), table.version());
      table.columns().forEach(column -> missing.remove(column.name()));
    }
    if (!missing.isEmpty()) {
      throw new WrongAnswerException("acknowledged columns are missing: " + missing);
    }
    // The balancer may be moving a region just now, so a mismatch must last to count.
    List<Route> doubtful = catalog.routes();
    for (int look = 0; !doubtful.isEmpty(); look++) {
      if (look == 10) {
        throw new WrongAnswerException(doubtful.getFirst() + " is not open at its table's version");
      }
      Set<Long> ids = doubtful.stream().map(Route::regionId).collect(Collectors.toSet());
      doubtful =
          CatalogReader.WHOLE.read(everything, coordinators::ask).join().routes().stream()
              .filter(route -> ids.contains(route.regionId()))
              .filter(route -> {
                StandInFleet.Held held = fleet.heldAsRouted(route);
                return held == null
                    || !Objects.equals(versions.get(route.tableId()), held.version());
              })
              .toList();
    }
  }

  /** Each figure is also printed at once, since a run that collapses may never end. */
  private void note(String what, Object value) {
    figures.add(what, value);
    say("  %s: %s", what, value instanceof Double real ? "%.2f".formatted(real) : value);
  }

  private static void poll(String what, BooleanSupplier condition) throws IOException {
    Pause.until(what, LIMIT, condition::getAsBoolean);
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void say(String format, Object... arguments) {
    PrintWriter out = spec.commandLine().getOut();
    out.println(format.formatted(arguments));
    out.flush();
  }
}
