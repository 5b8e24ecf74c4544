package io.tallow.check.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/**
 * The drill for the loss of a site (S27 to S30). What a second cluster attaches must pass as the
 * answer to a query from the moment that the archive last reported. It then hands over to a third.
 */
@Command(
    name = "lost-site",
    description =
        "Archives under load while a host fails, loses the site, attaches at a second, and hands that over.")
final class LostSite extends Scenario {
  private static final int MOST_LAG_SECONDS = 30;

  /** A write that was sent this long after a moment is in no checkpoint of it. */
  private static final long BLUR = 3 * RunClock.SECOND;

  private static final String COUNTER = "counter";
  private static final String TURNS = "turns";
  private static final String PROGRESS =
      "SELECT lag::bigint, coalesce((extract(epoch FROM recoverable_to) * 1000)::bigint, 0) FROM system.archive";

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    return List.of(new Trial("lost-site", setup, LoadProfile.USUAL, seed, LostSite::play));
  }

  private static Assessment play(Run run) throws IOException {
    Testbed testbed = run.testbed();
    String folder =
        "folder=" + URLEncoder.encode(testbed.dataFolder().resolve("archive").toString(), UTF_8);
    run.workload().deleteAndUpdate();
    run.admin().order("archive/start?" + folder);
    var watch = new Watch(run);
    Pause.until("the first round", Run.RECOVERY_LIMIT, () -> watch.look() != 0);
    run.gateways().execute(null, "CREATE DATABASE " + TURNS + " WITH (regions = 8)");
    Future<Long> turns = Parallel.start(() -> writeInTurn(run.gateways()));
    watch.keepLooking(3);
    long moment = RunClock.now();
    watch.keepLooking(4);
    long written = Parallel.join(turns);

    Active lostHost = run.faults().begin(FaultKind.KILL, testbed.onHost(archivist(run).host()));
    watch.keepLooking(25);
    run.say(lostHost.end().describe());
    run.awaitHealth();
    long archived = watch.look();
    Active lostSite = run.faults().begin(FaultKind.KILL, testbed.nodes());
    long lost = RunClock.now();

    List<Node> second = testbed.startASecondSite();
    var gateways =
        new Gateways(
            second.stream()
                .filter(node -> node.role() == Role.GATEWAY)
                .map(node -> new TallowClient(testbed.statusUrl(node)))
                .toList());
    var admin = new Admin(gateways);
    awaitNodes(admin, second);
    long began = RunClock.now();
    admin.order("restore?all=true&attach=true&ttl=keep&" + folder);
    double seconds = RunClock.seconds(RunClock.now() - began);
    String database = run.workload().database();
    run.workload().readCopy(gateways, database, archived, lost);
    admin.order(
        "restore?db=earlier&ttl=keep&from=%s&at=%s&%s"
            .formatted(database, RunClock.instant(moment), folder));
    run.workload().readCopy(gateways, "earlier", moment - 1000, moment + BLUR);
    admin.order(
        "restore?db=amid&ttl=keep&from=%s&at=%s&%s"
            .formatted(TURNS, RunClock.instant(moment), folder));
    Rows kept = gateways.execute("amid", "SELECT count(*), max(n) FROM counted");
    run.expect(
        kept.integer(0, 0) == kept.integer(0, 1) && kept.integer(0, 0) < written,
        "of %d writes in turn, a moment amid them has %d, up to number %d"
            .formatted(written, kept.integer(0, 0), kept.integer(0, 1)));

    admin.order("archive/start?" + folder);
    Pause.until(
        "the second site's first round",
        Run.RECOVERY_LIMIT,
        () -> gateways.execute(null, PROGRESS).integer(0, 1) != 0);
    String history = admin.texts("SELECT history FROM system.archive").getFirst();
    Pause.until("the fetches", Run.RECOVERY_LIMIT, () -> admin.unfinishedProcedures().isEmpty());
    loseLargestFile(testbed.dataFolder().resolve("archive/data/histories/" + history + "/files"));
    Set<Long> acknowledged = handOverAmidWrites(gateways, admin);
    Call refused =
        gateways
            .once(gateways.next(), client -> client.sql(COUNTER, "SELECT n FROM counted"))
            .call();
    run.expect(
        !refused.succeeded() && refused.error().contains("hands over to another site"),
        "a site that had handed over did not refuse a query for that: " + refused.describe());
    testbed.replaceWithAThirdSite(second);
    awaitNodes(admin, second);
    admin.order("restore?all=true&attach=true&ttl=keep&history=%s&%s".formatted(history, folder));
    run.workload().readCopy(gateways, database, archived, lost);
    Pause.until("the fetches", Run.RECOVERY_LIMIT, () -> admin.unfinishedProcedures().isEmpty());
    run.workload().readCopy(gateways, database, archived, lost);
    Set<Long> missing = new HashSet<>(acknowledged);
    Rows counted = gateways.execute(COUNTER, "SELECT n FROM counted");
    IntStream.range(0, counted.size()).forEach(row -> missing.remove(counted.integer(row, 0)));
    run.expect(missing.isEmpty(), "the hand-over lost the writes " + missing);
    for (Node node : second) {
      testbed.destroy(node);
    }

    // The first site returns only so that the history of its clients can be judged.
    lostSite.end();
    run.awaitHealth();
    run.expect(watch.mostLag <= MOST_LAG_SECONDS, "the archive was " + watch.mostLag + " s behind");
    return (_, _) ->
        "the archive was at most %d s behind, the second site served after %.1f s, and its hand-over followed %d writes"
            .formatted(watch.mostLag, seconds, acknowledged.size());
  }

  /** The hand-over must find that, and have it replaced. */
  private static void loseLargestFile(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      Files.delete(
          files
              .filter(file -> Files.isRegularFile(file) && !file.toString().endsWith(".partial"))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow());
    }
  }

  private static void awaitNodes(Admin admin, List<Node> site) throws IOException {
    Pause.until("a new site", Run.RECOVERY_LIMIT, () -> admin.nodesUp().size() == site.size());
  }

  /** Writes the numbers from 1 on, each through the next gateway, and gives the last. */
  private static long writeInTurn(Gateways gateways) throws IOException {
    long end = RunClock.now() + 7 * RunClock.SECOND;
    long n = 0;
    while (RunClock.now() < end) {
      gateways.untilDecided(writeOf(TURNS, ++n)).orThrow();
    }
    return n;
  }

  private static Gateways.Attempt writeOf(String database, long n) {
    return client -> client.write(database, "counted,k=k%d n=%di %d".formatted(n % 16, n, n));
  }

  /** Writes numbers from before the hand-over until after its end. Gives the acknowledged ones. */
  private static Set<Long> handOverAmidWrites(Gateways gateways, Admin admin) throws IOException {
    gateways.execute(null, "CREATE DATABASE " + COUNTER);
    gateways.untilDecided(writeOf(COUNTER, 0)).orThrow();
    Set<Long> acknowledged = new HashSet<>(Set.of(0L));
    Future<Boolean> handOver =
        Parallel.start(() -> {
          Pause.sleep(Duration.ofSeconds(1));
          admin.order("archive/hand-over?cancel=false");
          return true;
        });
    long n = 0;
    for (int afterwards = 0; afterwards < 20; afterwards += handOver.isDone() ? 1 : 0) {
      if (gateways.once(gateways.next(), writeOf(COUNTER, ++n)).call().succeeded()) {
        acknowledged.add(n);
      } else {
        Pause.sleep(Duration.ofMillis(20));
      }
    }
    Parallel.join(handOver);
    return acknowledged;
  }

  /** The leader gives the work to its first follower. */
  private static Node archivist(Run run) throws IOException {
    Node leader = run.leader();
    return run.testbed().nodes(Role.COORDINATOR).stream()
        .filter(node -> !node.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  private static final class Watch {
    private final Run run;
    long mostLag;

    Watch(Run run) {
      this.run = run;
    }

    /** Gives the latest moment that can be restored, or 0. */
    long look() throws IOException {
      Rows progress = run.gateways().execute(null, PROGRESS);
      mostLag = Math.max(mostLag, progress.integer(0, 0));
      return TimeUnit.MILLISECONDS.toMicros(progress.integer(0, 1));
    }

    void keepLooking(int seconds) throws IOException {
      for (int i = 0; i < seconds; i++) {
        run.waitSeconds(1);
        look();
      }
    }
  }
}
