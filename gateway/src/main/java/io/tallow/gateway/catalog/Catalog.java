package io.tallow.gateway.catalog;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Token;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as of one Raft index. It is immutable, so any thread may plan against it. It may be
 * out of date: a reply that rests on it alone must be confirmed first (S5).
 */
public record Catalog(
    long index,
    Map<String, DatabaseView> databases,
    Map<Long, String> databaseNames,
    Map<String, Token> tokensByHash,
    AlertCatalog alerts) {
  public static final Catalog EMPTY =
      new Catalog(0, Map.of(), Map.of(), Map.of(), AlertCatalog.EMPTY);

  Catalog at(long laterIndex) {
    return new Catalog(laterIndex, databases, databaseNames, tokensByHash, alerts);
  }

  public DatabaseView database(String name) {
    DatabaseView database = databases.get(name);
    if (database == null) {
      throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "database not found: " + name);
    }
    return database;
  }

  public boolean isBeingRestored(long databaseId) {
    String name = databaseNames.get(databaseId);
    return name != null && database(name).database().isBeingRestored();
  }

  public @Nullable TableView table(String database, String table) {
    DatabaseView found = databases.get(database);
    return found == null ? null : found.tables().get(table);
  }
}
