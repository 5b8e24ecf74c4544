package io.tallow.sql;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Settings;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.syntax.SessionCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements that touch nothing but their session. Its connection keeps the prepared
 * statements and cursors.
 */
final class SessionCommands {
  private SessionCommands() {}

  static Result run(Session session, SessionCommand command) {
    if (!session.isLasting() && !(command instanceof SessionCommand.ShowSetting)) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "a request is a whole session, so settings, cursors and transaction blocks would have no effect;"
              + " use a PostgreSQL connection");
    }
    Settings settings = session.settings();
    Transaction transaction = session.transaction();
    return switch (command) {
      case SessionCommand.Empty _ -> Result.done("");
      case SessionCommand.ShowSetting(String name) ->
          Result.of(SystemTable.ofText(name, List.of(settings.get(name))));
      case SessionCommand.Assign assign -> {
        assign(session, assign.setting(), assign.value(), assign.local());
        yield Result.done("SET");
      }
      case SessionCommand.SetModes set -> {
        String prefix = set.asDefaults() ? "default_" : "";
        set.modes().forEach((name, value) -> assign(session, prefix + name, value, false));
        yield Result.done("SET");
      }
      case SessionCommand.Reset(String name) -> {
        assign(session, name, null, false);
        yield Result.done("RESET");
      }
      case SessionCommand.ResetAll(boolean discard) -> {
        if (discard && transaction.state() != Transaction.State.IDLE) {
          throw new TallowException(
              ErrorCode.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        settings.resetAll();
        if (discard) {
          var _ = transaction.locks().unlockAllOfSession();
        }
        yield Result.done(discard ? "DISCARD ALL" : "RESET");
      }
      case SessionCommand.Deallocate deallocate ->
          Result.done(deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      case SessionCommand.Declare declare -> {
        if (!declare.withHold()) {
          transaction.requireAnyBlock("DECLARE CURSOR");
        }
        yield Result.done("DECLARE CURSOR");
      }
      case SessionCommand.Fetch fetch -> Result.done(fetch.move() ? "MOVE" : "FETCH");
      case SessionCommand.Close close ->
          Result.done(close.cursor() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
      case SessionCommand.NothingToClear(String name) -> Result.done(name);
      case SessionCommand.Begin begin -> {
        transaction.begin(begin.modes());
        yield Result.done(begin.spelling());
      }
      case SessionCommand.Commit(boolean chain) ->
          Result.done(transaction.commit(chain) ? "COMMIT" : "ROLLBACK");
      case SessionCommand.Rollback(boolean chain) -> {
        transaction.rollback(chain);
        yield Result.done("ROLLBACK");
      }
      case SessionCommand.Savepoint(String name) -> {
        transaction.savepoint(name);
        yield Result.done("SAVEPOINT");
      }
      case SessionCommand.Release(String name) -> {
        transaction.release(name);
        yield Result.done("RELEASE");
      }
      case SessionCommand.RollbackTo(String name) -> {
        transaction.rollbackTo(name);
        yield Result.done("ROLLBACK");
      }
    };
  }

  private static void assign(Session session, String name, @Nullable String given, boolean local) {
    String value = given != null ? given : session.settings().initial(name);
    if (local || Settings.isMode(name)) {
      session.transaction().setLocally(name, value);
    } else {
      session.settings().set(name, value);
    }
  }
}
