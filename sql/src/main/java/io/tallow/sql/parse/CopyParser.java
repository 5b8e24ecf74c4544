package io.tallow.sql.parse;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.CopyFormat;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses COPY, with its options in parentheses or in the older form without. */
final class CopyParser {
  private final Tokens tokens;
  private final Map<String, String> values = new HashMap<>();
  private final Map<String, CopyFormat.Columns> columnOptions = new HashMap<>();

  CopyParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Statement parse() {
    tokens.expect("copy");
    if (tokens.accept("(")) {
      Query query = Parser.query(tokens);
      tokens.expect(")", "to");
      return new Statement.CopyOut(query, format(false));
    }
    TableName table = tokens.tableName();
    List<Name> columns = tokens.namesInParentheses();
    if (tokens.accept("from")) {
      return new Statement.CopyIn(new Into(table, columns, null), format(true));
    }
    tokens.expect("to");
    Stream<Syntax> items =
        columns.isEmpty()
            ? Stream.of(new Syntax.Star(null))
            : columns.stream().map(name -> new Syntax.ColumnName(null, name));
    return new Statement.CopyOut(
        Query.of(Body.Select.ofAll(items.toList(), new From.Table(table, true))), format(false));
  }

  private CopyFormat format(boolean in) {
    if (!tokens.accept("stdin") && !tokens.accept("stdout")) {
      throw Errors.unsupported("COPY with a file or a program on the server (use psql's \\copy)");
    }
    tokens.accept("with");
    if (tokens.peek(0).is("(")) {
      var _ = tokens.inParentheses(this::option);
    } else {
      while (!tokens.atEnd() && !tokens.peek(0).is("where")) {
        olderOption();
      }
    }
    if (tokens.accept("where")) {
      throw Errors.unsupported("COPY with WHERE");
    }
    return checked(in);
  }

  private String option() {
    String name = tokens.name().text();
    if (name.startsWith("force_")) {
      columnOptions.put(name, columns(tokens::namesInParentheses));
    } else {
      set(name, tokens.peek(0).is(",") || tokens.peek(0).is(")") ? "true" : tokens.value());
    }
    return name;
  }

  private void olderOption() {
    String word = tokens.name().text();
    switch (word) {
      case "csv", "binary" -> set("format", word);
      case "header", "freeze" -> set(word, "true");
      case "force" -> {
        String name = "force_" + (tokens.accept("not") ? "not_" : "") + tokens.name().text();
        columnOptions.put(name, columns(() -> tokens.separatedBy(",", tokens::name)));
      }
      default -> {
        tokens.accept("as");
        set(word, tokens.value());
      }
    }
  }

  private CopyFormat.Columns columns(Supplier<List<Name>> names) {
    return tokens.accept("*")
        ? new CopyFormat.Columns(true, List.of())
        : new CopyFormat.Columns(false, names.get());
  }

  private void set(String option, String value) {
    if (values.put(option, value) != null) {
      throw Errors.syntax("conflicting or redundant options");
    }
  }

  /** Takes the options that suit the format and the direction, and refuses any that are left. */
  private CopyFormat checked(boolean in) {
    CopyFormat.Kind kind =
        switch (word("format", "text")) {
          case "text" -> CopyFormat.Kind.TEXT;
          case "csv" -> CopyFormat.Kind.CSV;
          case "binary" -> CopyFormat.Kind.BINARY;
          default -> throw Errors.invalid("the format of a COPY is text, csv or binary");
        };
    boolean csv = kind == CopyFormat.Kind.CSV;
    boolean text = kind != CopyFormat.Kind.BINARY;
    if (!word("encoding", "utf8").matches("utf-?8|unicode")) {
      throw Errors.unsupported("an encoding other than UTF8");
    }
    // There is nothing to vacuum, with it or without.
    values.remove("freeze");
    char quote = csv ? character("quote", '"') : '"';
    var format =
        new CopyFormat(
            kind,
            text ? header(in) : CopyFormat.Header.NONE,
            text ? character("delimiter", csv ? ',' : '\t') : '\t',
            requireNonNullElse(text ? values.remove("null") : null, csv ? "" : "\\N"),
            quote,
            csv ? character("escape", quote) : quote,
            columnsOf("force_quote", csv && !in),
            columnsOf("force_null", csv && in),
            columnsOf("force_not_null", csv && in));
    String unread =
        Stream.concat(values.keySet().stream(), columnOptions.keySet().stream())
            .findAny()
            .orElse(null);
    if (unread != null) {
      throw Errors.syntax("option \"" + unread + "\" is not one of this kind of COPY");
    }
    String reserved = csv ? "\r\n" + quote : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
    if (reserved.indexOf(format.delimiter()) >= 0
        || format
            .nullText()
            .chars()
            .anyMatch(each ->
                each == format.delimiter()
                    || each == '\r'
                    || each == '\n'
                    || (csv && each == quote))) {
      throw Errors.invalid(
          "the delimiter or the null text of this COPY could not be told from other characters");
    }
    return format;
  }

  private CopyFormat.Header header(boolean in) {
    String word = word("header", "false");
    if (in && word.equals("match")) {
      return CopyFormat.Header.MATCH;
    }
    return ValueText.parse(ValueType.BOOLEAN, word, ZoneOffset.UTC).asLong() == 0
        ? CopyFormat.Header.NONE
        : CopyFormat.Header.PRESENT;
  }

  private CopyFormat.Columns columnsOf(String option, boolean applies) {
    return requireNonNullElse(
        applies ? columnOptions.remove(option) : null, CopyFormat.Columns.NONE);
  }

  private String word(String option, String usual) {
    return requireNonNullElse(values.remove(option), usual).toLowerCase(Locale.ROOT);
  }

  private char character(String option, char usual) {
    String given = values.remove(option);
    if (given != null && !given.matches("[\\p{ASCII}&&[^\\r\\n]]")) {
      throw Errors.unsupported("a " + option + " other than one ASCII character within a line");
    }
    return given == null ? usual : given.charAt(0);
  }
}
