package io.tallow.bench.peers;

import io.tallow.bench.data.Feed;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Clock;
import io.tallow.bench.peers.Scoreboard.Measure;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Writes a data set to a database, tick after tick, as fast as it is taken. */
final class Ingest {
  static final int CONNECTIONS = 16;

  private final Server server;
  private final Feed data;
  private int nextRequest;

  Ingest(Server server, Feed data) {
    this.server = server;
    this.data = data;
  }

  int ticks() {
    return nextRequest / data.requestsPerTick();
  }

  /**
   * Writes whole ticks until the time is up or the total reaches {@code mostTicks}, and returns
   * when they are visible.
   */
  void run(Duration time, int mostTicks) throws IOException {
    long deadline = Clock.now() + time.toSeconds() * Clock.SECOND;
    Parallel.forEach(
        Stream.generate(LineBuffer::new).limit(CONNECTIONS).toList(),
        CONNECTIONS,
        lines -> {
          for (int request; (request = claim(deadline, mostTicks)) >= 0; lines.clear()) {
            data.render(lines, request);
            server.write(lines);
          }
        });
    server.awaitVisible();
  }

  /** The warm-up creates every series, so that the timed part is the steady state. */
  Map<Measure, Double> time(String workload, Duration warmUp, Duration time, int mostTicks)
      throws IOException {
    run(Duration.ofHours(1), 2);
    run(warmUp, mostTicks / 2);
    int before = ticks();
    double cpu = server.cpuSeconds();
    long start = Clock.now();
    run(time, mostTicks);
    double seconds = Clock.secondsSince(start);
    double cpuSeconds = server.cpuSeconds() - cpu;
    double millions = (ticks() - before) * data.samplesPerTick() / 1e6;
    Map<Measure, Double> figures = new LinkedHashMap<>();
    figures.put(
        new Measure("Ingest, " + workload + ", million samples/s", true), millions / seconds);
    figures.put(
        new Measure("Ingest, " + workload + ", the same a busy core", true), millions / cpuSeconds);
    return figures;
  }

  private synchronized int claim(long deadline, int mostTicks) {
    boolean betweenTicks = nextRequest % data.requestsPerTick() == 0;
    return betweenTicks && (Clock.now() > deadline || ticks() >= mostTicks) ? -1 : nextRequest++;
  }
}
