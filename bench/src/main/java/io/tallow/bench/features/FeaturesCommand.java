package io.tallow.bench.features;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.features.Session.Timing;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.SingleServer;
import io.tallow.bench.load.TextTable;
import io.tallow.client.Parallel;
import io.tallow.client.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times every feature. */
@Command(
    name = "features",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times every feature through every interface of a one-process server.",
    footer = {"%nExample:", "  tallow bench features --rows 10000000 --only 'HTTP: .*days'"})
public final class FeaturesCommand implements Callable<Integer> {
  private static final int LEAST_ROWS = 10_000;

  @Option(names = "--rows", split = ",", description = "Sizes of input, each on a fresh server.")
  private List<Integer> sizes = new ArrayList<>(List.of(LEAST_ROWS, 1_000_000, 10_000_000));

  @Option(names = "--only", paramLabel = "REGEX", description = "Features whose names match.")
  private Pattern wanted = Pattern.compile("");

  @Option(names = "--java-options", description = "For the server, such as a profiler's.")
  private String javaOptions = "";

  @Override
  public Integer call() throws IOException {
    if (sizes.stream()
        .anyMatch(rows -> rows <= 0 || rows % LEAST_ROWS != 0 || rows > 200_000_000)) {
      throw new IllegalArgumentException("--rows takes multiples of 10000, up to 200000000");
    }
    var out = new PrintWriter(System.out, true, UTF_8);
    var cells = new LinkedHashMap<String, Map<Integer, String>>();
    for (int rows : sizes) {
      run(
          Readings.of(rows),
          timing -> {
            out.printf("%,d rows: %s: %s%n", rows, timing.feature(), describe(timing));
            cells
                .computeIfAbsent(timing.feature(), _ -> new HashMap<>())
                .put(rows, describe(timing));
          });
    }
    var table =
        new TextTable(
            Stream.concat(Stream.of("Feature"), sizes.stream().map("%,d rows"::formatted))
                .toArray());
    cells.forEach((feature, bySize) ->
        table.add(Stream.concat(Stream.of(feature), sizes.stream().map(bySize::get)).toArray()));
    out.printf("%nEvery answer was right.%n%n%s", table);
    return 0;
  }

  private void run(Readings readings, Consumer<Timing> results) throws IOException {
    try (var scratch = new ScratchFolder("tallow-features")) {
      withServer(scratch.path(), "start-up: empty", readings, results, FeaturesCommand::timeAll);
      withServer(
          scratch.path(),
          "start-up: with data",
          readings,
          results,
          session ->
              session.timeOnce(
                  "start-up: first query",
                  readings.rows(),
                  () -> session.requireRows(QueryCase.TABLE, "watts", readings.rows())));
    }
  }

  private void withServer(
      Path folder,
      String startUp,
      Readings readings,
      Consumer<Timing> results,
      Parallel.Action<Session> work)
      throws IOException {
    long start = Clock.now();
    try (SingleServer server = SingleServer.start(folder, List.of(), javaOptions)) {
      results.accept(new Timing(startUp, Clock.secondsSince(start), 0));
      work.apply(new Session(readings, folder, server.client().url(), wanted, results));
    }
  }

  private static void timeAll(Session session) throws IOException {
    session.execute("CREATE DATABASE " + Session.DATABASE);
    var writes = new WriteFeatures(session);
    writes.fill(QueryCase.TABLE);
    writes.run();
    new QueryFeatures(session).run();
    if (session.wants("corrections")) {
      writes.fill(CorrectionFeatures.TABLE);
      new CorrectionFeatures(session).run();
    }
    if (session.wants("rollups")) {
      writes.fill(RollupFeatures.TABLE);
      new RollupFeatures(session).run();
    }
    new ToolFeatures(session).run();
  }

  private static String describe(Timing timing) {
    String time = TextTable.format(1000 * timing.seconds()) + " ms";
    return timing.rows() == 0 || timing.feature().startsWith("query")
        ? time
        : time + ", " + TextTable.format(timing.rows() / timing.seconds()) + " rows/s";
  }
}
