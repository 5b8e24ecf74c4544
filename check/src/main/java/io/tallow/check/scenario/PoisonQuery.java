package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** A query that kills whichever node runs it must be refused after the second. */
@Command(
    name = "poison-query",
    description =
        "Kills each storage node that runs one query, until the gateways refuse that query.")
final class PoisonQuery extends Scenario {
  private static final int ROWS = 100_000;
  private static final int MOST_TRIES = 100;

  /** It is slow, so that there is time to see where it runs. */
  private static final String POISON =
      IntStream.range(0, 3000)
          .mapToObj(i -> "sin(v * " + i + ") > 2")
          .collect(Collectors.joining(" OR ", "SELECT count(*) FROM t WHERE ", ""));

  private static final String RUNS_ON =
      "SELECT nodes FROM system.queries WHERE database = 'poison' AND nodes <> ''";

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(new ClusterShape(1, 3, 4, 2, 4));
    var load = new LoadProfile(2, 6, 20, 20, 2, 0, 0, 0, null);
    return List.of(new Trial("poison-query", setup, load, seed, PoisonQuery::play));
  }

  private static boolean isRefusal(Reply reply) {
    return reply.status() == 503 && reply.error().contains("is refused for another");
  }

  private static Reply askUntilRefused(TallowClient client) throws IOException {
    Reply reply = client.sql("poison", POISON);
    for (int tries = 1; tries < MOST_TRIES && reply.status() == 503 && !isRefusal(reply); tries++) {
      Pause.sleep(Duration.ofMillis(200));
      reply = client.sql("poison", POISON);
    }
    return reply;
  }

  private static Trial.Assessment play(Run run) throws IOException {
    List<TallowClient> clients =
        run.testbed().gatewayUrls().stream().map(TallowClient::new).toList();
    TallowClient client = clients.getFirst();
    client.execute(null, "CREATE DATABASE poison WITH (regions = 1)");
    client.store(
        "poison",
        IntStream.range(0, ROWS)
            .mapToObj(i -> "t v=" + i + " " + i)
            .collect(Collectors.joining("\n")));

    Map<String, Active> killed = new LinkedHashMap<>();
    Future<Reply> outcome = Parallel.start(() -> askUntilRefused(client));
    while (!outcome.isDone()) {
      List<String> before = run.admin().texts(RUNS_ON);
      Pause.sleep(Duration.ofMillis(200));
      for (String node : run.admin().texts(RUNS_ON)) {
        if (before.contains(node) && !killed.containsKey(node)) {
          run.say("killing " + node + ", which runs the query");
          killed.put(node, run.faults().begin(FaultKind.KILL, run.testbed().node(node)));
        }
      }
    }
    Reply refusal = Parallel.join(outcome);
    run.expect(killed.size() == 2, "the query killed " + killed.keySet());
    for (TallowClient any : clients) {
      Reply again = any.sql("poison", POISON);
      run.expect(
          isRefusal(again) && killed.keySet().stream().allMatch(again.error()::contains),
          any.url() + " did not refuse the query with the reason: " + again);
      run.expect(
          any.execute("poison", "SELECT count(*) FROM t").integer(0, 0) == ROWS,
          "rows are missing");
    }
    for (Active fault : killed.values()) {
      fault.end();
    }
    return (_, _) -> killed.size() + " nodes died, and then: " + refusal;
  }
}
