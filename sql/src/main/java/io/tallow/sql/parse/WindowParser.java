package io.tallow.sql.parse;

import io.tallow.model.scan.Frame.Edge;
import io.tallow.model.scan.Frame.Exclusion;
import io.tallow.model.scan.Frame.Unit;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.Window;
import io.tallow.sql.syntax.Window.Bound;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses windows and their frames. */
final class WindowParser {
  private static final Set<String> UNITS = Keywords.words("rows range groups");

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  WindowParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  Window afterOver() {
    return tokens.peek(0).is("(") ? spelled() : new Window.Named(tokens.identifier());
  }

  /** The WINDOW clause, after its keyword. */
  Map<String, Window.Spelled> definitions() {
    Map<String, Window.Spelled> windows = new LinkedHashMap<>();
    do {
      Name name = tokens.identifier();
      tokens.expect("as");
      if (windows.put(name.text(), spelled()) != null) {
        throw Errors.syntax("window " + name + " is already defined");
      }
    } while (tokens.accept(","));
    return windows;
  }

  private Window.Spelled spelled() {
    tokens.expect("(");
    Token first = tokens.peek(0);
    boolean based = Keywords.canBeName(first) && !first.is("partition") && !first.isWordIn(UNITS);
    Name base = based ? tokens.name() : null;
    List<Syntax> partitionBy = tokens.accept("partition", "by") ? expressions.list() : List.of();
    List<Query.Order> orderBy = queries.orderBy();
    Window.Frame frame = tokens.peek(0).isWordIn(UNITS) ? frame() : null;
    tokens.expect(")");
    return new Window.Spelled(base, partitionBy, orderBy, frame);
  }

  private Window.Frame frame() {
    Unit unit = Unit.valueOf(tokens.take().inCapitals());
    boolean hasEnd = tokens.accept("between");
    Bound start = bound();
    Bound end = new Bound(Edge.CURRENT_ROW, null);
    if (hasEnd) {
      tokens.expect("and");
      end = bound();
    }
    if (start.edge() == Edge.UNBOUNDED_FOLLOWING
        || end.edge() == Edge.UNBOUNDED_PRECEDING
        || start.edge().compareTo(end.edge()) > 0) {
      throw Errors.syntax("a window's frame cannot start after its end");
    }
    return new Window.Frame(unit, start, end, exclusion());
  }

  private Bound bound() {
    if (tokens.accept("current", "row")) {
      return new Bound(Edge.CURRENT_ROW, null);
    }
    Syntax offset = tokens.accept("unbounded") ? null : expressions.parse();
    if (tokens.accept("preceding")) {
      return new Bound(offset == null ? Edge.UNBOUNDED_PRECEDING : Edge.PRECEDING, offset);
    }
    tokens.expect("following");
    return new Bound(offset == null ? Edge.UNBOUNDED_FOLLOWING : Edge.FOLLOWING, offset);
  }

  private Exclusion exclusion() {
    if (!tokens.accept("exclude") || tokens.accept("no", "others")) {
      return Exclusion.NO_OTHERS;
    }
    if (tokens.accept("current", "row")) {
      return Exclusion.CURRENT_ROW;
    }
    if (tokens.accept("group")) {
      return Exclusion.GROUP;
    }
    tokens.expect("ties");
    return Exclusion.TIES;
  }
}
