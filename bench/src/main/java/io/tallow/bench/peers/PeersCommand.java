package io.tallow.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.bench.load.Clock;
import io.tallow.bench.tsbs.CpuOnly;
import io.tallow.bench.tsbs.Trucks;
import io.tallow.bench.tsbs.UseCase;
import io.tallow.bench.tsbs.Year;
import io.tallow.client.Programs;
import io.tallow.client.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares Tallow with its peers. */
@Command(
    name = "peers",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs the same bytes and queries against Tallow, QuestDB, VictoriaMetrics, InfluxDB and DuckDB,"
            + " in turn, on the same cores. Needs Linux, Maven and apt.",
    footer = {
      "%nExamples:",
      "  tallow bench peers",
      "  tallow bench peers --only tallow --workload narrow --repeat 1"
    })
public final class PeersCommand implements Callable<Integer> {
  static final int SERVER_CORES = 4;
  private static final int FEWEST_HOSTS = 40;

  enum Workload {
    WIDE,
    MANY_TABLES,
    NARROW,
    QUERIES,
    INFLUXQL,
    TSBS_INGEST,
    TSBS_CPU,
    TSBS_IOT,
    YEAR;

    boolean needsSql() {
      return compareTo(TSBS_INGEST) >= 0;
    }
  }

  @Option(names = "--only", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private Set<Contender> contenders = EnumSet.allOf(Contender.class);

  @Option(names = "--workload", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private Set<Workload> workloads = EnumSet.allOf(Workload.class);

  @Option(names = "--repeat", description = "Trials of each, every one on a fresh server.")
  private int repeat = 3;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Untimed work in a trial.")
  private int warmUpSeconds = 6;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Timed work in a trial.")
  private int seconds = 8;

  @Option(names = "--first-core", description = "Servers get 4 cores from here, the load the rest.")
  private int firstCore;

  @Option(names = "--seed", description = "Decides the values.")
  private long seed = 1;

  @Option(
      names = "--hosts",
      description =
          "Hosts in TSBS's cpu-only data. Its iot data has a quarter as many trucks, and the year a tenth as many turbines.")
  private int hosts = 4000;

  @Option(
      names = "--query",
      paramLabel = "REGEX",
      description = "Only these queries of TSBS, the year or InfluxQL.")
  private Pattern queryNames = Pattern.compile(".*");

  @Option(names = "--url", description = "Measure only this running Tallow.")
  private @Nullable URI url;

  @Option(names = "--regions", description = "Regions for each Tallow table. 0 is the default.")
  private int regions;

  @Option(names = "--java-options", description = "For one-process Tallow, such as a profiler's.")
  private String javaOptions = "";

  @Option(names = "--cache", paramLabel = "DIR", description = "Where the peers are unpacked.")
  private Path cache = Path.of(System.getProperty("user.home"), ".cache", "tallow", "peers");

  @Option(names = "--debian", description = "The release of Debian that has two of the peers.")
  private String debianRelease = "trixie";

  private final Map<String, DoubleSummaryStatistics> panelTotals = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    if (hosts < FEWEST_HOSTS) {
      throw new IllegalArgumentException("--hosts must be at least " + FEWEST_HOSTS);
    }
    var out = new PrintWriter(System.out, true, UTF_8);
    var scores = new Scoreboard(out);
    List<String> pin = url == null ? divideCores(out) : List.of();
    for (int round = 0; round < repeat; round++) {
      for (Workload workload : workloads) {
        for (Contender contender : url == null ? contenders : Set.of(Contender.TALLOW)) {
          if (contender.runs(workload) && workload.needsSql()) {
            runUseCase(workload, contender, pin, scores);
          } else if (contender.runs(workload)) {
            run(workload, contender, pin, scores);
          }
        }
      }
    }
    out.printf("%nEvery answer was right.%n%n%s", scores.table());
    return 0;
  }

  private void run(Workload workload, Contender contender, List<String> pin, Scoreboard scores)
      throws IOException {
    boolean queried = workload == Workload.QUERIES || workload == Workload.INFLUXQL;
    long minute = Clock.second() / 60 * 60;
    DataSet data =
        queried
            ? new DataSet(seed, Layout.WIDE, 1, minute - 3600)
            : new DataSet(
                seed, Layout.valueOf(workload.name()), DataSet.ALL_TABLES, minute - 13 * 3600);
    try (var scratch = new ScratchFolder("tallow-peers");
        Server server = start(contender, new Site(scratch.path(), pin, queried), data)) {
      Database database =
          server instanceof SqlServer sql ? SqlDatabase.create(sql, data) : (Database) server;
      var trial =
          new Trial(
              contender,
              database,
              data,
              scores,
              Duration.ofSeconds(warmUpSeconds),
              Duration.ofSeconds(seconds));
      if (workload == Workload.INFLUXQL) {
        new InfluxQlTrial(
                contender, database, data, scores, panelTotals, trial.warmUp(), trial.time())
            .run(queryNames);
      } else if (queried) {
        trial.query();
      } else {
        trial.ingest();
      }
    }
  }

  private void runUseCase(
      Workload workload, Contender contender, List<String> pin, Scoreboard scores)
      throws IOException {
    boolean queried = workload != Workload.TSBS_INGEST;
    UseCase data =
        switch (workload) {
          case YEAR -> new Year(seed, hosts / 10);
          case TSBS_IOT -> new Trucks(seed, hosts / 4);
          default -> new CpuOnly(seed, hosts);
        };

    try (var scratch = new ScratchFolder("tallow-peers");
        SqlEngine server = startEngine(contender, new Site(scratch.path(), pin, queried))) {
      var trial =
          new TsbsTrial(
              contender,
              server,
              data,
              scores,
              Duration.ofSeconds(warmUpSeconds),
              Duration.ofSeconds(seconds));
      if (queried) {
        trial.query(queryNames);
      } else {
        trial.ingest();
      }
    }
  }

  private Server start(Contender contender, Site site, DataSet data) throws IOException {
    return switch (contender) {
      case VICTORIAMETRICS ->
          new VictoriaMetrics(
              site,
              data,
              installer().debian(debianRelease, "victoria-metrics", "victoria-metrics"));
      case INFLUXDB ->
          new InfluxDb(site, data, installer().debian(debianRelease, "influxdb", "influxd"));
      default -> startSql(contender, site);
    };
  }

  private SqlEngine startEngine(Contender contender, Site site) throws IOException {
    return contender == Contender.DUCKDB
        ? new DuckDb(site, installer().duckDb())
        : startSql(contender, site);
  }

  private SqlServer startSql(Contender contender, Site site) throws IOException {
    return switch (contender) {
      case QUESTDB -> new QuestDb(site, installer().questDb());
      case TALLOW3 -> TallowServer.withThreeCopies(site, regions);
      default ->
          url == null
              ? TallowServer.inOneProcess(site, javaOptions, regions)
              : TallowServer.at(url, regions);
    };
  }

  private Installer installer() {
    return new Installer(cache.toAbsolutePath());
  }

  /** Moves this process off the servers' cores, and returns the prefix that pins a server. */
  private List<String> divideCores(PrintWriter out) throws IOException {
    String self = Long.toString(ProcessHandle.current().pid());
    String mask = Programs.run(List.of("taskset", "--pid", self)).replaceAll("(?s).*:|[\\s,]", "");
    var allowed = new BigInteger(mask, 16);
    List<String> cores =
        IntStream.range(0, allowed.bitLength())
            .filter(allowed::testBit)
            .mapToObj(Integer::toString)
            .toList();
    if (cores.size() < SERVER_CORES + 2) {
      out.printf("With only %d cores, servers and load share them all.%n", cores.size());
      return List.of();
    }
    if (firstCore < 0 || firstCore + SERVER_CORES > cores.size()) {
      throw new IllegalArgumentException(
          "--first-core must be from 0 to " + (cores.size() - SERVER_CORES));
    }
    List<String> servers = cores.subList(firstCore, firstCore + SERVER_CORES);
    String others = cores.stream().filter(core -> !servers.contains(core)).collect(joining(","));
    Programs.run(List.of("taskset", "--all-tasks", "--pid", "--cpu-list", others, self));
    return List.of("taskset", "--cpu-list", String.join(",", servers));
  }
}
