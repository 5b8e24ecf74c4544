package io.tallow.simulation;

import java.util.List;
import java.util.function.Consumer;

/** One series. Its rows are numbered from 1 and sent in order, so a count tells which are there. */
final class Farm {
  /** Gives a body the size that a second of a farm's signals has. */
  private static final String BULK = "#" + "x".repeat(8000) + "\n";

  final String database;
  final String name;
  long sent;

  /** So many rows were acknowledged, or seen by a query. */
  long stored;

  Farm(String database, String name) {
    this.database = database;
    this.name = name;
  }

  String line(long number, long time) {
    sent = Math.max(sent, number);
    return BULK + "signals,farm=" + name + " power=" + number + "i " + time + "\n";
  }

  /** Asks for the last hour of one farm, or of all of a tenant's. */
  static String query(List<Farm> farms) {
    return "SELECT count(*), coalesce(sum(power), 0) FROM signals"
        + " WHERE time > now() - INTERVAL '1 hour'"
        + (farms.size() == 1 ? " AND farm = '" + farms.getFirst().name + "'" : "");
  }

  /** Returns the check for the answer to a query that is sent now. */
  static Consumer<String> checkOf(List<Farm> farms, Invariant.Violations violations) {
    long least = farms.stream().mapToLong(farm -> farm.stored).sum();
    return json -> {
      int start = json.indexOf("\"rows\":[[") + "\"rows\":[[".length();
      String[] row = json.substring(start, json.indexOf(']', start)).split(",", 2);
      long count = Long.parseLong(row[0]);
      Farm first = farms.getFirst();
      violations.check(
          Invariant.ACKNOWLEDGED_WRITES_ARE_READ,
          count >= least,
          () -> query(farms) + " in " + first.database + " gave " + count + " of " + least);
      violations.check(
          Invariant.NOTHING_IS_INVENTED,
          count <= farms.stream().mapToLong(farm -> farm.sent).sum()
              && (farms.size() > 1 || Long.parseLong(row[1]) == count * (count + 1) / 2),
          () -> query(farms) + " in " + first.database + " gave " + json);
      if (farms.size() == 1) {
        first.stored = Math.max(first.stored, count);
      }
    };
  }
}
