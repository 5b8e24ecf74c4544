package io.tallow.check.promises.load;

import io.tallow.client.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Follows an acknowledged change at once with a request whose outcome rests on it, so that the
 * request may reach a gateway before the news does. The checker and the simulator each send them.
 */
public final class LagRace {

  /** Sends requests for one database, each to any gateway. */
  public interface Client {
    /** Sends a statement until its answer is final, and says whether it succeeded. */
    boolean change(String statement) throws IOException;

    /** The same for a query. One that fails has no rows. */
    Rows query(String statement) throws IOException;

    /** Sends lines once, and gives the HTTP status. */
    int write(String lines);
  }

  private static final String COLUMNS =
      "(time TIMESTAMP, farm TEXT, Power BIGINT, PRIMARY KEY (farm, time))";
  private static final long FAR_AHEAD_NANOS = 9_000_000_000_000_000_000L;

  private final Client client;
  private final String database;
  private final int round;
  private final List<String> violations = new ArrayList<>();

  private LagRace(Client client, String database, int round) {
    this.client = client;
    this.database = database;
    this.round = round;
  }

  /** Gives the violations. Nothing else may use the database meanwhile. */
  public static List<String> run(Client client, String database, int round) throws IOException {
    var race = new LagRace(client, database, round);
    String table = "Mixed_" + round;
    if (client.write(table + ",farm=a Power=5i 1") == 204) {
      race.createAgain(table);
      race.limitTheFuture(table, "1 minute", 204);
      race.limitTheFuture(table, "none", 400);
    }
    client.change("DROP TABLE IF EXISTS \"" + table + "\" PURGE");
    return race.violations;
  }

  private void createAgain(String table) throws IOException {
    client.change("CREATE TABLE IF NOT EXISTS " + table + " " + COLUMNS);
    if (client.write(table + ",farm=a Wind=5i 1") != 204) {
      return;
    }
    client.change("ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS Wind BIGINT");
    if (client.query("SELECT 1 FROM " + table + " WHERE Power = 5 AND Wind = 5").size() != 1) {
      violations.add("after IF NOT EXISTS, the name " + table + " or Wind misses a stored row");
    }
  }

  private void limitTheFuture(String table, String limit, int wrongStatus) throws IOException {
    String change = "ALTER DATABASE %s SET (max_future = '%s')".formatted(database, limit);
    if (client.change(change)
        && client.write(table + ",farm=a Power=1i " + FAR_AHEAD_NANOS) == wrongStatus) {
      violations.add(
          "after `%s` in round %d, a line dated 2255 was answered with %d"
              .formatted(change, round, wrongStatus));
    }
  }
}
