package io.tallow.check.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Testbed;
import io.tallow.check.hostile.HostileTenant;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.load.LoadProfile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One tenant's worst requests must harm no process and no other tenant. */
@Command(
    name = "hostile-tenant",
    description =
        "Sends requests at and past every limit to nodes with 400 MB heaps, beside a polite tenant.")
final class Hostile extends Scenario {
  private static final String JAVA_OPTIONS =
      "-Xms64m -Xmx400m -XX:+UseG1GC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  /** A reply that has begun cannot turn into a 500, so the logs are searched too. */
  private static final Pattern BUG =
      Pattern.compile(
          "OutOfMemoryError|StackOverflowError|a (request|task) failed|could not write its objects");

  private static final String LEASES =
      "SELECT node || ' with lease ' || lease::text FROM system.nodes WHERE role = 'storage'";

  @Option(
      names = "--seeds",
      description = "How many seeds to play on the cluster, from --seed up. Default: 1.")
  private int seeds = 1;

  @Option(names = "--seconds", description = "How long each seed is played. Default: 15.")
  private int seconds = 15;

  @Override
  List<Trial> trials() {
    var setup =
        new Testbed.Setup(
            new ClusterShape(1, 3, 3, 2, 3),
            false,
            List.of("env", "TALLOW_JAVA_OPTIONS=" + JAVA_OPTIONS),
            List.of());
    var polite = new LoadProfile(2, 6, 20, 20, 2, 0, 0, 0, null);
    return List.of(new Trial("hostile-tenant", setup, polite, seed, this::play));
  }

  private Trial.Assessment play(Run run) throws IOException {
    Path folder = run.testbed().dataFolder().resolveSibling("logs");
    Set<String> leases = Set.copyOf(run.admin().texts(LEASES));
    Active hostility = run.faults().declare("hostile tenant", run.testbed().nodes());
    try (var requests =
        new PrintWriter(
            Files.newOutputStream(folder.resolveSibling("requests.txt")), true, UTF_8)) {
      boolean unharmed = true;
      for (long next = seed; next < seed + seeds && unharmed; next++) {
        playSeed(run, next, requests);
        List<String> givenUp = new ArrayList<>(leases);
        givenUp.removeAll(run.admin().texts(LEASES));
        run.expect(givenUp.isEmpty(), "seed " + next + " got nodes given up: " + givenUp);
        unharmed = givenUp.isEmpty();
      }
    } finally {
      hostility.end();
      searchLogs(run, folder);
    }
    return (verdict, _) -> describePoliteTenant(verdict.history().all(Request.class));
  }

  private void playSeed(Run run, long next, PrintWriter requests) throws IOException {
    String database = "hostile" + next;
    run.gateways().execute(null, "CREATE DATABASE " + database);
    var tenant =
        new HostileTenant(
            run.testbed().gatewayUrls(),
            database,
            line -> requests.println(Instant.now() + " seed " + next + " " + line),
            fault -> run.expect(false, "seed " + next + ": " + fault));
    run.say("seed " + next + ": " + tenant.run(next, Duration.ofSeconds(seconds)));
    run.gateways().execute(null, "DROP DATABASE " + database);
  }

  private static void searchLogs(Run run, Path folder) throws IOException {
    for (Node node : run.testbed().nodes()) {
      try (Stream<String> lines = Files.lines(folder.resolve(node.name() + ".log"))) {
        lines
            .filter(BUG.asPredicate())
            .findFirst()
            .ifPresent(line -> run.expect(false, node.name() + " logged " + line));
      }
    }
  }

  private static String describePoliteTenant(List<Request> requests) {
    long[] micros =
        requests.stream()
            .mapToLong(request -> request.call().end() - request.call().start())
            .sorted()
            .toArray();
    return "the polite tenant had %d of %d requests refused, a p99 of %d ms, and waited %d ms at most"
        .formatted(
            requests.stream().filter(request -> !request.call().succeeded()).count(),
            micros.length,
            micros[micros.length * 99 / 100] / 1000,
            micros[micros.length - 1] / 1000);
  }
}
