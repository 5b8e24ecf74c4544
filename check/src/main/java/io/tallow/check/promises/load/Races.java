package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Runs one {@link Race} after another against real gateways. */
final class Races {
  private static final int WRITERS = 8;
  private static final int ROUNDS_PER_LAG_RACE = 2;
  private static final Duration HEAD_START = Duration.ofMillis(30);
  private static final int MOST_REQUESTS_EACH = 60;

  /**
   * Some 20 MB of JSON, which the sockets cannot hold, so later pages wait for the reader. That is
   * costly, so most rounds go without.
   */
  private static final int PAGED_TIMES = 1000;

  private final Gateways gateways;
  private final Recorder recorder;
  private final String prefix;
  private int rounds;

  Races(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.prefix = database + "_raced";
  }

  void createDatabases() throws IOException {
    gateways.execute(null, "CREATE DATABASE " + prefix + " WITH (regions = 1)");
    for (int i = 0; i < Race.DATABASE_OPTIONS.size(); i++) {
      gateways.execute(
          null,
          "CREATE DATABASE %s%d WITH (%s)".formatted(prefix, i, Race.DATABASE_OPTIONS.get(i)));
    }
  }

  /** Calls must not overlap. */
  void runOne(int gateway) throws IOException {
    int round = rounds++;
    if (round % ROUNDS_PER_LAG_RACE == 0) {
      LagRace.run(new LagClient(), prefix, round)
          .forEach(text -> recorder.report(Promise.ATOMIC_SCHEMA, text));
    }
    var race = new Race(round, round % 4 == 0 ? PAGED_TIMES : 0);
    String database = prefix + race.database();
    if (!decide(database, race.creation()).call().succeeded()) {
      return; // Upkeep cancels some procedures.
    }

    if (race.isPaged()) {
      changeUnderPagedQuery(race, database, gateway);
    } else {
      changeUnderWrites(race, database);
    }

    for (String table : race.tables()) {
      Exchange stored = decide(database, Race.finalQuery(table));
      if (stored.call().status() != 404) {
        race.found(table, stored.orThrow().rows());
        decide(database, "DROP TABLE " + table);
      }
    }
    race.violations().forEach(text -> recorder.report(Promise.ATOMIC_SCHEMA, text));
  }

  private void changeUnderPagedQuery(Race race, String database, int gateway) throws IOException {
    gateways.untilDecided(client -> client.write(database, race.pagedLines())).orThrow();
    var begun = new CompletableFuture<Boolean>();
    var changed = new CompletableFuture<Boolean>();
    var query =
        Parallel.start(() -> {
          try {
            return gateways.once(
                gateway,
                client ->
                    client.sqlWithPause(
                        database,
                        race.pagedQuery(),
                        () -> {
                          begun.complete(true);
                          changed.join();
                        }));
          } finally {
            begun.complete(false);
          }
        });
    try {
      begun.join();
      changeUnderWrites(race, database);
    } finally {
      changed.complete(true);
    }
    Exchange answer = Parallel.results(List.of(query)).getFirst();
    if (answer.call().succeeded()) {
      race.paged(answer.rowsOrNone());
    }
  }

  private void changeUnderWrites(Race race, String database) throws IOException {
    var racing = new AtomicBoolean(true);
    var writers =
        IntStream.range(0, WRITERS)
            .mapToObj(_ ->
                Parallel.start(() -> {
                  for (int i = 0; i < MOST_REQUESTS_EACH && racing.get(); i++) {
                    send(race, database);
                  }
                  return race;
                }))
            .toList();
    try {
      Pause.sleep(HEAD_START);
      if (decide(database, race.change()).call().succeeded()) {
        String twins = race.changed();
        gateways.once(gateways.next(), client -> client.write(database, twins));
        send(race, database);
      }
    } finally {
      racing.set(false);
      Parallel.results(writers);
    }
  }

  private void send(Race race, String database) {
    long request = race.begin();
    Exchange exchange =
        gateways.once(
            gateways.next(),
            client ->
                request % 3 == 0
                    ? client.sql(database, race.insert(request))
                    : client.write(database, race.lines(request)));
    race.answered(request, exchange.call().status());
  }

  private final class LagClient implements LagRace.Client {
    @Override
    public boolean change(String statement) throws IOException {
      return decide(prefix, statement).call().succeeded();
    }

    @Override
    public Rows query(String statement) throws IOException {
      return decide(prefix, statement).rowsOrNone();
    }

    @Override
    public int write(String lines) {
      return gateways.once(gateways.next(), client -> client.write(prefix, lines)).call().status();
    }
  }

  private Exchange decide(String database, String statement) throws IOException {
    return gateways.untilDecided(client -> client.sql(database, statement));
  }
}
