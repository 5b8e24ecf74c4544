package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.lineprotocol.BadLine;
import io.tallow.gateway.lineprotocol.LineParser;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange.EnsureTable;
import io.tallow.model.bytes.ByteSink;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One attempt to encode a request against one state of the catalog (S5). */
public final class WritePlan {
  /** Further new columns wait for the next attempt, which bounds the memory of this one. */
  private static final int MAX_WANTED_COLUMNS = 20_000;

  private final DatabaseView database;
  private final long nowNanos;
  private final Map<String, String> unalterable;
  private final Map<String, TablePlan> tables = new LinkedHashMap<>();
  private final Refusals refusals = new Refusals();
  private final List<RegionBatch> batches = new ArrayList<>();
  private @Nullable ActiveSeries activeSeries;
  private final List<ByteSink> sinks = new ArrayList<>();
  private long expiryNanos;
  private long samples;
  private int wantedColumns;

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

  ByteSink newSink() {
    sinks.add(SpareSinks.ofThisThread().take());
    return sinks.getLast();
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

  void expireBy(long nanos) {
    expiryNanos = nanos;
  }

  /** The earliest time that a table takes, or that a new one would. */
  long oldestLiveTime(@Nullable TableView table) {
    if (table != null) {
      return table.schema().oldestLiveTime(expiryNanos);
    }
    long ttlNanos = database().options().ttlNanos();
    return ttlNanos == 0 ? Long.MIN_VALUE : expiryNanos - ttlNanos;
  }

  void limitTo(@Nullable ActiveSeries series) {
    activeSeries = series;
  }

  /** Whether rows were left out because their series would pass the quota. */
  boolean isOverSeriesQuota() {
    return tables.values().stream().anyMatch(TablePlan::isOverSeriesQuota);
  }

  public Refusals refusals() {
    return refusals;
  }

  /** Encodes the rows and closes their batches. */
  public WritePlan fill(RowSource source) {
    source.encode(this);
    tables.values().forEach(table -> samples += table.drainTo(batches));
    sinks.forEach(SpareSinks.ofThisThread()::giveBack);
    sinks.clear();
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
    List<EnsureTable> missing = new ArrayList<>();
    tables.forEach((name, table) -> {
      if (table.isIncomplete()) {
        missing.add(new EnsureTable(database().name(), name, table.wanted()));
      }
    });
    return missing;
  }

  /** Whether some refusal rests on a schema version that no region will confirm (S5). */
  boolean needsConfirmation() {
    return tables.values().stream().anyMatch(TablePlan::needsConfirmation);
  }
}
