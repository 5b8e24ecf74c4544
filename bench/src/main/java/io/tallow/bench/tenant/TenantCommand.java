package io.tallow.bench.tenant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Figures;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.TextTable;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Parallel;
import io.tallow.client.Reply;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times questions about a whole tenant against one plain pass, and small queries beside them. */
@Command(
    name = "tenant",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Times joins, windows and medians over an hour of a large tenant, on a running local cluster.")
public final class TenantCommand implements Callable<Integer> {

  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(90);
  private static final int DASHBOARDS = 12;
  private static final long MICROS_BETWEEN_SMALL_QUERIES = 60_000;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  private Path folder = Path.of("");

  @Option(names = "--turbines", description = "The size of the tenant.")
  private int count = 15_000;

  @Option(
      names = "--step",
      paramLabel = "SECONDS",
      description = "The time between a turbine's rows.")
  private int step = 5;

  @Option(
      names = "--repeat",
      description = "Timed runs of each question, after as many to warm up.")
  private int repeat = 5;

  @Option(names = "--only", paramLabel = "REGEX", description = "Picks questions by their names.")
  private Pattern only = Pattern.compile("");

  @Option(
      names = "--beside",
      paramLabel = "SECONDS",
      description = "How long to time small queries beside each question.")
  private int beside;

  private final PrintWriter out = new PrintWriter(System.out, true, UTF_8);

  @Override
  public Integer call() throws IOException {
    if (count < 1 || repeat < 1 || beside < 0 || step < 1 || 60 % step != 0) {
      throw new IllegalArgumentException(
          "--turbines and --repeat must be at least 1, --beside at least 0, and --step must divide 60");
    }
    try (LocalCluster cluster = LocalCluster.attach(folder);
        Endpoint gateway = new Endpoint(cluster.file().http().getFirst(), CLIENT_TIMEOUT)) {
      new Run(cluster, gateway, storedHour(new Gateways(List.of(gateway)))).report();
    }
    out.println("PASSED");
    return 0;
  }

  private String database() {
    return "tenant_" + count + "_" + step;
  }

  /** The hour that an earlier run has left, or else a new one. */
  private Hour storedHour(Gateways gateways) throws IOException {
    Reply first = gateways.send(Request.sql(database(), "SELECT min(time) FROM fleet"));
    if (first.succeeded()) {
      return new Hour(count, step, first.rows().time(0, 0).getEpochSecond());
    }
    var hour = new Hour(count, step, Clock.second() / 60 * 60 - Hour.SECONDS);
    hour.store(gateways, database());
    return hour;
  }

  private final class Run {
    final LocalCluster cluster;
    final Endpoint gateway;
    final Hour hour;
    final Questions questions;
    final List<Hour.Turbine> turbines;

    Run(LocalCluster cluster, Endpoint gateway, Hour hour) {
      this.cluster = cluster;
      this.gateway = gateway;
      this.hour = hour;
      questions = new Questions(hour);
      turbines = IntStream.range(0, count).mapToObj(hour::turbine).toList();
    }

    void report() throws IOException {
      var table =
          new TextTable(
              "Question",
              "ms",
              "Plain pass, ms",
              "Ratio",
              "Ratio of processor time",
              "Small p99, ms",
              "Usual p99, ms");
      // The small queries warm up too.
      var _ = smallP99Beside(null);
      for (Question question : questions.all()) {
        if (only.matcher(question.name()).find()) {
          Map<String, Double> expected = question.expected(turbines);
          var own = new Timing(question, expected);
          var plain = new Timing(questions.plainPass(), questions.plainPass().expected(turbines));
          // They take turns, since flushes and compactions change what both cost.
          for (int run = -repeat; run < repeat; run++) {
            own.run(run >= 0);
            plain.run(run >= 0);
          }
          table.add(
              question.name(),
              own.millis.median(),
              plain.millis.median(),
              own.millis.median() / plain.millis.median(),
              own.cpu.median() / plain.cpu.median(),
              smallP99Beside(question),
              smallP99Beside(null));
        }
      }
      out.print(table);
    }

    private final class Timing {
      final Question question;
      final Map<String, Double> expected;
      final Figures millis = new Figures();
      final Figures cpu = new Figures();

      Timing(Question question, Map<String, Double> expected) {
        this.question = question;
        this.expected = expected;
      }

      void run(boolean counts) throws IOException {
        double cpuBefore = cpuSeconds();
        long began = Clock.now();
        Reply reply = ask(question);
        if (counts) {
          millis.add(1e3 * Clock.secondsSince(began));
          cpu.add(cpuSeconds() - cpuBefore);
        }
        question.check(reply.rows(), expected);
      }
    }

    /** A refusal fails the run, so nothing is tried again. */
    Reply ask(Question question) throws IOException {
      Reply reply = gateway.post(Request.sql(database(), question.sqlOver(hour)));
      if (!reply.succeeded()) {
        throw new IOException(question.name() + ": " + reply);
      }
      return reply;
    }

    double cpuSeconds() throws IOException {
      return cluster.file().nodes().stream()
          .mapToDouble(node -> ProcessUsage.cpuSeconds(node.pid()))
          .sum();
    }

    /** The p99 of queries about one turbine, in ms, while one client keeps asking the large one. */
    double smallP99Beside(@Nullable Question large) throws IOException {
      long end = Clock.now() + beside * Clock.SECOND;
      var micros = new ConcurrentHistogram(3);
      List<Future<Boolean>> dashboards = new ArrayList<>();
      for (int number = 0; number < DASHBOARDS; number++) {
        var random = new SplittableRandom(end + number);
        dashboards.add(Parallel.start(() -> askSmallQueries(random, end, micros)));
      }
      while (large != null && Clock.now() < end) {
        ask(large);
      }
      Parallel.results(dashboards);
      return micros.getTotalCount() == 0 ? Double.NaN : micros.getValueAtPercentile(99) / 1e3;
    }

    boolean askSmallQueries(SplittableRandom random, long end, ConcurrentHistogram micros)
        throws IOException {
      long due = Clock.now();
      while ((due +=
              random.nextLong(
                  MICROS_BETWEEN_SMALL_QUERIES / 2, MICROS_BETWEEN_SMALL_QUERIES * 3 / 2))
          < end) {
        Hour.Turbine turbine = turbines.get(random.nextInt(count));
        Question small = questions.about(turbine);
        Clock.sleepUntil(due);
        Reply reply = ask(small);
        micros.recordValue(Math.max(0, Clock.now() - due));
        small.check(reply.rows(), small.expected(List.of(turbine)));
      }
      return true;
    }
  }
}
