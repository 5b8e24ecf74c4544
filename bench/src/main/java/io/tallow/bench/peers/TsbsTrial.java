package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Figures;
import io.tallow.bench.peers.Scoreboard.Measure;
import io.tallow.bench.tsbs.Query;
import io.tallow.bench.tsbs.UseCase;
import io.tallow.client.Parallel;
import io.tallow.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One use case on one freshly started server. */
record TsbsTrial(
    Contender contender,
    SqlEngine server,
    UseCase data,
    Scoreboard scores,
    Duration warmUp,
    Duration time) {
  private static final int FEWEST_TIMINGS = 3;
  private static final int SAMPLES_IN_REQUEST = 100_000;
  private static final int LOADERS = 4;

  void ingest() throws IOException {
    prepare(false);
    var ingest = new Ingest(server, data);
    ingest
        .time(data.name(), warmUp, time, 2 * data.loadedTicks())
        .forEach((measure, value) -> scores.add(contender, measure, value));
    ask(data.total(ingest.ticks()));
  }

  /** Goes through all kinds twice, so that no kind is timed while the compilers are still busy. */
  void query(Pattern names) throws IOException {
    prepare(true);
    load();
    Map<String, Supplier<Query>> kinds = data.queries();
    kinds.keySet().removeIf(names.asPredicate().negate());
    for (Supplier<Query> kind : kinds.values()) {
      medianMillis(kind, warmUp.dividedBy(4), 1);
    }
    for (var kind : kinds.entrySet()) {
      scores.add(
          contender,
          new Measure(kind.getKey() + ", ms", false, data.name()),
          medianMillis(kind.getValue(), time.dividedBy(16), FEWEST_TIMINGS));
    }
  }

  /** Sends as many ticks together as make a request of the size that TSBS's loaders send. */
  private void load() throws IOException {
    int together = (int) Math.ceilDiv(SAMPLES_IN_REQUEST, data.samplesPerTick());
    List<Integer> starts =
        IntStream.iterate(0, tick -> tick < data.loadedTicks(), tick -> tick + together)
            .boxed()
            .toList();
    Parallel.forEach(
        starts,
        LOADERS,
        start -> {
          var lines = new LineBuffer();
          IntStream.range(start, Math.min(start + together, data.loadedTicks()))
              .forEach(tick -> data.render(lines, tick));
          server.write(lines);
        });
    server.awaitVisible();
    server.endLoad();
  }

  private void prepare(boolean indexed) throws IOException {
    List<String> setup =
        switch (contender) {
          case QUESTDB -> data.questDbSetup(indexed);
          case DUCKDB -> List.of();
          default -> data.tallowSetup();
        };
    for (String statement : setup) {
      server.run(statement).orThrow();
    }
  }

  private double medianMillis(Supplier<Query> queries, Duration length, int fewest)
      throws IOException {
    var millis = new Figures();
    var lines = new LineBuffer();
    long deadline = Clock.now() + length.toMillis() * 1000;
    for (int asked = 0; asked < fewest || Clock.now() < deadline; asked++, lines.clear()) {
      data.renderLive(lines);
      server.write(lines);
      server.awaitVisible();
      millis.add(ask(queries.get()));
    }
    return millis.median();
  }

  /** Checks the answer, and returns the milliseconds until its last byte. */
  private double ask(Query query) throws IOException {
    String sql = contender == Contender.QUESTDB ? query.questDb() : query.tallow();
    long start = Clock.now();
    Reply reply = server.run(sql).orThrow();
    double millis = 1000 * Clock.secondsSince(start);
    query.expected().require(query, reply.body(), contender.label + ", " + sql);
    return millis;
  }
}
