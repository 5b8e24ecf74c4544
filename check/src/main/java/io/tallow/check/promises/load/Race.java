package io.tallow.check.promises.load;

import io.tallow.client.Rows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One schema change to a table of its own, under writes, INSERTs and a paged query. Each line is
 * sent exactly once, so wherever it is found tells under which version it was stored. This class
 * has the requests and judges their outcomes; the checker and the simulator each send them.
 */
public final class Race {
  /** Writes may make tables and columns in the first, and not in the second. */
  public static final List<String> DATABASE_OPTIONS =
      List.of("auto_create = true", "auto_create = false");

  private static final int FARMS = 8;
  private static final int PADDING_COLUMNS = 500;

  /** The paged query reads the rows before this time, and raced lines come after it. */
  private static final Instant DIVIDE = Instant.ofEpochSecond(1_000_000);

  private enum Change {
    ADD_TAG("ALTER TABLE %s ADD COLUMN unit TEXT TAG"),
    RENAME_COLUMN("ALTER TABLE %s RENAME COLUMN x TO old"),
    RENAME_TABLE("ALTER TABLE %1$s RENAME TO %1$s_old"),
    DROP_COLUMN("ALTER TABLE %s DROP COLUMN x"),
    DROP_TABLE("DROP TABLE %s"),
    TRUNCATE("TRUNCATE %s");

    final String statement;

    Change(String statement) {
      this.statement = statement;
    }
  }

  private record Line(String farm, long request) {}

  private final int round;
  private final String table;
  private final Change change;
  private final int pagedTimes;
  private final Map<Long, Integer> statuses = new TreeMap<>();
  private final Map<Line, List<String>> places = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private long requests;
  private long lastBeforeChange = Long.MAX_VALUE;

  /** Successive rounds take the changes in turn. A paged query reads {@code pagedTimes} a farm. */
  public Race(int round, int pagedTimes) {
    this.round = round;
    this.table = "raced_" + round;
    this.change = Change.values()[round % Change.values().length];
    this.pagedTimes = change == Change.ADD_TAG || round % 7 == 0 ? pagedTimes : 0;
  }

  /** The position of this round's database in {@link #DATABASE_OPTIONS}. */
  public int database() {
    return round / Change.values().length % DATABASE_OPTIONS.size();
  }

  public boolean isPaged() {
    return pagedTimes > 0;
  }

  /** Empty columns make a few rows fill several pages. */
  public String creation() {
    String padding =
        IntStream.range(0, isPaged() ? PADDING_COLUMNS : 0)
            .mapToObj(i -> "p" + i + " BIGINT, ")
            .collect(Collectors.joining());
    return "CREATE TABLE %s (time TIMESTAMP, farm TEXT, n BIGINT, x BIGINT, %sPRIMARY KEY (farm, time)) WITH (regions = %d)"
        .formatted(table, padding, FARMS);
  }

  public String pagedLines() {
    return IntStream.rangeClosed(1, pagedTimes)
        .mapToObj(time -> eachFarm(farm -> table + ",farm=" + farm + " n=0i " + time, "\n"))
        .collect(Collectors.joining("\n"));
  }

  public String pagedQuery() {
    return "SELECT * FROM %s WHERE time < '%s'".formatted(table, DIVIDE);
  }

  public String change() {
    return change.statement.formatted(table);
  }

  /** Notes that the change was acknowledged, and gives lines to write before the next page. */
  public synchronized String changed() {
    lastBeforeChange = requests;
    return change == Change.ADD_TAG
        ? eachFarm(farm -> table + ",farm=" + farm + ",unit=twin n=0i " + pagedTimes, "\n")
        : "";
  }

  /** Numbers a request that is about to be sent. */
  public synchronized long begin() {
    return ++requests;
  }

  public String lines(long request) {
    long nanos = DIVIDE.plusSeconds(request).getEpochSecond() * 1_000_000_000L;
    return eachFarm(
        farm -> "%s,farm=%s n=%di,x=1i %d".formatted(table, farm, request, nanos), "\n");
  }

  public String insert(long request) {
    return "INSERT INTO "
        + table
        + " (time, farm, n, x) VALUES "
        + eachFarm(
            farm -> "('%s', '%s', %d, 1)".formatted(DIVIDE.plusSeconds(request), farm, request),
            ", ");
  }

  public synchronized void answered(long request, int httpStatus) {
    statuses.put(request, httpStatus);
  }

  /** Takes the whole answer of the paged query. One that ended in an error proves nothing. */
  public synchronized void paged(Rows answer) {
    long keys = answer.rows().stream().map(row -> row.subList(0, 2)).distinct().count();
    if (keys != answer.size() || keys != (long) FARMS * pagedTimes) {
      violations.add(
          "a paged query across `%s` gave %d rows with %d keys, not %d"
              .formatted(change(), answer.size(), keys, FARMS * pagedTimes));
    }
  }

  /** The tables that may exist at the end. */
  public List<String> tables() {
    return List.of(table, table + "_old");
  }

  public static String finalQuery(String table) {
    return "SELECT * FROM %s WHERE time >= '%s'".formatted(table, DIVIDE);
  }

  /** Takes the answer of {@link #finalQuery}. */
  public synchronized void found(String table, Rows answer) {
    List<String> names = answer.columnNames();
    for (int row = 0; row < answer.size(); row++) {
      var line =
          new Line(
              answer.text(row, names.indexOf("farm")), answer.integer(row, names.indexOf("n")));
      List<String> where = new ArrayList<>();
      for (String column : List.of("x", "old")) {
        if (names.contains(column) && answer.cell(row, names.indexOf(column)) != null) {
          where.add(table + "." + column);
        }
      }
      places
          .computeIfAbsent(line, _ -> new ArrayList<>())
          .addAll(where.isEmpty() ? List.of(table) : where);
    }
  }

  /** Gives at most one violation for each request. */
  public synchronized List<String> violations() {
    List<String> all = new ArrayList<>(violations);
    statuses.forEach((request, status) ->
        farms()
            .map(farm -> new Line(farm, request))
            .filter(line -> !isTrueOf(line, status))
            .findFirst()
            .ifPresent(line ->
                all.add(
                    "across `%s`, %s was answered with %d and is stored in %s"
                        .formatted(change(), line, status, places.getOrDefault(line, List.of())))));
    return all;
  }

  private boolean isTrueOf(Line line, int status) {
    List<String> where = places.getOrDefault(line, List.of());
    boolean raced = line.request() <= lastBeforeChange;
    if (status / 100 == 4) {
      return where.isEmpty();
    }
    if (status / 100 != 2
        || (raced && (change == Change.DROP_TABLE || change == Change.TRUNCATE))) {
      return where.size() <= 1;
    }
    return where.equals(List.of(table + ".x"))
        || (raced
            && switch (change) {
              case RENAME_COLUMN -> where.equals(List.of(table + ".old"));
              case RENAME_TABLE -> where.equals(List.of(table + "_old.x"));
              case DROP_COLUMN -> where.equals(List.of(table));
              case ADD_TAG, DROP_TABLE, TRUNCATE -> false;
            });
  }

  private static Stream<String> farms() {
    return IntStream.range(0, FARMS).mapToObj(farm -> "f" + farm);
  }

  private static String eachFarm(Function<String, String> text, String separator) {
    return farms().map(text).collect(Collectors.joining(separator));
  }
}
