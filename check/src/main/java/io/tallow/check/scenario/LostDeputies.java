package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.CUT_FROM_COORDINATORS;
import static io.tallow.check.faults.FaultKind.ISOLATE;
import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/**
 * The deputy fails, and a storage node that it was watching stalls. Probes, flushes, marks and the
 * catalog's feed all pass through that deputy, so each must find another way.
 */
@Command(
    name = "lost-deputies",
    description = "Kills, stalls and cuts off the deputy, each time as a storage node stalls.")
final class LostDeputies extends Scenario {
  private static final List<String> WITH_A_DEPUTY =
      List.of("env", "JDK_JAVA_OPTIONS=-Dtallow.deputies=true");
  private static final Pattern DEPUTY = Pattern.compile("tallow_deputy\\{.*node=\"([^\"]+)\"");

  /** A node that nobody vouches for any more is given up after twice as long. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  @Override
  boolean dropsPackets() {
    return true;
  }

  @Override
  List<Trial> trials() {
    var setup = new Testbed.Setup(new ClusterShape(3, 5, 5, 2, 5), false, WITH_A_DEPUTY, List.of());
    return List.of(new Trial("lost-deputies", setup, LoadProfile.USUAL, seed, LostDeputies::play));
  }

  private static Assessment play(Run run) throws IOException {
    List<Fault> faults = new ArrayList<>();
    for (FaultKind kind : List.of(KILL, PAUSE, ISOLATE, CUT_FROM_COORDINATORS)) {
      if (!kind.dropsPackets() || run.testbed().canDropPackets()) {
        faults.add(strike(run, kind));
      }
    }
    return (verdict, _) ->
        faults.stream()
            .map(fault ->
                "%s %.2f s"
                    .formatted(fault.kind(), RunClock.seconds(verdict.service().blindTime(fault))))
            .collect(Collectors.joining(", ", "blind time: ", ""));
  }

  private static Fault strike(Run run, FaultKind kind) throws IOException {
    // The leader keeps probing a node itself for 8 s after it was late.
    run.waitSeconds(10);
    Node deputy = deputy(run);
    Node owner = run.busiestStorage();
    List<String> earlier = failovers(run);

    Active mishap = run.faults().begin(kind, deputy);
    Active stall = run.faults().begin(PAUSE, owner);
    run.expect(run.workload().awaitService(LONGEST_WAIT), owner.name() + " was not failed over");
    run.waitSeconds(4);

    List<String> since = failovers(run).stream().filter(id -> !earlier.contains(id)).toList();
    run.expect(since.size() <= 1, "sound nodes were failed over: procedures " + since);
    // Relays lead around a cut from the coordinators.
    run.expect(
        kind == CUT_FROM_COORDINATORS || !deputy(run).equals(deputy),
        deputy.name() + " is still the deputy");
    stall.end();
    Fault fault = mishap.end();
    run.say(fault.describe());
    run.awaitHealth();
    return fault;
  }

  private static List<String> failovers(Run run) throws IOException {
    return run.admin().procedures("type = 'failover'");
  }

  private static Node deputy(Run run) throws IOException {
    var leader = new TallowClient(run.testbed().statusUrl(run.leader()));
    Matcher named = DEPUTY.matcher(leader.get("/metrics").text());
    if (!named.find()) {
      throw new IOException("the leader names no deputy");
    }
    return run.testbed().node(named.group(1));
  }
}
