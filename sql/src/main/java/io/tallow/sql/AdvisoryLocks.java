package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Database;
import io.tallow.model.SessionLock;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.HeldLocks;
import io.tallow.sql.api.Session;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's advisory lock functions. A lock belongs to the session's database. */
final class AdvisoryLocks {
  private static final String UNLOCK_ALL = "pg_advisory_unlock_all";
  private static final Pattern WITH_KEY =
      Pattern.compile("pg_((try_)?advisory_(xact_)?lock|advisory_unlock)(_shared)?");

  private AdvisoryLocks() {}

  /** The key of a call as a text, or null if it is no call of these functions. */
  static @Nullable Syntax keyOf(Syntax.Call call) {
    int count = call.arguments().size();
    if (call.name().equals(UNLOCK_ALL) && count == 0) {
      return new Syntax.Untyped("");
    }
    if (!call.name().startsWith("pg_") || !WITH_KEY.matcher(call.name()).matches()) {
      return null;
    }
    return switch (count) {
      case 1 -> SideEffects.digitsOf(call.argument(0), "int8");
      case 2 ->
          Syntax.Operator.of(
              "||",
              Syntax.Operator.of(
                  "||", SideEffects.digitsOf(call.argument(0), "int4"), new Syntax.Untyped(",")),
              SideEffects.digitsOf(call.argument(1), "int4"));
      default -> null;
    };
  }

  /** A function that returns void in PostgreSQL gives an empty text. */
  static ValueType typeOf(String function) {
    boolean mayFail =
        function.contains("_try_")
            || (function.contains("_unlock") && !function.equals(UNLOCK_ALL));
    return mayFail ? ValueType.BOOLEAN : ValueType.TEXT;
  }

  static CompletableFuture<Boolean> call(Session session, String function, String key) {
    HeldLocks locks = session.transaction().locks();
    if (function.equals(UNLOCK_ALL)) {
      return locks.unlockAllOfSession().thenApply(_ -> true);
    }
    if (!session.isLasting()) {
      throw Errors.unsupported("an advisory lock without a PostgreSQL connection");
    }
    return databaseOf(session)
        .thenCompose(database -> {
          var lock =
              new SessionLock(database.id(), "advisory " + key, !function.endsWith("_shared"));
          HeldLocks.Scope scope =
              function.contains("_xact_") ? HeldLocks.Scope.TRANSACTION : HeldLocks.Scope.SESSION;
          return function.contains("_unlock")
              ? locks.unlock(lock)
              : locks.take(session, List.of(lock), scope, !function.contains("_try_"));
        });
  }

  /** A collector's token may not read, and so cannot hold up a migration either. */
  private static CompletableFuture<Database> databaseOf(Session session) {
    var catalog = new Catalog(session);
    String name = catalog.databaseName(null);
    Backend backend = session.backend();
    backend.authorize(name, Backend.Access.READ);
    CompletableFuture<?> known =
        backend.database(name) == null ? backend.refreshCatalog() : completedFuture(name);
    return known.thenApply(_ -> catalog.database(name));
  }
}
