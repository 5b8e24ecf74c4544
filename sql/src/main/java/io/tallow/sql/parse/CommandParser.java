package io.tallow.sql.parse;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Interval;
import io.tallow.model.expression.IntervalText;
import io.tallow.sql.api.Settings;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import io.tallow.sql.syntax.TypeName;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** SHOW, SET and the other short commands that drivers and shells send. */
final class CommandParser {
  private static final Set<String> UNSUPPORTED =
      Keywords.words(
          "merge grant revoke prepare execute listen notify lock call do reindex"
              + " cluster checkpoint use");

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
              : new SessionCommand.Reset(setting());
      case "discard" -> discard();
      case "analyze", "analyse" -> upkeep("ANALYZE");
      case "vacuum" -> upkeep("VACUUM");
      case "deallocate" -> {
        tokens.accept("prepare");
        yield new SessionCommand.Deallocate(tokens.accept("all") ? null : tokens.name().text());
      }
      case "unlisten" -> {
        if (!tokens.accept("*")) {
          tokens.name();
        }
        yield new SessionCommand.NothingToClear("UNLISTEN");
      }
      case "begin" -> {
        skipNoiseWord();
        yield new SessionCommand.Begin("BEGIN", modes());
      }
      case "start" -> {
        tokens.expect("transaction");
        yield new SessionCommand.Begin("START TRANSACTION", modes());
      }
      case "commit", "end" -> {
        skipNoiseWord();
        yield new SessionCommand.Commit(chain());
      }
      case "rollback", "abort" -> {
        skipNoiseWord();
        yield tokens.accept("to")
            ? new SessionCommand.RollbackTo(savepoint())
            : new SessionCommand.Rollback(chain());
      }
      case "savepoint" -> new SessionCommand.Savepoint(tokens.name().text());
      case "release" -> new SessionCommand.Release(savepoint());
      default ->
          throw UNSUPPORTED.contains(first.text())
              ? Errors.unsupported(first.inCapitals())
              : first.unexpected();
    };
  }

  private Statement discard() {
    if (tokens.accept("temp") || tokens.accept("temporary")) {
      return new SessionCommand.NothingToClear("DISCARD TEMP");
    }
    if (tokens.peek(0).is("plans") || tokens.peek(0).is("sequences")) {
      return new SessionCommand.NothingToClear("DISCARD " + tokens.take().inCapitals());
    }
    tokens.expect("all");
    return new SessionCommand.ResetAll(true);
  }

  private Statement upkeep(String command) {
    if (tokens.peek(0).is("(")) {
      tokens.inParentheses(this::upkeepOption);
    } else {
      List.of("full", "freeze", "verbose", "analyze", "analyse").forEach(tokens::accept);
    }
    return new Statement.Upkeep(
        command, tokens.atEnd() ? List.of() : tokens.separatedBy(",", this::tableWithColumns));
  }

  private String upkeepOption() {
    String name = tokens.value();
    if (tokens.peek(0).kind() != Token.Kind.SYMBOL) {
      tokens.value();
    }
    return name;
  }

  private TableName tableWithColumns() {
    TableName table = tokens.tableName();
    tokens.namesInParentheses();
    return table;
  }

  private Statement show() {
    if (tokens.accept("databases")) {
      return new Statement.ShowDatabases();
    }
    if (tokens.accept("tables")) {
      return new Statement.ShowTables(acceptFrom() ? tokens.name() : null);
    }
    if (tokens.accept("alerts")) {
      return new Statement.ShowAlerts(acceptFrom() ? tokens.name() : null);
    }
    if (tokens.accept("create", "alert")) {
      return new Statement.ShowCreateAlert(tokens.tableName());
    }
    if (tokens.accept("columns") && acceptFrom()) {
      return new Statement.ShowColumns(tokens.tableName());
    }
    if (tokens.accept("create", "table")
        || tokens.accept("create", "view")
        || tokens.accept("create", "materialized", "view")) {
      return new Statement.ShowCreateTable(tokens.tableName());
    }
    return new SessionCommand.ShowSetting(setting());
  }

  private boolean acceptFrom() {
    return tokens.accept("from") || tokens.accept("in");
  }

  private Statement set() {
    boolean asDefaults = tokens.accept("session", "characteristics", "as");
    boolean local = tokens.accept("local");
    if (!local && !tokens.peek(1).is("authorization")) {
      tokens.accept("session");
    }
    if (tokens.accept("transaction")) {
      if (tokens.atEnd()) {
        throw tokens.peek(0).unexpected();
      }
      return new SessionCommand.SetModes(modes(), asDefaults);
    }
    if (asDefaults) {
      throw tokens.peek(0).unexpected();
    }
    String setting = setting();
    if (!tokens.accept("to")) {
      tokens.accept("=");
    }
    if (setting.equals("timezone")
        && tokens.peek(0).is("interval")
        && TypeNames.acceptLiteral(tokens)
            instanceof Syntax.Cast(Syntax.Untyped(String text), TypeName type)) {

      return new SessionCommand.Assign(setting, zoneAt(requireNonNull(text), type.fields()), local);
    }
    boolean toDefault =
        tokens.accept("default") || (setting.equals("timezone") && tokens.accept("local"));
    return new SessionCommand.Assign(
        setting,
        toDefault ? null : String.join(", ", tokens.separatedBy(",", tokens::value)),
        local);
  }

  /** An interval counts eastwards, and the offset in a zone's name westwards. */
  private static String zoneAt(String text, @Nullable String fields) {
    Interval offset = fields == null ? Interval.parse(text) : IntervalText.parse(text, fields);
    var east = Duration.ofNanos(offset.totalNanos());
    if (fields != null && fields.endsWith("hour")) {
      east = Duration.ofHours(east.toHours());
    }
    if (east.abs().toMinutes() > 18 * 60 || !east.equals(Duration.ofMinutes(east.toMinutes()))) {
      throw Errors.invalid("a zone's interval must be whole minutes, and at most 18 hours");
    }
    return east.isZero() ? "UTC" : ZoneOffset.ofTotalSeconds((int) -east.toSeconds()).getId();
  }

  private String setting() {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return Settings.ISOLATION;
    }
    if (tokens.accept("session", "authorization")) {
      return Settings.USER;
    }
    return tokens.name().text().toLowerCase(Locale.ROOT);
  }

  private Map<String, String> modes() {
    Map<String, String> modes = new HashMap<>();
    while (!tokens.atEnd()) {
      if (!modes.isEmpty()) {
        tokens.accept(",");
      }
      if (tokens.accept("read", "only")) {
        modes.put(Settings.READ_ONLY, "on");
      } else if (tokens.accept("read", "write")) {
        modes.put(Settings.READ_ONLY, "off");
      } else if (tokens.accept("deferrable")) {
        modes.put(Settings.DEFERRABLE, "on");
      } else if (tokens.accept("not", "deferrable")) {
        modes.put(Settings.DEFERRABLE, "off");
      } else {
        tokens.expect("isolation", "level");
        modes.put(
            Settings.ISOLATION,
            tokens.accept("serializable") ? "serializable" : tokens.value() + " " + tokens.value());
      }
    }
    return modes;
  }

  private boolean chain() {
    return !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
  }

  private String savepoint() {
    if (tokens.remaining() > 1) {
      tokens.expect("savepoint");
    }
    return tokens.name().text();
  }

  private void skipNoiseWord() {
    if (!tokens.accept("transaction")) {
      tokens.accept("work");
    }
  }
}
