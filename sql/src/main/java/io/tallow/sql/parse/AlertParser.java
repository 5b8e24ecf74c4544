package io.tallow.sql.parse;

import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP ALERT. */
record AlertParser(Tokens tokens) {
  /** Null for any other statement. */
  @Nullable Definition parse() {
    boolean orReplace = tokens.accept("create", "or", "replace", "alert");
    if (orReplace || tokens.accept("create", "alert")) {
      TableName name = tokens.tableName();
      if (!tokens.accept("every")) {
        throw Errors.syntax("an alert needs a period after its name, such as EVERY '5 seconds'");
      }
      String every = length();
      String lasting = tokens.accept("for") ? length() : null;
      List<Name> key = tokens.accept("key") ? key() : null;
      tokens.expect("as");
      String text = tokens.rest();
      return new Definition.CreateAlert(
          name, every, lasting, key, Parser.query(tokens), text, orReplace);
    }
    if (tokens.accept("alter", "alert")) {
      TableName name = tokens.tableName();
      boolean paused = tokens.accept("pause");
      if (!paused && !tokens.accept("resume")) {
        throw Errors.syntax(
            "ALTER ALERT takes PAUSE or RESUME; change anything else with CREATE OR REPLACE ALERT");
      }
      return new Definition.AlterAlert(name, paused);
    }
    if (tokens.accept("drop", "alert")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropAlert(tokens.tableName(), ifExists);
    }
    return null;
  }

  private List<Name> key() {
    return tokens.accept("(", ")") ? List.of() : tokens.inParentheses(tokens::name);
  }

  private String length() {
    tokens.accept("interval");
    Token text = tokens.take();
    if (text.kind() != Token.Kind.STRING) {
      throw text.unexpected();
    }
    return text.text();
  }
}
