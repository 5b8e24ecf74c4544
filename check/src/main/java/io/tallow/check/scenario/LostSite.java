package io.tallow.check.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/**
 * The drill for the loss of a site (S27). What a second cluster restores from the archive must pass
 * as the answer to a query from the moment that the archive last reported.
 */
@Command(
    name = "lost-site",
    description =
        "Archives under load while a host fails, loses the site, and restores at a second.")
final class LostSite extends Scenario {
  private static final int MOST_LAG_SECONDS = 30;

  /** A write that was sent this long after a moment is in no checkpoint of it. */
  private static final long BLUR = 3 * RunClock.SECOND;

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
    watch.keepLooking(3);
    long moment = RunClock.now();
    watch.keepLooking(4);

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
    Pause.until(
        "the second site", Run.RECOVERY_LIMIT, () -> admin.nodesUp().size() == second.size());
    long began = RunClock.now();
    admin.order("restore?all=true&ttl=keep&" + folder);
    double seconds = RunClock.seconds(RunClock.now() - began);
    String database = run.workload().database();
    run.workload().readCopy(gateways, database, archived, lost);
    admin.order(
        "restore?db=earlier&ttl=keep&from=%s&at=%s&%s"
            .formatted(database, RunClock.instant(moment), folder));
    run.workload().readCopy(gateways, "earlier", moment - 1000, moment + BLUR);
    for (Node node : second) {
      testbed.destroy(node);
    }

    // The first site returns only so that the history of its clients can be judged.
    lostSite.end();
    run.awaitHealth();
    run.expect(watch.mostLag <= MOST_LAG_SECONDS, "the archive was " + watch.mostLag + " s behind");
    return (_, _) ->
        "the archive was at most %d s behind, and the second site restored it in %.1f s"
            .formatted(watch.mostLag, seconds);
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
