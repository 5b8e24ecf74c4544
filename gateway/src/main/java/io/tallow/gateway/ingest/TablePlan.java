package io.tallow.gateway.ingest;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.ingest.PartialRows.Stand;
import io.tallow.gateway.lineprotocol.BadLine;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ColumnUse;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.draft.StagedName;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One table's part of a write: its batches, or else the columns that it still lacks. */
public final class TablePlan {
  private static final String TIME_COLUMN = "time";

  private record Piece(int region, RowBatchWriter writer) {}

  private static final int BYTES_PER_WANTED_COLUMN = 64;

  private final WritePlan plan;
  private final String name;
  private final @Nullable TableView table;

  private final @Nullable ActiveSeries activeSeries;
  private final LongList newSeries = new LongArrayList(0);

  private final boolean settled;
  private final boolean takesLines;
  private final long earliestTime;
  private final long latestTime;
  private final long openFrom;
  private final int firstTagId;
  private final @Nullable RowBatchWriter[] writers;
  private final List<Piece> pieces = new ArrayList<>(0);
  private final Map<String, ColumnDefinition> wanted = new LinkedHashMap<>();
  private final BitSet foundIds = new BitSet();
  private @Nullable TagCensus census;
  private boolean incomplete;
  private long samples;
  private boolean hasRows;
  private boolean reachesExpiredTimes;
  private boolean refusedBySchema;
  private boolean refusedUnknownName;

  TablePlan(WritePlan plan, String name, @Nullable TableView table) {
    this.plan = plan;
    this.name = name;
    this.activeSeries = plan.activeSeries();
    this.table = table;

    settled = plan.hasSettled(name);
    takesLines = table == null || table.hasTime();
    earliestTime = plan.earliestTime(table);
    latestTime = plan.latestTime();
    openFrom = table == null ? Long.MIN_VALUE : plan.openFrom(table.schema());
    firstTagId = table == null ? TableSchema.NO_TAG : table.schema().firstTagId();
    writers = new RowBatchWriter[table == null ? 0 : table.routes().size()];
  }

  /** Finds the column for a value, or gives null if there is none yet. */
  public @Nullable Column find(String column, ColumnRole role, ColumnType type) {
    if (StagedName.is(name)) {
      throw new BadLine("the name '" + name + "' is reserved");
    }
    if (!takesLines && table != null) {
      throw refuse(
          table.schema().isView()
              ? "'" + name + "' is a view, not a table"
              : "table '"
                  + name
                  + "' has no time column in a primary key; write to it with INSERT or COPY");
    }
    Column found = table == null ? null : table.column(column);
    if (found != null && found.isHidden()) {
      throw refuse("the name '" + column + "' is reserved");
    } else if (found != null) {
      use(found);
      requireFit(column, role, type, found.role(), found.type(), found.declaration());
    } else if (table == null && column.equals(TIME_COLUMN)) {
      requireFit(column, role, type, ColumnRole.TIME, ColumnType.TIMESTAMP, Declaration.NONE);
    }
    return found;
  }

  /** Notes a column that the rows rest on (S6). */
  void use(Column column) {
    foundIds.set(ColumnUse.bitOf(column.id()));
  }

  void useAll(BitSet columnBits) {
    foundIds.or(columnBits);
  }

  /** Asks for the columns that an otherwise good row lacks. */
  public void want(List<ColumnDefinition> columns) {
    String whyFixed = plan.whyFixed(name);
    if (whyFixed != null) {
      refusedUnknownName = true;
      String what = table == null ? "" : "column '" + columns.getFirst().name() + "' of ";
      throw new BadLine(what + "table '" + name + "' does not exist: " + whyFixed);
    }
    if (!plan.canWantMore()) {
      return;
    }
    Map<String, ColumnDefinition> added = new LinkedHashMap<>();
    for (ColumnDefinition column : columns) {
      ColumnDefinition earlier = wanted.get(column.name());
      earlier = earlier != null ? earlier : added.putIfAbsent(column.name(), column);
      if (earlier != null) {
        requireFit(
            column.name(),
            column.role(),
            column.type(),
            earlier.role(),
            earlier.type(),
            Declaration.NONE);
      }
    }
    // The coordinators would refuse the whole change, and with it the rows that fit.
    int held = table == null ? 1 : table.schema().columns().size();
    if (held + wanted.size() + added.size() > TableSchema.MOST_COLUMNS) {
      throw refuse(
          "table '" + name + "' would have more than " + TableSchema.MOST_COLUMNS + " columns");
    }
    added.keySet().forEach(column -> plan.encoded(BYTES_PER_WANTED_COLUMN + column.length()));
    wanted.putAll(added);
    plan.countWanted(added.size());
    incomplete = true;
  }

  /**
   * Holds a row that lacks columns to the table's declarations, so that a bad one makes none.
   * Returns false if the row must first be looked up.
   *
   * @param known gives the row with the columns that the table has
   */
  boolean mayWant(List<ColumnDefinition> missing, Supplier<RowBuilder> known, long time) {
    RowRules rules = table == null ? null : table.rules();
    if (table == null || rules == null || plan.whyFixed(name) != null) {
      return true;
    }
    Stand stand = missing.getFirst().role() == ColumnRole.TAG ? Stand.LACKS_TAG : Stand.LACKS_FIELD;
    try {
      return plan.partialRows().admit(this, table, rules, known.get(), time, stand);
    } catch (BadLine bad) {
      refusedUnknownName = true;
      throw bad;
    }
  }

  /** The type that an earlier row has asked for, if any. */
  @Nullable ColumnType wantedType(String column) {
    ColumnDefinition definition = wanted.get(column);
    return definition == null ? null : definition.type();
  }

  /** Returns what counts the values of tags, as long as there is no table and it wants more. */
  @Nullable TagCensus census() {
    census = census == null && table == null && plan.takeCensus() ? new TagCensus() : census;
    return census == null || census.isFull() ? null : census;
  }

  @Nullable String firstTag() {
    return census == null ? null : census.betterFirstTag();
  }

  String name() {
    return name;
  }

  /**
   * Whether an earlier plan has stored this table's lines, so that this one must pass them over.
   */
  boolean isSettled() {
    return settled;
  }

  boolean isInRange(long time) {
    return time >= earliestTime && time <= latestTime;
  }

  /** Says whether this plan can take a row of this time, and throws if no later one could. */
  boolean admits(long time) {
    if (!isInRange(time)) {
      throw refuseTime(time);
    }
    if (time >= openFrom) {
      return true;
    }
    TableSchema schema = requireNonNull(table).schema();
    Rollup view = plan.viewThatWouldMiss(schema, time);
    if (view != null && plan.isPresentSealed(schema)) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "materialized view '%s' has gone by a time that was ahead, and counts no new row; save its buckets, drop it and make it again"
              .formatted(view.name()));
    }
    if (view != null) {
      throw refuse(
          "the time %s has expired before, so materialized view '%s' could not count the row"
              .formatted(Instant.EPOCH.plusNanos(time), view.name()));
    }
    reachesExpiredTimes |= time < schema.expiredBefore();
    return time >= schema.expiredBefore();
  }

  BadLine refuseTime(long time) {
    Instant instant = Instant.EPOCH.plusNanos(time);
    if (time > latestTime) {
      return plan.refuseByOption(
          "the time " + instant + " is further ahead than the database's max_future");
    }
    if (plan.mayBeLive(time, earliestTime)) {
      // A collector keeps what gets a 503, and drops a bad line.
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "the time %s is past the table's TTL by the cluster's time, but not by this host's clock; see `tallow clock status`"
              .formatted(instant));
    }
    // Seconds, milliseconds and microseconds all land in 1970 when read as nanoseconds.
    boolean wrongUnit = instant.atOffset(ZoneOffset.UTC).getYear() == 1970;
    return refuse(
        "the time "
            + instant
            + " is past the table's TTL"
            + (wrongUnit ? " (is `precision` right?)" : ""));
  }

  /** Adds a collector's row, all of whose columns were found, to the batch of its region. */
  public void append(RowBuilder row, long time) {
    RowRules rules = requireNonNull(table).rules();
    if (rules == null || plan.partialRows().admit(this, table, rules, row, time, Stand.COMPLETE)) {
      appendAsDeclared(row, time);
    }
  }

  /** The same for a row that already follows its table's declarations. */
  void appendAsDeclared(RowBuilder row, long time) {
    TableView view = requireNonNull(table);
    if (row.size() > plan.mostRowBytes()) {
      throw new BadLine(
          "the row is larger than "
              + plan.mostRowBytes()
              + " bytes, which the smallest node's memory allows");
    }
    if (activeSeries != null
        && !activeSeries.admit(
            view.schema().id(), row.key(firstTagId), plan.nowNanos(), newSeries)) {
      throw plan.refuseSeries(activeSeries);
    }
    int region = view.indexOf(row);
    RowBatchWriter writer = writers[region];
    if (writer == null) {
      writer = new RowBatchWriter(firstTagId, plan.newSink());
      writers[region] = writer;
    }
    int before = writer.size();
    writer.append(row, time);
    plan.countRow(time);
    plan.encoded(writer.size() - before);
    if (writer.weight() >= RegionBatch.MOST_WEIGHT) {
      endPiece(region);
    }
  }

  private void endPiece(int region) {
    RowBatchWriter writer = writers[region];
    if (writer != null) {
      pieces.add(new Piece(region, writer));
      writers[region] = null;
    }
  }

  /** Makes the error for a row that this version of the schema rules out. */
  public BadLine refuse(String cause) {
    refusedBySchema = true;
    return new BadLine(cause);
  }

  /** The version that rows are encoded against, if the table exists. */
  public @Nullable TableSchema schema() {
    return table == null ? null : table.schema();
  }

  private void requireFit(
      String column,
      ColumnRole role,
      ColumnType type,
      ColumnRole heldRole,
      ColumnType heldType,
      Declaration declared) {
    if (heldRole == ColumnRole.TIME) {
      throw refuse("'" + column + "' is the time column of table '" + name + "'; use another name");
    }
    if (role != heldRole) {
      throw refuse(describe(column) + " is a " + spell(heldRole) + ", not a " + spell(role));
    }
    if (!Conversions.accepts(heldType, type)) {
      String written =
          declared.type() == null ? "" : spell(declared.type()) + ", which is written as ";
      throw refuse(
          describe(column) + " holds " + written + spell(heldType) + ", not " + spell(type));
    }
  }

  private String describe(String column) {
    return "column '" + column + "' of table '" + name + "'";
  }

  static String spell(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Forgets the rows of a request that is refused. */
  void discardRows() {
    reachesExpiredTimes = false;
    withholdRows();
  }

  /** Makes no batches of the rows, but still asks for all that storing them needs. */
  void withholdRows() {
    Arrays.fill(writers, null);
    pieces.clear();
    if (activeSeries != null && table != null) {
      activeSeries.withdraw(table.schema().id(), newSeries, plan.nowNanos());
    }
  }

  /** Closes the batches. Those of one region are in the order of their rows. */
  void drainTo(List<RegionBatch> batches, ColumnUse ofLimits) {
    ColumnUse use = ColumnUse.ofIds(foundIds).plusNames(ofLimits);
    for (int region = 0; region < writers.length; region++) {
      endPiece(region);
    }
    for (Piece piece : pieces) {
      TableSchema schema = requireNonNull(table).schema();
      long regionId = table.routes().get(piece.region()).regionId();
      RowBatchWriter writer = piece.writer();
      batches.add(
          new RegionBatch(
              regionId, schema.id(), schema.version(), writer.toBytes(), writer.weight(), use));
      samples += writer.sampleCount();
      hasRows = true;
    }
    pieces.clear();
  }

  long samples() {
    return samples;
  }

  boolean hasRows() {
    return hasRows;
  }

  /** Whether some row is within the TTL, but of a time that expired under a shorter one. */
  boolean reachesExpiredTimes() {
    return reachesExpiredTimes;
  }

  boolean isIncomplete() {
    return incomplete;
  }

  List<ColumnDefinition> wanted() {
    return List.copyOf(wanted.values());
  }

  /** A region takes a write from before added columns, so it cannot vouch for a missing name. */
  boolean needsConfirmation() {
    return refusedUnknownName || (refusedBySchema && !hasRows);
  }
}
