package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FakeClock;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Round;
import io.tallow.check.faults.RoundPlayer;
import io.tallow.check.faults.Schedule;
import io.tallow.check.faults.SlowLink;
import io.tallow.check.faults.Slowdowns;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.FaultFile;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.promises.load.Workload;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** All promises under a seeded schedule of faults, or under somebody else's faults. */
@Command(
    name = "promises",
    description = "Checks every promise under seeded crashes, pauses, lost disks and partitions.")
final class Promises extends Scenario {
  private static final ClusterShape SHAPE = new ClusterShape(3, 4, 3, 2, 4);
  private static final double BULK_BATCHES_PER_SECOND = 10;

  @Option(names = "--seeds", description = "How many seeds to run, from --seed on. Default: 1.")
  private int seeds = 1;

  @Option(names = "--faults", description = "The least number of faults per seed. Default: 20.")
  private int faults = 20;

  @Option(
      names = "--other-build",
      paramLabel = "LAUNCHER",
      description =
          "Another build's bin/tallow. Each restart upgrades a node to it, or takes it back.")
  private List<String> otherBuilds = new ArrayList<>();

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "The gateways of a running cluster. The check then causes no faults itself.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:TALLOW_TOKEN}",
      showDefaultValue = Visibility.NEVER,
      description = "With --url: an administrator's token. Default: TALLOW_TOKEN.")
  private @Nullable String token;

  @Option(names = "--seconds", description = "With --url: how long the load runs. Default: 300.")
  private int seconds = 300;

  @Option(
      names = "--fault-file",
      paramLabel = "FILE",
      description = "With --url: lines of START END KIND HOST..., read when the load has ended.")
  private @Nullable Path faultFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seeds < 1 || faults < 0 || seconds < 1) {
      throw new ParameterException(
          spec().commandLine(),
          "--seeds and --seconds must be positive, and --faults not negative");
    }
    if (urls.isEmpty() && faultFile != null) {
      throw new ParameterException(spec().commandLine(), "--fault-file needs --url");
    }
    return urls.isEmpty() ? super.call() : checkRunningCluster();
  }

  @Override
  boolean dropsPackets() {
    return true;
  }

  @Override
  List<Trial> trials() {
    if (!FakeClock.isAvailable()) {
      say("Skipping clock jumps: they need libfaketime, and nodes without images.");
    }
    return LongStream.range(seed, seed + seeds).mapToObj(this::trial).toList();
  }

  private Trial trial(long trialSeed) {
    // By default a run would end before much is flushed, trimmed or collected unasked.
    List<String> arguments = trialSeed % 2 == 0 ? List.of("--flush-age=6s") : List.of();
    var setup =
        new Testbed.Setup(SHAPE, FakeClock.isAvailable(), List.of(), arguments, otherBuilds);
    return new Trial(
        "promises seed " + trialSeed,
        setup,
        LoadProfile.USUAL,
        trialSeed,
        run -> play(run, trialSeed));
  }

  /** Releases found a cluster at different versions, so they meet only in a running one. */
  private static void upgradeEveryOtherNode(Run run) throws IOException {
    for (Node node : run.testbed().nodes()) {
      if (node.slot() % 2 == 1) {
        run.faults().begin(FaultKind.KILL, node).end();
      }
    }
  }

  private Assessment play(Run run, long scheduleSeed) throws IOException {
    Testbed testbed = run.testbed();
    for (Node node : testbed.nodes()) {
      testbed.process(node).copyDisk();
    }
    if (!otherBuilds.isEmpty()) {
      upgradeEveryOtherNode(run);
    }
    run.workload().repeatInserts();
    run.workload().deleteAndUpdate();
    run.workload().takeLocks();
    boolean slowLinks = SlowLink.isAvailable();
    boolean slowDisks = Slowdowns.canSlowDisks();
    if (!slowLinks || !slowDisks) {
      run.say(
          "Skipping slow links or slow disks: they need VDE's switch and wirefilter, and strace.");
    }
    Predicate<FaultKind> possible =
        kind ->
            (testbed.canDropPackets() || !kind.dropsPackets())
                && (FakeClock.isAvailable() || !kind.shiftsClock())
                && (slowLinks || kind != FaultKind.SLOW_LINK)
                && (slowDisks || kind != FaultKind.SLOW_DISK);
    var player =
        new RoundPlayer(testbed, run.faults(), run.admin(), run.workload(), run.progress());
    // The recorded load is light. Every third seed adds volume, for large log entries and objects.
    var bulk = new BulkLoad(run, Duration.ofDays(1));
    var playing = new AtomicBoolean(scheduleSeed % 3 == 0);
    var volume =
        Parallel.start(() -> {
          while (playing.get()) {
            bulk.offer(BULK_BATCHES_PER_SECOND, 50, Duration.ofSeconds(2));
          }
          return bulk;
        });
    try {
      for (Round round : Schedule.draw(scheduleSeed, faults, possible)) {
        run.awaitHealth();
        player.play(round);
      }
    } finally {
      playing.set(false);
      Parallel.results(List.of(volume));
    }
    run.awaitHealth();
    bulk.check();
    return Assessment.NONE;
  }

  private int checkRunningCluster() throws IOException {
    Path folder = outputFolder();
    var gateways =
        new Gateways(urls.stream().map(url -> new TallowClient(url).withToken(token)).toList());
    try (var recorder = new Recorder(unused(folder.resolve(History.FILE_NAME)))) {
      Workload workload = Workload.start(gateways, recorder, LoadProfile.USUAL, seed);
      workload.repeatInserts();
      workload.deleteAndUpdate();
      say("The load is running for " + seconds + " s, in database " + workload.database());
      Pause.sleep(Duration.ofSeconds(seconds));
      boolean serving = workload.awaitService(Run.RECOVERY_LIMIT);
      workload.stop();
      try {
        workload.readEverything();
      } catch (IOException unreadable) {
        recorder.report(Promise.RECOVERY, "the final read failed: " + unreadable.getMessage());
      }
      if (!serving) {
        recorder.report(Promise.RECOVERY, "some region did not serve when the load ended");
      }
    }
    List<Fault> caused = faultFile == null ? List.of() : FaultFile.read(faultFile);
    Outcome outcome = Outcome.judge("promises", folder, caused, Assessment.NONE);
    say(outcome.text());
    return outcome.passed() ? 0 : 1;
  }
}
