package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Compares what a backup has copied with the catalog as it is now. The backup catches up until they
 * agree, and so holds the tables of one moment.
 */
final class BackupContents {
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
    return new Stamp(
        table.schema().name().hashCode(),
        versions(sources.stream().filter(source -> source.id() <= table.id())));
  }

  /**
   * A hash that changes when one of these comes, goes, or changes other than by plain writes and
   * new columns. A block's rows count as a change, since a backup must have all of them or none.
   */
  static long versions(Stream<Table> tables) {
    return tables
        .mapToLong(each -> {
          TableSchema table = each.schema();
          long version =
              table.isView()
                  ? table.version()
                  : Math.max(table.since(Reliance.WRITE), table.since(Reliance.BEGUN_READ));
          return new SplittableRandom((table.id() << Integer.SIZE) + version).nextLong()
              * (1 + 2 * each.corrections());
        })
        .sum();
  }

  /** A table that has yet to be copied, or to be copied again. */
  Optional<Table> lacking() {
    return job.tables(context)
        .filter(table -> !table.schema().isView())
        .filter(table ->
            copies.containsKey(table.id())
                ? isOutdated(table)
                : table.visible() || isFromTheStart(table))
        .findFirst();
  }

  /** The tables that have a copy, and the views of those. */
  SequencedMap<Database, List<TableSchema>> schemas() {
    return job.schemas(
        job.databases(context),
        job.tables(context)
            .map(Table::schema)
            .filter(table -> table.isView() || copies.containsKey(table.id())));
  }

  BackupIndex.Copied latestCopy(long tableId) {
    return requireNonNull(copies.get(tableId)).stream()
        .max(Comparator.comparingInt(BackupIndex.Copied::catchUps))
        .orElseThrow();
  }

  /** Whether something that was away when these schemas were taken may have come back since. */
  boolean hasRegained(Map<Database, List<TableSchema>> schemas) {
    Set<String> held = new HashSet<>();
    schemas.forEach(
        (database, tables) -> tables.forEach(table -> held.add(nameOf(database, table))));
    return job.tables(context)
        .anyMatch(table ->
            copies.containsKey(table.id())
                ? isOutdated(table)
                : !held.contains(nameOf(context, table.schema())) && isFromTheStart(table));
  }

  private boolean isFromTheStart(Table table) {
    return namesAtStart.contains(nameOf(context, table.schema()))
        || job.hasRegionsFromTheStart(context, table);
  }

  private boolean isOutdated(Table table) {
    return !latestCopy(table.id()).stamp().equals(stamp(context, job, table));
  }

  private static String nameOf(Context context, TableSchema table) {
    return nameOf(context.catalog().database(table.databaseId()), table);
  }

  private static String nameOf(Database database, TableSchema table) {
    return database.name() + "." + table.name();
  }
}
