package io.tallow.coordinator.procedures;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.procedure.Lock;
import java.util.ArrayList;
import java.util.List;

/** The names of locks. Schema changes lock databases and tables; moves and splits lock regions. */
public final class Locks {
  private Locks() {}

  static List<Lock> database(String database) {
    return List.of(Lock.exclusive("database/" + database));
  }

  static List<Lock> tables(String database, List<String> tables) {
    List<Lock> locks = new ArrayList<>();
    locks.add(Lock.shared("database/" + database));
    tables.stream()
        .distinct()
        .forEach(t -> locks.add(Lock.exclusive("table/" + database + "." + t)));
    return List.copyOf(locks);
  }

  static List<Lock> alert(String database, String alert) {
    return List.of(
        Lock.shared("database/" + database), Lock.exclusive("alert/" + database + "." + alert));
  }

  /**
   * For work on only the "rows" or only the "columns" of a table. The two can run side by side, so
   * a collector's new column need not wait for a long UPDATE.
   */
  static List<Lock> partOfTable(String database, String table, String part) {
    String name = database + "." + table;
    return List.of(
        Lock.shared("database/" + database),
        Lock.shared("table/" + name),
        Lock.exclusive(part + "/" + name));
  }

  /** Whether their holder is the only one who can mark the table or give it a version (S6). */
  public static boolean allowChanging(List<Lock> held, String database, String table) {
    return held.containsAll(database(database))
        || held.containsAll(tables(database, List.of(table)))
        || held.containsAll(partOfTable(database, table, "columns"));
  }

  /**
   * A backup may delete earlier ones from its folder, so it is alone there. Restores share it. One
   * that comes under another name, as through a link, is stopped by {@link BackupIndex#complete}.
   */
  static Lock folder(String folder, boolean exclusive) {
    String name = "folder/" + BackupFolder.plainName(folder);
    return exclusive ? Lock.exclusive(name) : Lock.shared(name);
  }

  public static List<Lock> region(long id) {
    return List.of(Lock.exclusive("region/" + id));
  }

  public static List<Lock> node(String name) {
    return List.of(Lock.exclusive("node/" + name));
  }
}
