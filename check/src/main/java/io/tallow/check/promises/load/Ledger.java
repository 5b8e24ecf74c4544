package io.tallow.check.promises.load;

import static java.util.Comparator.comparingLong;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Write;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Recorded writes and queries of the ledger tables. */
final class Ledger {
  static final List<Integer> ALL_FIELDS = List.of(0, 1, 2);

  private final Gateways gateways;
  private final Recorder recorder;
  private final String database;
  private final LedgerFormat format = new LedgerFormat();
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, Unanswered> unanswered = new ConcurrentHashMap<>();

  /** A write that waits for its reply. */
  record Unanswered(
      long id,
      long start,
      int gateway,
      Map<String, List<Integer>> farmsByTable,
      List<Integer> rows) {}

  Ledger(Gateways gateways, Recorder recorder, String database) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.database = database;
  }

  int rowAt(long time) {
    return format.rowAt(time);
  }

  Write write(
      int gateway,
      boolean sweep,
      Map<String, List<Integer>> farmsByTable,
      List<Integer> rows,
      List<Integer> fields) {
    long id = lastId.incrementAndGet();
    var lines = new StringBuilder();
    farmsByTable.forEach((table, farms) -> {
      for (int farm : farms) {
        rows.forEach(row -> format.appendLine(lines, table, farm, row, fields, id));
      }
    });
    String body = lines.toString();
    unanswered.put(id, new Unanswered(id, RunClock.now(), gateway, farmsByTable, rows));
    Exchange exchange =
        gateways.once(
            gateway, client -> client.withHeader("Tallow-Trace", "regions").write(database, body));
    unanswered.remove(id);
    var write =
        new Write(exchange.call(), id, sweep, farmsByTable, rows, fields, epochs(exchange.reply()));
    recorder.add(write);
    return write;
  }

  /** Gives some of the writes that other gateways have left unanswered since then, each once. */
  List<Unanswered> takeUnanswered(long since, int exceptGateway, int most) {
    List<Unanswered> taken =
        unanswered.values().stream()
            .filter(write -> write.start() < since && write.gateway() != exceptGateway)
            .sorted(comparingLong(Unanswered::id))
            .limit(most)
            .toList();
    taken.forEach(write -> unanswered.remove(write.id()));
    return taken;
  }

  Read read(
      int gateway,
      boolean sweep,
      String table,
      int farm,
      int fromRow,
      int toRow,
      boolean aggregated)
      throws IOException {
    String query = format.query(table, farm, fromRow, toRow, aggregated);
    Exchange exchange = gateways.once(gateway, client -> client.sql(database, query));
    var rows = format.decode(exchange.rowsOrNone());
    var read = new Read(exchange.call(), sweep, table, farm, fromRow, toRow, rows);
    recorder.add(read);
    return read;
  }

  /** Records all that a copy of the database holds, as if read while the copy was being made. */
  void readCopy(Gateways site, String copy, String table, long start, long end) throws IOException {
    int toRow = rowAt(end) + LedgerFormat.DEVICES;
    Rows rows = site.execute(copy, format.query(table, Read.ALL_FARMS, 0, toRow, false));
    var call = new Call(start, end, 0, 200, false, "");
    recorder.add(new Read(call, false, table, Read.ALL_FARMS, 0, toRow, format.decode(rows)));
  }

  private static Map<Long, Long> epochs(@Nullable Reply reply) {
    var epochs = new HashMap<Long, Long>();
    String header = reply == null ? "" : reply.header("Tallow-Regions").orElse("");
    for (String pair : header.split(",", -1)) {
      String[] parts = pair.strip().split(":", -1);
      if (parts.length == 2) {
        epochs.merge(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Math::min);
      }
    }
    return epochs;
  }
}
