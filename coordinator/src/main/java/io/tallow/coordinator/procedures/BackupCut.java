package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.procedures.BackupIndex.Part;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The tables, views and tokens of one moment, for a backup that the catalog does not wait for. Each
 * table is copied after that moment, and before it next changes other than by new rows and fields.
 * So the cut has every row that any table had then, wherever the rows move later.
 */
final class BackupCut {
  private final Context context;
  private final Backup.Job job;
  private final int number;
  private final long id;
  private final long versions;
  private final List<Database> databases;
  private final List<Token> tokens;
  private final Map<Long, Table> tables = new LinkedHashMap<>();
  private final Map<Long, List<Part>> parts = new HashMap<>();
  private final Map<Long, Integer> columnIdsOfCopies = new HashMap<>();
  private final Set<Long> lacking = new LinkedHashSet<>();
  private final Set<Long> dropped = new HashSet<>();
  private boolean regained;
  private boolean givenUp;

  /** The number counts the job's cuts, from 1. */
  BackupCut(Context context, Backup.Job job, int number) {
    this.context = context;
    this.job = job;
    this.number = number;
    id = context.random().nextLong();
    databases = job.databases(context);
    tokens = List.copyOf(context.catalog().tokens());
    versions = BackupContents.versions(visibleTables());
    databases.forEach(database ->
        context.catalog().droppedOf(database.id()).forEach(kept -> dropped.add(kept.id())));
    visibleTables()
        .forEach(table -> {
          tables.put(table.id(), table);
          if (!table.schema().isView()) {
            parts.put(table.id(), new ArrayList<>());
            lacking.add(table.id());
          }
        });
  }

  int number() {
    return number;
  }

  void giveUp() {
    givenUp = true;
  }

  /** Whether it can still be completed. */
  boolean isSound() {
    return !givenUp && lacking.stream().allMatch(this::hasOnlyGrown);
  }

  /**
   * Whether another cut would be better. The first may have fallen into a migration that has ended
   * since, and any may lack a table that was dropped by mistake and is back.
   */
  boolean isOvertaken() {
    return number == 1 ? versions != BackupContents.versions(visibleTables()) : regained;
  }

  /**
   * What is dropped after the cut is in it already. What was dropped before the backup began has no
   * row that the backup owes.
   */
  void noteUndrop(long keptId) {
    regained |= keptId >= job.idBound() && dropped.contains(keptId);
  }

  boolean lacks(long tableId) {
    return lacking.contains(tableId);
  }

  Stream<Region> lackingRegions() {
    return lacking.stream().flatMap(this::lackingRegionsOf);
  }

  Stream<Region> lackingRegionsOf(long tableId) {
    return givenUp || !lacks(tableId) || !hasOnlyGrown(tableId)
        ? Stream.empty()
        : job.lackingRegions(context, tableId, partsOf(tableId));
  }

  RegionRequest.Export export(Region region) {
    return job.export(context, region, id);
  }

  /** The backup and a change that waits may both have asked for it. */
  void add(Region region, Part part) {
    long tableId = region.tableId();
    if (!lacks(tableId) || !hasOnlyGrown(tableId) || part.overlaps(partsOf(tableId))) {
      return;
    }
    partsOf(tableId).add(part);
    if (job.lackingRegions(context, tableId, partsOf(tableId)).findAny().isEmpty()) {
      columnIdsOfCopies.put(tableId, context.catalog().table(tableId).schema().nextColumnId());
      lacking.remove(tableId);
    }
  }

  /** The tables whose corrections may have passed over rows that the backup holds. */
  List<Table> passedOver() {
    return tables.values().stream()
        .filter(table -> table.passedOverAt() > job.expiryTime())
        .toList();
  }

  List<Part> partsOf(long tableId) {
    return requireNonNull(parts.get(tableId));
  }

  SequencedMap<Database, List<TableSchema>> schemas() {
    return job.schemas(
        databases, tables.values().stream().map(table -> reservingLaterIds(table.schema())));
  }

  /** A copy may hold cells of fields that came after the cut, which no new column may show. */
  private TableSchema reservingLaterIds(TableSchema table) {
    return table.redefined(
        table.name(),
        table.columns(),
        columnIdsOfCopies.getOrDefault(table.id(), table.nextColumnId()));
  }

  List<Token> tokens() {
    return tokens;
  }

  String progress() {
    return "last pass, %d of %d tables copied"
        .formatted(parts.size() - lacking.size(), parts.size());
  }

  private boolean hasOnlyGrown(long tableId) {
    Table now = context.catalog().findTable(tableId);
    TableSchema then = requireNonNull(tables.get(tableId)).schema();
    return now != null
        && now.schema().holds(then, Reliance.WRITE, null)
        // Without a later tag, the rows that differ only in it would share one key.
        && (now.schema().version() == then.version() || now.schema().key().equals(then.key()))
        // With an older count, a restored serial column would give out values that its rows have.
        && now.schema().declaration().lastSerial() == then.declaration().lastSerial();
  }

  private Stream<Table> visibleTables() {
    return job.tables(context).filter(Table::visible);
  }
}
