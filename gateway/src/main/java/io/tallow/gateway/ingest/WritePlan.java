package io.tallow.gateway.ingest;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.lineprotocol.BadLine;
import io.tallow.gateway.lineprotocol.LineParser;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.LimitUse;
import io.tallow.model.Rollup;
import io.tallow.model.SchemaChange.EnsureTable;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ViewExpiry;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One attempt to encode a request against one state of the catalog (S5). */
public final class WritePlan {
  private static final Duration MOST_BEHIND = Duration.ofMinutes(1);
  private static final Duration MOST_AHEAD_OF_CLOCK = Duration.ofDays(1);

  /** Further new columns wait for the next attempt, which bounds the memory of this one. */
  private static final int MAX_WANTED_COLUMNS = 20_000;

  /** The tags of further new tables are not counted, for the same reason. */
  private static final int MAX_CENSUSES = 32;

  /** A batch is in a buffer of up to twice its size, and is then copied out. */
  private static final int PEAK_PER_BYTE = 3;

  private static final int BYTES_PER_BATCH = 512;
  private static final int CHARGED_AHEAD_BYTES = 16 << 10;

  /** What the least storage node can read back. Only a query can make a row so large. */
  private static final long ROW_BYTES_ON_ANY_NODE = 4_500_000;

  private final DatabaseView database;
  private final long nowNanos;
  private final Map<String, String> unalterable;
  private final Map<String, TablePlan> tables = new LinkedHashMap<>();
  private final Refusals refusals = new Refusals();
  private final List<RegionBatch> batches = new ArrayList<>();
  private final List<EnsureTable> missing = new ArrayList<>(0);
  private final List<TableSchema> backfilled = new ArrayList<>(0);
  private @Nullable UsualLines usualLines;
  private @Nullable ActiveSeries activeSeries;
  private @Nullable PartialRows partialRows;
  private String token = "";
  private final List<ByteSink> sinks = new ArrayList<>();

  /** The samples that earlier plans have stored, by table. */
  private final Map<String, Long> settled = new HashMap<>();

  private long encoderBytes;
  private long expiryNanos;
  private boolean isOnOneHost;
  private boolean makesFloatCells;
  private @Nullable ClosedTimes closedTimes;
  private long statementAgeNanos;
  private long mostRowBytes = ROW_BYTES_ON_ANY_NODE;
  private @Nullable Reservation memory;
  private long encodedBytes;
  private long chargedBytes;
  private long samples;
  private int wantedColumns;
  private long censuses;
  private boolean refusedByOption;
  private boolean tableNeedsConfirmation;
  private long latestRow = Long.MIN_VALUE;
  private long rows;

  /** {@code unalterable} says, by table, why the coordinator would not make or extend it. */
  public WritePlan(DatabaseView database, long nowNanos, Map<String, String> unalterable) {
    this.database = database;
    this.nowNanos = nowNanos;
    this.expiryNanos = nowNanos;
    this.unalterable = unalterable;
  }

  /** The wall clock when the request arrived. It is the same in every attempt. */
  public long nowNanos() {
    return nowNanos;
  }

  public TablePlan table(String name) {
    if (tables.size() >= LineParser.MAX_TABLES && !tables.containsKey(name)) {
      throw new BadLine("the request writes to more than " + LineParser.MAX_TABLES + " tables");
    }
    return tables.computeIfAbsent(
        name, _ -> new TablePlan(this, name, database.tables().get(name)));
  }

  @Nullable TableSchema schemaOf(String table) {
    TableView view = database.tables().get(table);
    return view == null ? null : view.schema();
  }

  /** Raises the limit on a row to what this cluster's nodes have room for. */
  void allowRowsOf(long bytes) {
    mostRowBytes = Math.max(mostRowBytes, bytes);
  }

  /** Lets the rows use a format that the cluster's version allows. */
  void allowFloatCells(boolean areAllowed) {
    makesFloatCells = areAllowed;
  }

  RowBuilder newRow() {
    return new RowBuilder(makesFloatCells);
  }

  long mostRowBytes() {
    return mostRowBytes;
  }

  void chargeTo(Reservation reservation) {
    memory = reservation;
  }

  /** Keeps the charge ahead of the batches, or throws. */
  void encoded(int bytes) {
    encodedBytes += bytes;
    chargePeak();
  }

  /** Charges for what the encoder is about to allocate for itself. */
  void holdWhileEncoding(long bytes) {
    encoderBytes += bytes;
    chargePeak();
  }

  private void chargePeak() {
    long peak = PEAK_PER_BYTE * encodedBytes + encoderBytes;
    if (peak > chargedBytes && memory != null) {
      long total = peak + PEAK_PER_BYTE * CHARGED_AHEAD_BYTES;
      memory.charge(total - chargedBytes);
      chargedBytes = total;
    }
  }

  /** Gives back all of the charge but so much. */
  void keepCharged(long bytes) {
    if (memory != null && chargedBytes > bytes) {
      memory.release(chargedBytes - bytes);
      chargedBytes = bytes;
    }
  }

  ByteSink newSink() {
    encoded(BYTES_PER_BATCH);
    sinks.add(SpareSinks.ofThisThread().take());
    return sinks.getLast();
  }

  boolean takeCensus() {
    return censuses++ < MAX_CENSUSES;
  }

  boolean canWantMore() {
    return wantedColumns < MAX_WANTED_COLUMNS;
  }

  void countWanted(int columns) {
    wantedColumns += columns;
  }

  @Nullable ActiveSeries activeSeries() {
    return activeSeries;
  }

  /** Why this table cannot be made or extended, or null if it can. */
  @Nullable String whyFixed(String table) {
    return database.database().options().autoCreate()
        ? unalterable.get(table)
        : "auto_create is off";
  }

  BadLine refuseSeries(ActiveSeries full) {
    return refuseByOption(
        "the series is new, and the database is at "
            + (full.lacksMemory()
                ? "the most series that this gateway's memory can count, short of "
                : "")
            + "its max_series of "
            + full.quota());
  }

  /**
   * A statement goes by the time at which it began, so that a long copy does not fail at a row
   * which has expired since it was read. A materialized view could not count such a row.
   */
  void expireBy(long nanos, boolean isOnOneHost, long sinceStatementBegan) {
    statementAgeNanos = sinceStatementBegan;
    expiryNanos = nanos;
    this.isOnOneHost = isOnOneHost;
  }

  /**
   * Whether a row that has expired by the cluster's time is live by a lone host's clock, and not
   * far ahead of it. Its sender then agrees with that clock, so the cluster's time may be wrong.
   */
  boolean mayBeLive(long time, long earliestTime) {
    return isOnOneHost
        && expiryNanos - nowNanos > MOST_BEHIND.toNanos()
        && time >= earliestTime - (expiryNanos - nowNanos)
        && time < nowNanos + MOST_AHEAD_OF_CLOCK.toNanos();
  }

  /** Whether a lone host's time has been turned back past all that a view has sealed. */
  boolean isPresentSealed(TableSchema table) {
    return isOnOneHost
        && expiryNanos != Probe.UNKNOWN_TIME
        && viewThatWouldMiss(table, expiryNanos) != null;
  }

  void keepOutOf(ClosedTimes times) {
    closedTimes = times;
  }

  /** A time from which on a table takes every row that its TTL allows. */
  long openFrom(TableSchema table) {
    long from = table.expiredBefore();
    for (Rollup view : table.allRollups()) {
      from =
          Math.max(from, Math.max(closedBefore(table), new ViewExpiry(table, view).countsFrom()));
    }
    return from;
  }

  /** Returns a materialized view that could not count a row of this time, if there is one. */
  @Nullable Rollup viewThatWouldMiss(TableSchema table, long time) {
    for (Rollup view : table.allRollups()) {
      if (time < closedBefore(table) || new ViewExpiry(table, view).wouldMiss(time, expiryNanos)) {
        return view;
      }
    }
    return null;
  }

  private long closedBefore(TableSchema table) {
    return Math.max(
        table.expiredBefore(), closedTimes == null ? Long.MIN_VALUE : closedTimes.before(table));
  }

  /** The earliest time that a table's TTL allows, or that a new table's would. */
  long earliestTime(@Nullable TableView table) {
    long ttlNanos = table == null ? database().options().ttlNanos() : table.schema().ttlNanos();
    boolean hasViews = table != null && !table.schema().allRollups().isEmpty();
    long now = hasViews ? expiryNanos : expiryNanos - statementAgeNanos;
    return ttlNanos == 0 ? Long.MIN_VALUE : now - ttlNanos;
  }

  long latestTime() {
    return database().options().latestTime(nowNanos);
  }

  void countRow(long time) {
    latestRow = Math.max(latestRow, time);
    rows++;
  }

  /** Makes the error for a row that the database's options rule out. */
  BadLine refuseByOption(String cause) {
    refusedByOption = true;
    return new BadLine(cause);
  }

  /**
   * Leaves out the tables that an earlier plan has stored. What it refused of them stays refused.
   */
  void follow(ChangedTables changed) {
    WritePlan earlier = changed.plan();
    settled.putAll(earlier.settled);
    earlier.tables.forEach((name, table) -> {
      if (table.hasRows() && !changed.withdrawn().contains(requireNonNull(table.schema()).id())) {
        settled.put(name, table.samples());
      }
    });
    samples = settled.values().stream().mapToLong(Long::longValue).sum();
    refusals.inherit(earlier.refusals, settled.keySet());
  }

  boolean hasSettled(String table) {
    return settled.containsKey(table);
  }

  Map<Long, TableSchema> schemasById() {
    return tables.values().stream()
        .filter(TablePlan::hasRows)
        .map(table -> requireNonNull(table.schema()))
        .collect(Collectors.toMap(TableSchema::id, schema -> schema));
  }

  /** The tables that must be rid of their expired rows before all good rows can be encoded. */
  List<TableSchema> backfilled() {
    return backfilled;
  }

  void predictWith(UsualLines lines) {
    usualLines = lines;
  }

  @Nullable UsualLines usualLines() {
    return usualLines;
  }

  void limitTo(@Nullable ActiveSeries series) {
    activeSeries = series;
  }

  /** Takes over what an earlier plan of the same request has looked up. */
  void keepPartialRowsOf(@Nullable WritePlan earlier) {
    partialRows = earlier == null ? null : earlier.partialRows;
    if (partialRows != null) {
      partialRows.beginAttempt();
    }
  }

  /** Names the token under which new tables and columns are recorded. */
  public void sentBy(String tokenName) {
    token = tokenName;
  }

  String token() {
    return token;
  }

  PartialRows partialRows() {
    partialRows = partialRows == null ? new PartialRows(memory, nowNanos) : partialRows;
    return partialRows;
  }

  boolean hasRowsToLookUp() {
    return partialRows != null && partialRows.hasUnknown();
  }

  public Refusals refusals() {
    return refusals;
  }

  /** Encodes the rows and closes their batches. */
  public WritePlan fill(RowSource source) {
    source.encode(this);
    long ahead = Math.max(latestRow, nowNanos) - nowNanos;
    ColumnUse ofLimits =
        new LimitUse(refusedByOption, ahead, rows)
            .asNames()
            .clearing(source.clearedIds())
            .nulling(source.nulledIds());
    for (TablePlan table : tables.values()) {
      table.drainTo(batches, source.isInMicroseconds() ? ofLimits.withMicroseconds() : ofLimits);
      samples += table.samples();
      tableNeedsConfirmation |= table.needsConfirmation();
      if (table.isIncomplete()) {
        missing.add(
            new EnsureTable(database().name(), table.name(), table.wanted(), table.firstTag()));
      }
      if (table.reachesExpiredTimes()) {
        backfilled.add(requireNonNull(table.schema()));
      }
    }
    sinks.forEach(SpareSinks.ofThisThread()::giveBack);
    sinks.clear();
    keepCharged(encodedBytes);
    return this;
  }

  public List<RegionBatch> batches() {
    return batches;
  }

  Database database() {
    return database.database();
  }

  long samples() {
    return samples;
  }

  /** What must exist before all good rows can be encoded. */
  public List<EnsureTable> missing() {
    return missing;
  }

  /**
   * Whether some refusal rests on what no region will confirm (S5). Any region that takes a batch
   * confirms the database's options.
   */
  boolean needsConfirmation() {
    return (refusedByOption && batches.isEmpty()) || tableNeedsConfirmation;
  }
}
