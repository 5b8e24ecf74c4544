package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Request.Owner;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** What an operator can see and order. */
public final class Admin {
  static final String OPEN_REGIONS =
      "SELECT region_id, epoch, node FROM system.regions WHERE state = 'open'";

  private static final int STILL_RUNNING = 202;

  private final Gateways gateways;

  public Admin(Gateways gateways) {
    this.gateways = gateways;
  }

  public List<Owner> owners() throws IOException {
    return owners(gateways.execute(null, OPEN_REGIONS));
  }

  static List<Owner> owners(Rows rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row -> new Owner(rows.integer(row, 0), rows.integer(row, 1), rows.text(row, 2)))
        .toList();
  }

  public String leader() throws IOException {
    return first("SELECT node FROM system.nodes WHERE is_leader");
  }

  /** The storage node with the most regions. */
  public String busiestStorage() throws IOException {
    return first("SELECT node, count(*) FROM system.regions GROUP BY node ORDER BY 2 DESC, 1");
  }

  public List<String> nodesUp() throws IOException {
    return texts("SELECT node FROM system.nodes WHERE state = 'up'");
  }

  /** The ids of the procedures that meet an SQL condition. */
  public List<String> procedures(String condition) throws IOException {
    return texts("SELECT id FROM system.procedures WHERE " + condition + " ORDER BY id");
  }

  public List<String> heldAt(String step) throws IOException {
    return procedures("step = '" + step + "' AND waiting_for LIKE '%held%'");
  }

  public List<String> unfinishedProcedures() throws IOException {
    return procedures("state NOT IN ('succeeded', 'failed', 'rolled_back')");
  }

  /** The first column of a query's result. */
  public List<String> texts(String query) throws IOException {
    Rows rows = gateways.execute(null, query);
    return IntStream.range(0, rows.size()).mapToObj(row -> rows.text(row, 0)).toList();
  }

  /** Gives an order and waits for its outcome. */
  public void order(String order) throws IOException {
    Gateways.Attempt attempt = ordering(order + "&wait=5");
    String key = UUID.randomUUID().toString();
    long deadline = RunClock.now() + 300 * RunClock.SECOND;
    while (gateways
            .untilDecided(client -> attempt.send(client.withHeader("Idempotency-Key", key)))
            .orThrow()
            .status()
        == STILL_RUNNING) {
      if (RunClock.now() > deadline) {
        throw new IOException(order + " did not finish within five minutes");
      }
    }
  }

  public static Gateways.Attempt ordering(String order) {
    return client -> client.post("/admin/" + order, new byte[0]);
  }

  public static String flush(String database, String table) {
    return "flush?db=" + database + "&table=" + table;
  }

  public static String compact(String database, String table) {
    return "compact?db=" + database + "&table=" + table;
  }

  public static String move(long region, String node) {
    return "regions/move?region=" + region + "&node=" + node;
  }

  public static String split(long region) {
    return "regions/split?region=" + region;
  }

  static String drain(String node) {
    return "nodes/drain?node=" + node;
  }

  static String undrain(String node) {
    return "nodes/undrain?node=" + node;
  }

  static String cancel(String procedure) {
    return "procedures/cancel?id=" + procedure;
  }

  public static String suspend(String procedure) {
    return "procedures/suspend?id=" + procedure;
  }

  public static String resume(String procedure) {
    return "procedures/resume?id=" + procedure;
  }

  /** Schema changes stop before this step, until it is released. */
  public static String hold(String step) {
    return "steps/hold?step=" + step;
  }

  public static String release(String step) {
    return "steps/release?step=" + step;
  }

  public static String remove(String node) {
    return "nodes/remove?node=" + node;
  }

  private String first(String query) throws IOException {
    return texts(query).stream()
        .findFirst()
        .orElseThrow(() -> new IOException(query + " gave no row"));
  }
}
