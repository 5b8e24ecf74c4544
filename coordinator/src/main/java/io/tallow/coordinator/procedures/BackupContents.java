package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares what a backup has copied with the catalog as it is now. The backup catches up until they
 * agree, and so holds the tables of one moment. So that it ends though changes never do, there are
 * limits on what it follows, but none for a table whose name or rows were there at its start.
 */
final class BackupContents {
  /** After so many catch-ups, a table that is new in every respect waits for the next backup. */
  private static final int CATCH_UPS_FOR_NEW_TABLES = 64;

  /** A table that is newer than the pass and keeps changing is held as its last copy found it. */
  private static final int COPIES_OF_A_TABLE = 16;

  /** Hashes of a table's name and of its changes. */
  record Stamp(int name, long changes) {}

  private final Context context;
  private final Backup.Job job;
  private final Set<String> namesAtStart;
  private final Map<Long, List<BackupIndex.Copied>> copies;

  BackupContents(Context context, Backup.Job job, BackupIndex.Progress progress) {
    this.context = context;
    this.job = job;
    namesAtStart = progress.namesAtStart();
    copies = progress.copies().stream().collect(groupingBy(BackupIndex.Copied::tableId));
  }

  /** Those of all tables and views that the job covers, with their databases'. */
  static Set<String> names(Context context, Backup.Job job) {
    return job.tables(context).map(table -> nameOf(context, table.schema())).collect(toSet());
  }

  /**
   * Changes whenever a copy may have missed rows that the table is meant to have: when it is
   * renamed, or loses its rows or a column. A new table may be filled from any older one, so for it
   * their changes count too.
   */
  static Stamp stamp(Context context, Backup.Job job, Table table) {
    List<Table> sources =
        table.id() < job.idBound()
            ? List.of(table)
            : context.catalog().tablesOf(table.schema().databaseId());
    long changes = 0;
    for (Table source : sources) {
      if (source.id() <= table.id()) {
        TableSchema schema = source.schema();
        long version = schema.isView() ? schema.version() : schema.additiveSince();
        changes += BackupPass.hash(source, version);
      }
    }
    return new Stamp(table.schema().name().hashCode(), changes);
  }

  /** A table that has yet to be copied, or to be copied again. */
  Optional<Table> lacking() {
    return job.databases(context).stream().flatMap(this::lackingIn).findFirst();
  }

  /** The tables that have a copy, and the views of those. */
  SequencedMap<Database, List<TableSchema>> schemas() {
    SequencedMap<Database, List<TableSchema>> schemas = new LinkedHashMap<>();
    for (Database database : job.databases(context)) {
      schemas.put(
          database,
          Views.selfContained(
              context.catalog().tablesOf(database.id()).stream()
                  .map(Table::schema)
                  .filter(table -> table.isView() || copies.containsKey(table.id()))
                  .map(table ->
                      table.withExpiry(table.ttlNanos(), table.oldestLiveTime(job.expiryTime())))
                  .toList()));
    }
    return schemas;
  }

  BackupIndex.Copied latestCopy(long tableId) {
    return requireNonNull(copies.get(tableId)).stream()
        .max(Comparator.comparingInt(BackupIndex.Copied::catchUps))
        .orElseThrow();
  }

  /** Whether something that was away when these names were taken has come back since. */
  boolean hasRegained(Set<String> held) {
    return job.tables(context)
        .anyMatch(table -> {
          String name = nameOf(context, table.schema());
          return copies.containsKey(table.id())
              ? hasOlderRowsThanItsCopy(table)
              : !held.contains(name)
                  && (namesAtStart.contains(name) || hasRegionsFromTheStart(table));
        });
  }

  private Stream<Table> lackingIn(Database database) {
    List<Table> tables = context.catalog().tablesOf(database.id());
    List<TableSchema> fromTheStart =
        tables.stream()
            .filter(table ->
                table.id() < job.idBound()
                    || namesAtStart.contains(nameOf(context, table.schema()))
                    || hasRegionsFromTheStart(table))
            .map(Table::schema)
            .toList();
    // A view may have been made to read a new table. One that is being restored reads nothing yet.
    Set<Long> needed =
        Stream.concat(
                fromTheStart.stream(),
                new Views(context.catalog(), database.id())
                        .below(
                            fromTheStart.stream()
                                .filter(table -> context.catalog().table(table.id()).visible())
                                .toList())
                        .stream())
            .map(TableSchema::id)
            .collect(toSet());
    boolean takesNew = job.catchUps() < CATCH_UPS_FOR_NEW_TABLES;
    return tables.stream()
        .filter(table -> !table.schema().isView())
        .filter(table ->
            copies.containsKey(table.id())
                ? isOutdated(table)
                : needed.contains(table.id()) || (takesNew && table.visible()));
  }

  private boolean isOutdated(Table table) {
    if (latestCopy(table.id()).stamp().equals(stamp(context, job, table))) {
      return false;
    }
    List<BackupIndex.Copied> made = requireNonNull(copies.get(table.id()));
    int name = table.schema().name().hashCode();
    boolean tookAnothersPlace =
        namesAtStart.contains(nameOf(context, table.schema()))
            && made.stream().noneMatch(copy -> copy.stamp().name() == name);
    return made.size() < COPIES_OF_A_TABLE || tookAnothersPlace || hasOlderRowsThanItsCopy(table);
  }

  /** UNDROP brings back regions under their own ids, and ids rise. */
  private boolean hasOlderRowsThanItsCopy(Table table) {
    return hasRegionBefore(table, latestCopy(table.id()).oldestRegion());
  }

  private boolean hasRegionsFromTheStart(Table table) {
    return hasRegionBefore(table, job.idBound());
  }

  private boolean hasRegionBefore(Table table, long id) {
    return context.regions().ofTable(table.id()).stream()
        .anyMatch(region -> !region.hidden() && region.id() < id);
  }

  static String nameOf(Context context, TableSchema table) {
    return context.catalog().database(table.databaseId()).name() + "." + table.name();
  }
}
