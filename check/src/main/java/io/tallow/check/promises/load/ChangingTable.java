package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.history.Request.Change;
import io.tallow.check.promises.history.Request.ShapeRead;
import io.tallow.check.promises.history.Request.ShapeRow;
import io.tallow.check.promises.history.Request.ShapeWrite;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.history.Shape;
import io.tallow.check.promises.load.ChangePlanner.Plan;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table that one client keeps changing, while others write and query it under the schema before,
 * during and after each change. Its database must not create tables or columns on demand.
 */
final class ChangingTable {
  private static final List<Integer> FARMS = IntStream.range(0, 8).boxed().toList();
  private static final int RECENT_ROWS = 12;

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private final int lineage;
  private final ChangePlanner planner;
  private final long origin = RunClock.now();
  private final AtomicInteger lastSequence = new AtomicInteger();
  private volatile Shape previous = Shape.ABSENT;
  private volatile Shape current = Shape.ABSENT;
  private volatile Shape coming = Shape.ABSENT;
  private volatile boolean abandoned;

  ChangingTable(Gateways gateways, Recorder recorder, String database, int lineage) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
    this.lineage = lineage;
    this.planner = new ChangePlanner("changing_" + lineage);
  }

  /** Makes the next change. Calls must not overlap. */
  void change(RandomGenerator random) throws IOException {
    if (abandoned) {
      return;
    }
    Plan plan = planner.next(current, random);
    coming = plan.after();
    // Sometimes leave an unacknowledged change alone for a while, to see what it does by itself.
    Duration retryPause = Duration.ofMillis(random.nextInt(4) == 0 ? 2000 : 100);
    Exchange outcome =
        gateways.untilDecided(retryPause, client -> client.sql(database, plan.statement()));
    var change =
        new Change(
            outcome.call(), lineage, plan.statement(), outcome.tries(), plan.valid(), plan.after());
    recorder.add(change);
    if (outcome.call().succeeded()) {
      previous = current;
      current = plan.after();
    }
    // The checker reports this outcome. The table's state is unknown from here on.
    abandoned = !change.endedProperly();
  }

  void write(int gateway, RandomGenerator random) {
    Shape shape = someShape(random);
    if (shape.name().isEmpty() || abandoned) {
      return;
    }
    int sequence = lastSequence.incrementAndGet();
    List<String> columns = random.nextInt(4) == 0 ? List.of("kept") : shape.columnNames();
    List<Integer> farms = someFarms(random);
    String fields =
        columns.stream().map(name -> name + "=" + sequence + "i").collect(Collectors.joining(","));
    String lines =
        farms.stream()
            .map(farm ->
                "%s,farm=f%d %s %d\n"
                    .formatted(shape.name(), farm, fields, (origin + sequence) * 1000))
            .collect(Collectors.joining());
    Exchange exchange = gateways.once(gateway, client -> client.write(database, lines));
    recorder.add(new ShapeWrite(exchange.call(), lineage, shape.name(), sequence, farms, columns));
  }

  void read(int gateway, RandomGenerator random) throws IOException {
    read(gateway, someShape(random).name(), someFarms(random), lastSequence.get() - RECENT_ROWS);
  }

  void readEverything(int gateway) throws IOException {
    read(gateway, current.name(), FARMS, 0);
  }

  private void read(int gateway, String table, List<Integer> farms, int fromSequence)
      throws IOException {
    if (table.isEmpty() || abandoned) {
      return;
    }
    String query =
        "SELECT * FROM %s WHERE time >= '%s'%s"
            .formatted(
                table,
                RunClock.instant(origin + fromSequence),
                farms.size() == 1 ? " AND farm = 'f" + farms.getFirst() + "'" : "");
    Exchange exchange = gateways.once(gateway, client -> client.sql(database, query));
    Rows answer = exchange.rowsOrNone();
    List<String> fields = answer.columnNames().stream().skip(2).toList();
    recorder.add(
        new ShapeRead(
            exchange.call(), lineage, table, farms, fromSequence, fields, decode(answer)));
  }

  private List<ShapeRow> decode(Rows answer) {
    var rows = new ArrayList<ShapeRow>();
    for (int row = 0; row < answer.size(); row++) {
      int sequence = (int) (RunClock.micros(answer.time(row, 0)) - origin);
      var filled = new TreeSet<String>();
      for (int column = 2; column < answer.columns().size(); column++) {
        Object value = answer.cell(row, column);
        if (value != null) {
          String name = answer.columns().get(column).name();
          filled.add(value.equals(sequence) ? name : name + " with the wrong value " + value);
        }
      }
      rows.add(new ShapeRow(LedgerFormat.number(answer, row, 1), sequence, filled));
    }
    return rows;
  }

  private Shape someShape(RandomGenerator random) {
    return switch (random.nextInt(6)) {
      case 0 -> previous;
      case 1, 2 -> coming;
      default -> current;
    };
  }

  /** One farm reaches one region, which cannot lean on another to notice a stale plan. */
  private static List<Integer> someFarms(RandomGenerator random) {
    return random.nextBoolean() ? FARMS : List.of(random.nextInt(FARMS.size()));
  }
}
