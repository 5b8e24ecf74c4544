package io.tallow.check.bench.peers;

import io.tallow.check.bench.data.LineBuffer;
import io.tallow.check.bench.load.Clock;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;

/** Writes a data set to a database, tick after tick, as fast as it is taken. */
final class Ingest {
  static final int CONNECTIONS = 16;

  private final Database database;
  private final DataSet data;
  private int nextRequest;

  Ingest(Database database, DataSet data) {
    this.database = database;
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
            database.write(lines);
          }
        });
    database.awaitVisible();
  }

  /** Checks one field of every table against all that was written. */
  void verify() throws IOException {
    for (int table = 0; table < data.tables; table++) {
      var totals = new Question.Totals(table, ticks());
      database
          .read(totals, database.ask(totals).orThrow())
          .require(totals.expected(data), totals.toString());
    }
  }

  private synchronized int claim(long deadline, int mostTicks) {
    boolean betweenTicks = nextRequest % data.requestsPerTick() == 0;
    return betweenTicks && (Clock.now() > deadline || ticks() >= mostTicks) ? -1 : nextRequest++;
  }
}
