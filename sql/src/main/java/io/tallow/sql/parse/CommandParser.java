package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.Locale;
import java.util.Set;

/** SHOW, SET and the other short commands that drivers and shells send. */
final class CommandParser {
  private static final Set<String> UNSUPPORTED =
      Keywords.words(
          "update delete merge copy grant revoke vacuum analyze prepare execute declare fetch move"
              + " close listen notify unlisten savepoint release lock call do comment reindex"
              + " cluster checkpoint refresh table values use");

  private final Tokens tokens;

  CommandParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Statement parse() {
    Token first = tokens.take();
    if (first.kind() != Token.Kind.WORD) {
      throw first.unexpected();
    }
    return switch (first.text()) {
      case "show" -> show();
      case "describe", "desc" -> {
        tokens.accept("table");
        yield new Statement.ShowColumns(tokens.tableName());
      }
      case "set" -> set();
      case "reset" ->
          tokens.accept("all")
              ? new SessionCommand.ResetAll(false)
              : new SessionCommand.Assign(setting(), null);
      case "discard" -> {
        tokens.expect("all");
        yield new SessionCommand.ResetAll(true);
      }
      case "deallocate" -> {
        tokens.accept("prepare");
        yield new SessionCommand.Deallocate(tokens.accept("all") ? null : tokens.name().text());
      }
      case "begin", "start" -> transaction(new SessionCommand.Begin());
      case "commit", "end" -> transaction(new SessionCommand.Commit());
      case "rollback", "abort" -> transaction(new SessionCommand.Rollback());
      default ->
          throw UNSUPPORTED.contains(first.text())
              ? Errors.unsupported(first.inCapitals())
              : first.unexpected();
    };
  }

  private Statement show() {
    if (tokens.accept("databases")) {
      return new Statement.ShowDatabases();
    }
    if (tokens.accept("tables")) {
      return new Statement.ShowTables(acceptFrom() ? tokens.name() : null);
    }
    if (tokens.accept("columns") && acceptFrom()) {
      return new Statement.ShowColumns(tokens.tableName());
    }
    if (tokens.accept("create", "table")) {
      return new Statement.ShowCreateTable(tokens.tableName());
    }
    return new SessionCommand.ShowSetting(setting());
  }

  private boolean acceptFrom() {
    return tokens.accept("from") || tokens.accept("in");
  }

  private Statement set() {
    if (tokens.accept("session", "characteristics", "as") || tokens.peek(0).is("transaction")) {
      return transaction(new SessionCommand.Assign("transaction_isolation", null));
    }
    if (tokens.accept("local")) {
      throw Errors.unsupported("SET LOCAL");
    }
    tokens.accept("session");
    String setting = setting();
    if (!tokens.accept("to")) {
      tokens.accept("=");
    }
    return new SessionCommand.Assign(
        setting,
        tokens.accept("default")
            ? null
            : String.join(", ", tokens.separatedBy(",", tokens::value)));
  }

  private String setting() {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    return tokens.name().text().toLowerCase(Locale.ROOT);
  }

  /**
   * Each statement sees all earlier writes, which is READ COMMITTED. Nothing stronger is offered.
   */
  private Statement transaction(SessionCommand command) {
    while (tokens.accept("transaction")
        || tokens.accept("work")
        || tokens.accept(",")
        || tokens.accept("read", "only")
        || tokens.accept("read", "write")
        || tokens.accept("isolation", "level", "read", "committed")
        || tokens.accept("isolation", "level", "read", "uncommitted")) {}
    if (tokens.accept("isolation", "level")) {
      throw Errors.unsupported("an isolation level above READ COMMITTED");
    }
    if (tokens.peek(0).is("to")) {
      throw Errors.unsupported("ROLLBACK TO SAVEPOINT");
    }
    return command;
  }
}
