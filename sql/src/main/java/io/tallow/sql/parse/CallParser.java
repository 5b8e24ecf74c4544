package io.tallow.sql.parse;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses a call from its parenthesis on, with the forms that have words between arguments. */
final class CallParser {
  private static final Set<String> SCHEMAS = Keywords.words("pg_catalog public information_schema");

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  CallParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  Syntax parse(List<Name> qualifiedName) {
    Name name = qualifiedName.getLast();
    boolean qualified = qualifiedName.size() > 1;
    if (qualifiedName.size() > 2
        || (qualified && !SCHEMAS.contains(qualifiedName.getFirst().text()))) {
      throw new TallowException(
          ErrorCode.UNKNOWN_FUNCTION,
          "function " + name + " does not exist in schema " + qualifiedName.getFirst());
    }
    tokens.expect("(");
    Syntax special = qualified || name.quoted() ? null : specialForm(name.text());
    if (special == null) {
      return ordinary(name.text());
    }
    tokens.expect(")");
    return special;
  }

  private @Nullable Syntax specialForm(String name) {
    return switch (name) {
      case "cast" -> {
        Syntax value = expressions.parse();
        tokens.expect("as");
        yield new Syntax.Cast(value, TypeNames.expect(tokens));
      }
      case "extract" -> {
        Syntax field = new Syntax.Untyped(tokens.value());
        tokens.expect("from");
        yield Syntax.Call.of(name, List.of(field, expressions.parse()));
      }
      case "position" -> {
        Syntax wanted = expressions.parse(Precedence.MATCH);
        tokens.expect("in");
        yield Syntax.Call.of(name, List.of(wanted, expressions.parse(Precedence.MATCH)));
      }
      case "substring" -> Syntax.Call.of(name, withRange(expressions.list()));
      case "overlay" -> {
        List<Syntax> arguments = expressions.list();
        if (arguments.size() == 1 && tokens.accept("placing")) {
          arguments.add(expressions.parse());
          tokens.expect("from");
          arguments.add(expressions.parse());
          if (tokens.accept("for")) {
            arguments.add(expressions.parse());
          }
        }
        yield Syntax.Call.of(name, arguments);
      }
      case "trim" -> trim();
      default -> null;
    };
  }

  /** Adds what FROM and FOR give, in either order, to a lone argument. */
  private List<Syntax> withRange(List<Syntax> arguments) {
    if (arguments.size() > 1) {
      return arguments;
    }
    Syntax length = tokens.accept("for") ? expressions.parse() : null;
    if (tokens.accept("from")) {
      arguments.add(expressions.parse());
      length = length == null && tokens.accept("for") ? expressions.parse() : length;
    } else if (length != null) {
      arguments.add(new Syntax.Numeral("1"));
    }
    if (length != null) {
      arguments.add(length);
    }
    return arguments;
  }

  private Syntax trim() {
    String name =
        tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : "btrim";
    if (name.equals("btrim")) {
      tokens.accept("both");
    }
    boolean onlyText = tokens.accept("from");
    List<Syntax> arguments = expressions.list();
    if (!onlyText && arguments.size() == 1 && tokens.accept("from")) {
      arguments.addFirst(expressions.parse());
    }
    return Syntax.Call.of(name, arguments);
  }

  private Syntax ordinary(String name) {
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    List<Syntax> arguments =
        tokens.accept("*")
            ? List.of(new Syntax.Star(null))
            : tokens.peek(0).is(")") && !distinct ? List.of() : arguments();
    List<Query.Order> orderBy = queries.orderBy();
    // The standard has this after the parenthesis, and several databases before it.
    Boolean ignoreNulls = nullTreatment();
    tokens.expect(")");
    ignoreNulls = ignoreNulls == null ? nullTreatment() : ignoreNulls;
    Query.Order withinGroup = withinGroup();
    Syntax filter = null;
    if (tokens.accept("filter", "(")) {
      tokens.expect("where");
      filter = expressions.parse();
      tokens.expect(")");
    }
    var call = new Syntax.Call(name, arguments, distinct, orderBy, filter, withinGroup);
    if (tokens.accept("over")) {
      var window = new WindowParser(tokens, expressions, queries).afterOver();
      return new Syntax.Windowed(call, Boolean.TRUE.equals(ignoreNulls), window);
    }
    if (ignoreNulls != null) {
      throw Errors.syntax("IGNORE NULLS and RESPECT NULLS need OVER");
    }
    return call;
  }

  private List<Syntax> arguments() {
    List<Syntax> arguments = new ArrayList<>();
    do {
      if (tokens.peek(0).isName() && (tokens.peek(1).is("=>") || tokens.peek(1).is(":="))) {
        String name = tokens.name().text();
        tokens.take();
        arguments.add(new Syntax.NamedArgument(name, expressions.parse()));
      } else if (!arguments.isEmpty() && arguments.getLast() instanceof Syntax.NamedArgument) {
        throw Errors.syntax("positional argument cannot follow named argument");
      } else {
        arguments.add(expressions.parse());
      }
      if (arguments.getLast() instanceof Syntax.Star) {
        throw Errors.unsupported("a row as a value");
      }
    } while (tokens.accept(","));
    return arguments;
  }

  private @Nullable Boolean nullTreatment() {
    if (tokens.accept("ignore", "nulls")) {
      return true;
    }
    return tokens.accept("respect", "nulls") ? false : null;
  }

  private Query.@Nullable Order withinGroup() {
    if (!tokens.accept("within", "group", "(")) {
      return null;
    }
    List<Query.Order> order = queries.orderBy();
    if (order.size() != 1) {
      throw Errors.syntax("WITHIN GROUP takes ORDER BY and one expression");
    }
    tokens.expect(")");
    return order.getFirst();
  }
}
