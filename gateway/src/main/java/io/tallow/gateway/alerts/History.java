package io.tallow.gateway.alerts;

import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One database's table of what has become of its alarms. Users query it, and each alert's {@link
 * Audit} keeps it in step. No alarm waits for it.
 */
final class History {
  static final String TABLE = "tallow_alert_history";

  /** An open alarm is recorded again this often, so only the last two days need be read. */
  static final Duration RENEWAL = Duration.ofHours(12);

  /** How far past the present it is read, since the gateways' clocks differ. */
  static final Duration LOOK_AHEAD = Duration.ofMinutes(1);

  private static final String CREATE =
      """
      CREATE TABLE IF NOT EXISTS tallow_alert_history (name TEXT, key TEXT, time TIMESTAMPTZ,
        state TEXT, since TIMESTAMPTZ, details TEXT, PRIMARY KEY (name, key, time))
      WITH (regions = 1, ttl = '90 days')\
      """;

  private static final String READ =
      """
      SELECT name, key, last(state, time), last(since, time), max(time)
      FROM tallow_alert_history WHERE time BETWEEN now() - INTERVAL '2 days' AND now() + INTERVAL '%d seconds'
      GROUP BY 1, 2 HAVING last(state, time) IN ('pending', 'firing')\
      """
          .formatted(LOOK_AHEAD.toSeconds());

  private static final String INSERT =
      "INSERT INTO tallow_alert_history (name, key, time, state, since, details) VALUES ";

  /** Rows may have been lost or deleted, and another gateway may have left an entry open. */
  private static final Duration READ_PERIOD = Duration.ofSeconds(30);

  /** A large history is read less often: it rests this many times its last reading. */
  private static final int REST_PER_READING = 20;

  private static final Duration LONGEST_REST = Duration.ofMinutes(10);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  /** For how long a write shows that the database takes writes. */
  private static final long PROOF_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration OLDEST_ENTRY = Duration.ofDays(3);
  private static final int BATCH_ENTRIES = 200;
  private static final int BATCH_CHARACTERS = 256 << 10;
  private static final int BYTES_OF_AN_ENTRY = 256;

  /**
   * An alarm that never fired ends as cleared. If two gateways record different states for one run,
   * they stand in this order.
   */
  enum State {
    PENDING(0),
    CLEARED(1000),
    FIRING(2000),
    RESOLVED(3000);

    static final long ALL_NANOS = 4000;

    /** The table's key lacks the state, so each has a microsecond of its own. */
    final long nanos;

    State(long nanos) {
      this.nanos = nanos;
    }
  }

  record Entry(String alert, String key, long time, State state, long since, String details) {}

  /** One alert's evaluation. */
  interface Follower {
    /** Takes its open entries by their keys, and for which keys those may be out of date. */
    void read(Map<String, Entry> open, Predicate<String> isUnsettled);

    void readingFailed();
  }

  private record Waiting(Entry entry, Reservation memory) {}

  private record Name(String alert, String key) {}

  private final AlertSql sql;
  private final Loop loop;
  private final MemoryBudget memory;
  private final Map<String, Follower> followers = new LinkedHashMap<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** While it reads: the alarms with entries that the reading may lack. */
  private @Nullable Set<Name> unsettled;

  /** Those for which it reads. One that follows later gets the next reading. */
  private final Map<String, Follower> served = new LinkedHashMap<>();

  private long readAt;
  private @Nullable Long writtenAt;
  private boolean writing;
  private boolean closed;
  private @Nullable String readTrouble;
  private @Nullable String writeTrouble;

  History(AlertSql sql, MemoryBudget memory) {
    this.sql = sql;
    this.memory = memory;
    loop = sql.router().loop();
  }

  AlertSql sql() {
    return sql;
  }

  void follow(String alert, Follower follower) {
    followers.put(alert, follower);
    readAt = loop.nanoTime();
  }

  void unfollow(String alert) {
    followers.remove(alert);
    served.remove(alert);
  }

  boolean isIdle() {
    return followers.isEmpty() && waiting.isEmpty();
  }

  @Nullable String trouble() {
    return writeTrouble != null ? writeTrouble : readTrouble;
  }

  /** Gives false if there is no room for it. */
  boolean add(Entry entry) {
    if (closed) {
      return true;
    }
    Reservation room = reserve(entry);
    if (room == null) {
      return false;
    }
    waiting.add(new Waiting(entry, room));
    if (unsettled != null) {
      unsettled.add(new Name(entry.alert(), entry.key()));
    }
    if (!writing) {
      writing = true;
      loop.execute(this::write);
    }
    return true;
  }

  /** Null if there is no room. The history leaves the memory of the alarms themselves alone. */
  @Nullable Reservation reserve(Entry entry) {
    Reservation room = memory.open(sql.database().name() + " (history)");
    try {
      room.charge(BYTES_OF_AN_ENTRY + 2L * (entry.key().length() + entry.details().length()));
      return room;
    } catch (TallowException full) {
      return null;
    }
  }

  /** Writes an entry again, and fails if the database takes no writes for now. */
  CompletableFuture<?> requireWrites(Entry earlier) {
    if (writtenAt != null && loop.nanoTime() - writtenAt < PROOF_NANOS) {
      return completedFuture(earlier);
    }
    List<Argument> arguments = new ArrayList<>();
    return sql.change(INSERT + bind(earlier, arguments), arguments)
        .thenRun(() -> writtenAt = loop.nanoTime())
        .exceptionally(failure -> {
          TallowException error = TallowException.of(failure);
          if (error.code().isTemporary() || error.code() == ErrorCode.CANCELLED) {
            throw writesFail(String.valueOf(error.getMessage()));
          }
          return null;
        });
  }

  static TallowException writesFail(String why) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "rows may be missing, since writes fail: " + why);
  }

  /** Its database is gone. */
  void close() {
    closed = true;
    waiting.forEach(each -> each.memory().close());
    waiting.clear();
  }

  void readIfDue() {
    if (closed || unsettled != null || followers.isEmpty() || loop.nanoTime() - readAt < 0) {
      return;
    }
    long began = loop.nanoTime();
    Set<Name> touched = new HashSet<>();
    waiting.forEach(each -> touched.add(new Name(each.entry().alert(), each.entry().key())));
    unsettled = touched;
    served.putAll(followers);
    var open = new OpenEntries();
    ensureTable()
        .thenCompose(_ -> sql.query(READ, "Z", new Reading(sql.router()), open))
        .whenComplete((_, failure) -> {
          unsettled = null;
          readTrouble = troubleOf(failure);
          long took = loop.nanoTime() - began;
          long rest =
              failure == null
                  ? Math.clamp(
                      REST_PER_READING * took, READ_PERIOD.toNanos(), LONGEST_REST.toNanos())
                  : Math.max(took, PAUSE_AFTER_FAILURE.toNanos());
          boolean servesAll = served.size() == followers.size();
          readAt = loop.nanoTime() + (failure == null && !servesAll ? 0 : rest);
          served.forEach((alert, follower) -> {
            if (failure == null) {
              follower.read(
                  open.byAlert.getOrDefault(alert, Map.of()),
                  key -> touched.contains(new Name(alert, key)));
            } else {
              follower.readingFailed();
            }
          });
          served.clear();
        });
  }

  /** Gathers the open entries of the alerts that are served, without their details. */
  private final class OpenEntries implements AlertSql.Reader {
    final Map<String, Map<String, Entry>> byAlert = new HashMap<>();
    private long kept;

    @Override
    public void begin(List<ResultColumn> columns) {
      if (!columns.stream()
          .map(ResultColumn::type)
          .toList()
          .equals(List.of(TEXT, TEXT, TEXT, TIMESTAMP, TIMESTAMP))) {
        throw new TallowException(ErrorCode.TYPE_MISMATCH, "its columns have other types");
      }
    }

    @Override
    public long read(Page page, int row) {
      long before = kept;
      if (Values.at(TEXT, page.column(0), row) instanceof String alert
          && served.containsKey(alert)
          && Values.at(TEXT, page.column(1), row) instanceof String key
          && Values.at(TIMESTAMP, page.column(3), row) instanceof Long since
          && Values.at(TIMESTAMP, page.column(4), row) instanceof Long time
          && key.length() <= Columns.LONGEST_KEY) {
        State state =
            State.valueOf(((Vector.Texts) page.column(2)).get(row).toUpperCase(Locale.ROOT));
        byAlert
            .computeIfAbsent(alert, _ -> new LinkedHashMap<>())
            .put(key, new Entry(alert, key, time, state, since, "{}"));
        kept += 2L * Findings.SIZE_OF_AN_ENTRY + key.length();
      }
      return kept - before;
    }

    @Override
    public long kept() {
      return kept;
    }
  }

  private void write() {
    List<Argument> arguments = new ArrayList<>();
    List<String> rows = new ArrayList<>();
    int length = 0;
    for (Waiting next : waiting) {
      if (rows.size() == BATCH_ENTRIES || length > BATCH_CHARACTERS) {
        break;
      }
      rows.add(bind(next.entry(), arguments));
      length += next.entry().key().length() + next.entry().details().length();
    }
    writing = !rows.isEmpty();
    if (!writing) {
      return;
    }
    ensureTable()
        .thenCompose(_ -> sql.change(INSERT + String.join(", ", rows), arguments))
        .whenComplete((_, failure) -> {
          writeTrouble = troubleOf(failure);
          // A refused row would hold up all others. The next reading finds the open alarms that
          // lack one.
          boolean isOver = failure == null || isRefusal(TallowException.of(failure).code());
          for (int i = 0; isOver && i < rows.size() && !waiting.isEmpty(); i++) {
            waiting.remove().memory().close();
          }
          loop.schedule(failure == null ? Duration.ZERO : PAUSE_AFTER_FAILURE, this::write);
        });
  }

  private static boolean isRefusal(ErrorCode code) {
    return code.httpStatus() == ErrorCode.INVALID_VALUE.httpStatus() && code != ErrorCode.CANCELLED;
  }

  /** Adds an entry's values, and gives their row of parameters. */
  private String bind(Entry entry, List<Argument> arguments) {
    // A lone host's clock may be so far behind that its rows would have expired.
    long clusterTime = sql.router().expiryNanos();
    long time = clusterTime - entry.time() > OLDEST_ENTRY.toNanos() ? clusterTime : entry.time();
    time += entry.state().nanos - Math.floorMod(time, State.ALL_NANOS);
    int first = arguments.size() + 1;
    arguments.add(new Argument(TEXT, entry.alert()));
    arguments.add(new Argument(TEXT, entry.key()));
    arguments.add(new Argument(TIMESTAMP, Instant.EPOCH.plusNanos(time).toString()));
    arguments.add(new Argument(TEXT, entry.state().name().toLowerCase(Locale.ROOT)));
    arguments.add(new Argument(TIMESTAMP, Instant.EPOCH.plusNanos(entry.since()).toString()));
    arguments.add(new Argument(TEXT, entry.details()));
    return IntStream.rangeClosed(first, arguments.size())
        .mapToObj(number -> "$" + number)
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private CompletableFuture<?> ensureTable() {
    return sql.router().mirror().current().table(sql.database().name(), TABLE) != null
        ? completedFuture(TABLE)
        : sql.change(CREATE, List.of());
  }

  private static @Nullable String troubleOf(@Nullable Throwable failure) {
    return failure == null
        ? null
        : TABLE + " cannot be used: " + TallowException.of(failure).getMessage();
  }
}
