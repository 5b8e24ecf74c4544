package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** Storage nodes finish the moves and splits that the coordinators leave half done (S8). */
@Command(
    name = "abandoned-moves",
    description =
        "Stops all coordinators amid moves, and amid splits. Every region must serve without them.")
final class AbandonedMoves extends Scenario {
  private static final int ROUNDS = 6;
  private static final int ORDERS_A_ROUND = 24;

  /** A release takes milliseconds, so orders are staggered until some region is always in one. */
  private static final Duration BETWEEN_ORDERS = Duration.ofMillis(8);

  @Override
  List<Trial> trials() {
    return List.of(
        new Trial(
            "abandoned-moves",
            Testbed.Setup.of(ClusterShape.SMALL),
            LoadProfile.USUAL.withoutProcedures(),
            seed,
            this::play));
  }

  private Assessment play(Run run) throws IOException {
    var random = new SplittableRandom(seed);
    List<Fault> outages = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      outages.add(abandon(run, region -> Admin.move(region, anyStorageNode(run, random)), random));
      outages.add(abandon(run, Admin::split, random));
    }
    return (verdict, _) ->
        "seconds blind amid moves and splits in turn: "
            + outages.stream()
                .map(outage ->
                    "%.1f".formatted(RunClock.seconds(verdict.service().blindTime(outage))))
                .collect(Collectors.joining(", "));
  }

  private static Fault abandon(Run run, LongFunction<String> orderFor, SplittableRandom random)
      throws IOException {
    List<String> regions =
        new ArrayList<>(
            run.admin()
                .texts(
                    "SELECT region_id FROM system.regions WHERE database = '"
                        + run.workload().database()
                        + "'"));
    Collections.shuffle(regions, random);
    List<Future<Gateways.Exchange>> orders = new ArrayList<>();
    for (String region : regions.subList(0, ORDERS_A_ROUND)) {
      Gateways.Attempt order = Admin.ordering(orderFor.apply(Long.parseLong(region)));
      orders.add(Parallel.start(() -> run.gateways().once(run.gateways().next(), order)));
      Pause.sleep(BETWEEN_ORDERS);
    }
    Active away = run.faults().begin(FaultKind.PAUSE, run.testbed().nodes(Role.COORDINATOR));
    run.awaitService();
    Fault outage = away.end();
    var _ = Parallel.results(orders);
    run.awaitHealth();
    run.awaitIdleExcept(List.of());
    return outage;
  }

  private static String anyStorageNode(Run run, SplittableRandom random) {
    List<Node> nodes = run.testbed().nodes(Role.STORAGE);
    return nodes.get(random.nextInt(nodes.size())).name();
  }
}
