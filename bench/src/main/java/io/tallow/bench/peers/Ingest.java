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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a data set to a database, tick after tick, as fast as it is taken. */
final class Ingest {
  static final int CONNECTIONS = 16;
  private static final long MOST_BYTES_AHEAD = 6L << 30;

  private final Server server;
  private final Feed data;
  private final Map<Integer, LineBuffer> rendered = new ConcurrentHashMap<>();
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
            LineBuffer ready = rendered.remove(request);
            if (ready == null) {
              data.render(lines, request);
            }
            server.write(ready == null ? lines : ready);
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
    int lastTick = renderAhead(mostTicks);
    double cpu = server.cpuSeconds();
    long start = Clock.now();
    run(time, lastTick);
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

  /**
   * Rendering a body takes longer than a fast server needs to store it, so the timed ones are made
   * beforehand. Returns the tick at which they end, for lack of memory or of ticks.
   */
  private int renderAhead(int mostTicks) throws IOException {
    var sample = new LineBuffer();
    data.render(sample, nextRequest);
    long room = Math.min(MOST_BYTES_AHEAD, Runtime.getRuntime().maxMemory() / 2);
    long fitting = room / sample.length() / data.requestsPerTick();
    int last = (int) Math.min(mostTicks, ticks() + Math.max(1, fitting));
    Parallel.forEach(
        IntStream.range(nextRequest, last * data.requestsPerTick()).boxed().toList(),
        Runtime.getRuntime().availableProcessors(),
        request -> {
          var lines = new LineBuffer();
          data.render(lines, request);
          rendered.put(request, lines.trimmed());
        });
    return last;
  }

  private synchronized int claim(long deadline, int mostTicks) {
    boolean betweenTicks = nextRequest % data.requestsPerTick() == 0;
    return betweenTicks && (Clock.now() > deadline || ticks() >= mostTicks) ? -1 : nextRequest++;
  }
}
