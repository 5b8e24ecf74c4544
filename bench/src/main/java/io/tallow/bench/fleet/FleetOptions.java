package io.tallow.bench.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The shape of a run. The defaults are the reference load. */
public final class FleetOptions {
  @Option(names = "--scale", description = "1 is 60,000 turbines and 2 million samples/s.")
  public double scale = 1;

  @Option(names = "--seed", description = "Decides farms' sizes, values, queries and victims.")
  public long seed = 1;

  @Option(names = "--stored", paramLabel = "SECONDS", description = "History to load first.")
  public int storedSeconds = Window.HOUR;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before measuring.")
  public int warmUpSeconds = 20;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Steady load to measure.")
  public int steadySeconds = 60;

  @Option(names = "--queries", description = "Queries a second, at scale 1.")
  public double queries = 1_000;

  @Option(
      names = "--control-room",
      paramLabel = "QUERIES",
      description = "Queries a second with windows and joins, besides those, at any scale.")
  public double controlRoom;

  @Option(names = "--changes", description = "Schema changes a minute, at scale 1.")
  public double changes = 300;

  @Option(names = "--regions", description = "Regions in all. By default 6,000 at scale 1.")
  public @Nullable Integer regions;

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "ACTION:TARGET",
      converter = FaultConverter.class,
      description =
          "Faults to inject after the steady load: move, roll, cold-start, series, freeze, blackout,"
              + " restarts, split, surge or hog; or kill, crash, stall,"
              + " pause, starve, slow-disk, cut, delay or loss with :storage, :disk, :gateway, :coordinator, :host or :leader-host.")
  public List<FaultKind> faults = new ArrayList<>();

  @Option(
      names = "--peak",
      description =
          "After the start and after each fault, wait for calm, and fail if it does not come.")
  public boolean peak;

  @Option(
      names = "--calm-limit",
      paramLabel = "SECONDS",
      description = "How long to wait for calm.")
  public int calmLimitSeconds = 120;

  @Option(names = "--calm-under", paramLabel = "MS", description = "The p99 of a calm second.")
  public int calmMillis = 100;

  @Option(
      names = "--hasty",
      paramLabel = "PERCENT",
      description = "Clients that retry within 0.4 s, whatever they are told.")
  public int hastyPercent = 10;

  @Option(names = "--timeline", description = "Print each second's figures as the run goes.")
  public boolean timeline;

  @Option(
      names = "--cores",
      description = "How many cores the nodes have. By default those of --pin, or all.")
  public int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--surge",
      paramLabel = "SECONDS",
      description = "How long a surge or a hog lasts.")
  public int surgeSeconds = 60;

  @Option(
      names = "--highest",
      paramLabel = "STEP",
      description =
          "After the faults, raise the load by this share, such as 0.2, each --duration until its p99 passes --calm-under.")
  public double highestStep;

  @Option(
      names = "--counts",
      description =
          "At the end, count wake-ups, messages, syncs, timers and bytes for each write and query.")
  public boolean counts;

  @Option(names = "--repeat", description = "How often to inject each kind of fault.")
  public int repeat = 1;

  @Option(
      names = "--fault-gap",
      paramLabel = "SECONDS",
      description = "How long to watch after each fault, or with --peak after its calm.")
  public int faultGapSeconds = 5;

  @Option(names = "--stall", paramLabel = "SECONDS", description = "How long a stall lasts.")
  public int stallSeconds = 20;

  @Option(names = "--pause", paramLabel = "MS", description = "How long a pause lasts.")
  public int pauseMillis = 250;

  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "How long a host stays slow or cut.")
  public int holdSeconds = 25;

  @Option(names = "--changes-at-fault", description = "Schema changes to start as a fault strikes.")
  public int changesAtFault;

  @Option(names = "--backlog", description = "A tenth of the farms send 30 minutes of backlog.")
  public boolean backlog;

  @Option(
      names = "--rollups",
      description =
          "Give each table a ten-minute rollup: the mean, least, greatest and deviation of its fields.")
  public boolean rollups;

  @Option(names = "--alerts", description = "Run this many alerts, each over a farm every 5 s.")
  public int alerts;

  @Option(
      names = "--archive",
      paramLabel = "FOLDER",
      description =
          "Archive the cluster to this folder or s3:// address, and report the worst lag.")
  public @Nullable String archive;

  @Option(
      names = "--outside-faults",
      paramLabel = "SECONDS",
      description =
          "After the steady load, keep probing this long, while you make faults. With --peak, it finds them itself.")
  public int outsideFaultSeconds;

  @Option(
      names = "--until-file",
      paramLabel = "FILE",
      description = "Stop waiting for your faults as soon as this file exists.")
  public @Nullable Path untilFile;

  @Option(
      names = "--probed-tenants",
      description = "Probe only so many of this generator's tenants, of all sizes. By default all.")
  public @Nullable Integer probedTenants;

  @Option(
      names = "--probe-every",
      paramLabel = "MS",
      description = "How often, then. A shorter blind time cannot be told from this.")
  public int probeMillis = 1_000;

  @Option(
      names = "--start-at",
      paramLabel = "UNIXTIME",
      description = "Warm up until this second, so that all shards measure together.")
  public @Nullable Long startAt;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      converter = ShardConverter.class,
      description = "Send part I (from 0) of N. `tallow bench report` merges the results.")
  public Shard shard = Shard.WHOLE;

  @Option(names = "--connections", description = "Requests at once while loading the history.")
  public int connections = 32;

  @Option(names = "--prefix", description = "The start of the tenants' database names.")
  public String prefix = "fleet";

  @Option(
      names = "--resume",
      paramLabel = "FILE",
      description = "Go on from the history of the run that saved this result.")
  public @Nullable Path resume;

  Fleet fleet() {
    require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
    require(prefix.matches("[a-z][a-z0-9_]*"), "--prefix must be a lower-case SQL name");
    require(storedSeconds >= 5, "--stored must be at least 5 seconds");
    require(steadySeconds > 0, "--duration must be at least 1 second");
    require(
        calmLimitSeconds > 0 && calmMillis > 0, "--calm-limit and --calm-under must be at least 1");
    require(hastyPercent >= 0 && hastyPercent <= 100, "--hasty must be from 0 to 100");
    require(cores > 0 && surgeSeconds > 0, "--cores and --surge must be at least 1");
    require(
        controlRoom == 0 || !(injects(FaultKind.Action.SURGE) || highestStep > 0 || counts),
        "--control-room does not go with a surge, --highest or --counts");
    require(highestStep == 0 || highestStep >= 0.01, "--highest must be at least 0.01");
    require(
        storedSeconds >= ControlRoomLoad.LEAST_STORED_SECONDS || !injects(FaultKind.Action.HOG),
        "a hog needs --stored of at least " + ControlRoomLoad.LEAST_STORED_SECONDS);
    require(probeMillis > 0, "--probe-every must be at least 1");
    require(probedTenants == null || probedTenants > 0, "--probed-tenants must be at least 1");
    require(untilFile == null || !peak, "--until-file does not go with --peak");
    require(connections > 0, "--connections must be at least 1");
    require(!backlog || storedSeconds >= 1800, "--backlog needs --stored of at least 1800");
    require(
        controlRoom == 0
            || (storedSeconds >= ControlRoomLoad.LEAST_STORED_SECONDS && shard.count() == 1),
        "--control-room needs --stored of at least "
            + ControlRoomLoad.LEAST_STORED_SECONDS
            + ", and no --shard");
    int total = regions != null ? regions : (int) Math.round(Fleet.REFERENCE_REGIONS * scale);
    Fleet fleet = Fleet.of(seed, scale, total, prefix);
    require(shard.count() <= fleet.farms().size(), "--shard: there are fewer farms than shards");
    return fleet;
  }

  private boolean injects(FaultKind.Action action) {
    return faults.stream().anyMatch(fault -> fault.action() == action);
  }

  /** Two runs with the same identity send the same rows to the same tables. */
  String identity() {
    return "--scale %s --seed %d --prefix %s --shard %d/%d"
        .formatted(scale, seed, prefix, shard.index(), shard.count());
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  static final class FaultConverter implements ITypeConverter<FaultKind> {
    @Override
    public FaultKind convert(String text) {
      return FaultKind.parse(text);
    }
  }

  static final class ShardConverter implements ITypeConverter<Shard> {
    @Override
    public Shard convert(String text) {
      return Shard.parse(text);
    }
  }
}
