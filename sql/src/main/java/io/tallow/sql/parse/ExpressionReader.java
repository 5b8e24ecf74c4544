package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.Syntax.Operator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.AnyComparisonExpression;
import net.sf.jsqlparser.expression.ArrayConstructor;
import net.sf.jsqlparser.expression.ArrayExpression;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.TimezoneExpression;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.RegExpMatchOperator;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.Select;
import org.jspecify.annotations.Nullable;

/** Reads JSqlParser's expression tree for an outline, putting the names and literals back. */
final class ExpressionReader {
  private static final Map<String, Integer> PRECEDENCE =
      Map.of("||", 1, "+", 2, "-", 2, "*", 3, "/", 3, "%", 3, "^", 4);

  private final Template template;
  private int depth;

  ExpressionReader(Template template) {
    this.template = template;
  }

  @Nullable Syntax readIfPresent(@Nullable Expression expression) {
    return expression == null ? null : read(expression);
  }

  List<Syntax> readAll(@Nullable List<?> expressions) {
    List<Syntax> all = new ArrayList<>();
    for (Object expression : expressions == null ? List.of() : expressions) {
      all.add(read((Expression) expression));
    }
    return all;
  }

  Query.Order order(OrderByElement element) {
    boolean nullsFirst =
        element.getNullOrdering() == null
            ? !element.isAsc()
            : element.getNullOrdering() == OrderByElement.NullOrdering.NULLS_FIRST;
    return new Query.Order(read(element.getExpression()), !element.isAsc(), nullsFirst);
  }

  Syntax read(Expression expression) {
    checkDepth(++depth);
    Syntax syntax = translate(expression);
    depth--;
    return syntax;
  }

  private Syntax translate(Expression expression) {
    return switch (expression) {
      case StringValue placeholder -> template.literal(placeholder.getValue());
      case Column column -> column(column);
      case AllTableColumns star -> new Syntax.Star(template.name(star.getTable().getName()));
      case AllColumns _ -> new Syntax.Star(null);
      case ExpressionList<?> list when list.size() == 1 -> read(list.getFirst());
      case CastExpression cast ->
          new Syntax.Cast(
              read(cast.getLeftExpression()), template.type(cast.getColDataType().getDataType()));
      case SignedExpression signed -> signed(signed);
      case NotExpression not -> Operator.of("not", read(not.getExpression()));
      case AndExpression and -> connective("and", and);
      case OrExpression or -> connective("or", or);
      case ComparisonOperator comparison -> binary(comparison.getStringExpression(), comparison);
      case RegExpMatchOperator match -> binary(match.getStringExpression(), match);
      case IsDistinctExpression test -> not(test.isNot(), binary("is distinct from", test));
      case LikeExpression like -> like(like);
      case BinaryExpression chain when isArithmetic(chain) -> arithmetic(chain);
      case IsNullExpression test ->
          not(test.isNot(), Operator.of("is null", read(test.getLeftExpression())));
      case IsBooleanExpression test ->
          not(
              test.isNot(),
              Operator.of("is true", not(!test.isTrue(), read(test.getLeftExpression()))));
      case Between between -> between(between);
      case InExpression in -> in(in);
      case CaseExpression choice -> choice(choice);
      case TimezoneExpression zoned -> zoned(zoned);
      case Function function -> function(function);
      case AnalyticExpression aggregate -> aggregate(aggregate);
      case TrimFunction trim -> trim(trim);
      case ArrayConstructor array -> new Syntax.Array(readAll(array.getExpressions()));
      case Select _, AnyComparisonExpression _ ->
          throw Errors.unsupported("a subquery outside FROM");
      case ExpressionList<?> _ -> throw Errors.unsupported("a row constructor");
      case ArrayExpression _ -> throw Errors.unsupported("an array subscript");
      default -> throw Errors.syntax("syntax error in an expression");
    };
  }

  private Syntax column(Column column) {
    if (column.getArrayConstructor() != null) {
      throw Errors.unsupported("an array subscript");
    }
    String table = column.getTable() == null ? null : column.getTable().getName();
    return new Syntax.ColumnName(
        table == null ? null : template.name(table), template.name(column.getColumnName()));
  }

  private Syntax signed(SignedExpression signed) {
    Syntax operand = read(signed.getExpression());
    if (signed.getSign() == '~') {
      throw Errors.unsupported("the bitwise operator ~");
    }
    if (signed.getSign() == '-' && operand instanceof Syntax.Numeral(String digits)) {
      return new Syntax.Numeral(digits.startsWith("-") ? digits.substring(1) : "-" + digits);
    }
    return Operator.of(String.valueOf(signed.getSign()), operand);
  }

  private Syntax binary(String symbol, BinaryExpression operator) {
    return Operator.of(
        symbol, read(operator.getLeftExpression()), read(operator.getRightExpression()));
  }

  /** Walks a run of ANDs or ORs without recursion, since it may be thousands long. */
  private Syntax connective(String word, BinaryExpression last) {
    List<Syntax> operands = new ArrayList<>();
    Expression rest = last;
    while (rest instanceof BinaryExpression link && link.getClass() == last.getClass()) {
      operands.add(read(link.getRightExpression()));
      rest = link.getLeftExpression();
    }
    operands.add(read(rest));
    return new Operator(word, List.copyOf(operands.reversed()));
  }

  private static boolean isArithmetic(BinaryExpression operator) {
    return PRECEDENCE.containsKey(operator.getStringExpression());
  }

  /** JSqlParser binds ^ and || differently from PostgreSQL, so the chain is grouped again. */
  private Syntax arithmetic(BinaryExpression chain) {
    Deque<Syntax> operands = new ArrayDeque<>();
    Deque<String> symbols = new ArrayDeque<>();
    flatten(chain, operands, symbols, depth);
    return regroup(operands, symbols, 1);
  }

  private void flatten(Expression part, Deque<Syntax> operands, Deque<String> symbols, int level) {
    checkDepth(level);
    if (part instanceof BinaryExpression link && isArithmetic(link)) {
      flatten(link.getLeftExpression(), operands, symbols, level + 1);
      symbols.add(link.getStringExpression());
      flatten(link.getRightExpression(), operands, symbols, level + 1);
    } else {
      int outer = depth;
      depth = level;
      operands.add(read(part));
      depth = outer;
    }
  }

  private static Syntax regroup(Deque<Syntax> operands, Deque<String> symbols, int weakest) {
    Syntax left = operands.pop();
    while (!symbols.isEmpty() && PRECEDENCE.getOrDefault(symbols.peek(), 0) >= weakest) {
      String symbol = symbols.pop();
      int tighter = PRECEDENCE.getOrDefault(symbol, 0) + 1;
      left = Operator.of(symbol, left, regroup(operands, symbols, tighter));
    }
    return left;
  }

  private Syntax like(LikeExpression like) {
    Syntax escape = like.getEscape() == null ? new Syntax.Untyped("\\") : read(like.getEscape());
    String word = like.getLikeKeyWord().name().toLowerCase(Locale.ROOT);
    return not(
        like.isNot(),
        Operator.of(word, read(like.getLeftExpression()), read(like.getRightExpression()), escape));
  }

  private Syntax between(Between between) {
    Syntax value = read(between.getLeftExpression());
    return not(
        between.isNot(),
        Operator.of(
            "and",
            Operator.of(">=", value, read(between.getBetweenExpressionStart())),
            Operator.of("<=", value, read(between.getBetweenExpressionEnd()))));
  }

  private Syntax in(InExpression in) {
    if (!(in.getRightExpression() instanceof ExpressionList<?> candidates)) {
      throw in.getRightExpression() instanceof Select
          ? Errors.unsupported("a subquery outside FROM")
          : Errors.syntax("IN needs a list in parentheses");
    }
    List<Syntax> operands = readAll(candidates);
    if (operands.isEmpty()) {
      throw Errors.syntax("IN needs at least one value");
    }
    operands.addFirst(read(in.getLeftExpression()));
    return not(in.isNot(), new Operator("in", operands));
  }

  private Syntax choice(CaseExpression choice) {
    Syntax subject = readIfPresent(choice.getSwitchExpression());
    List<Syntax> operands = new ArrayList<>();
    for (WhenClause branch : choice.getWhenClauses()) {
      Syntax when = read(branch.getWhenExpression());
      operands.add(subject == null ? when : Operator.of("=", subject, when));
      operands.add(read(branch.getThenExpression()));
    }
    Syntax otherwise = readIfPresent(choice.getElseExpression());
    operands.add(otherwise == null ? Syntax.Untyped.NULL : otherwise);
    return new Operator("case", operands);
  }

  private Syntax zoned(TimezoneExpression zoned) {
    Syntax time = read(zoned.getLeftExpression());
    checkDepth(depth + zoned.getTimezoneExpressions().size());
    for (Syntax zone : readAll(zoned.getTimezoneExpressions())) {
      time = Syntax.Call.of("timezone", List.of(zone, time));
    }
    return time;
  }

  private Syntax function(Function function) {
    if (function.getOrderByElements() != null) {
      throw Errors.unsupported("ORDER BY inside an aggregate's parentheses");
    }
    if (function.getAttribute() != null
        || function.getLimit() != null
        || function.getHavingClause() != null) {
      throw Errors.syntax("syntax error in a function call");
    }
    List<?> arguments =
        function.getNamedParameters() == null
            ? function.getParameters()
            : function.getNamedParameters();
    return new Syntax.Call(
        functionName(function.getMultipartName().getLast()),
        readAll(arguments),
        function.isDistinct(),
        null,
        null);
  }

  /** A call with FILTER or WITHIN GROUP. */
  private Syntax aggregate(AnalyticExpression call) {
    if (call.getFuncOrderBy() != null) {
      throw Errors.unsupported("ORDER BY inside an aggregate's parentheses");
    }
    List<OrderByElement> order = Objects.requireNonNullElse(call.getOrderByElements(), List.of());
    if (order.size() > 1) {
      throw Errors.syntax("WITHIN GROUP takes one expression");
    }
    return new Syntax.Call(
        functionName(call.getName()),
        readAll(
            Stream.of(call.getExpression(), call.getOffset(), call.getDefaultValue())
                .filter(Objects::nonNull)
                .toList()),
        call.isDistinct(),
        readIfPresent(call.getFilterExpression()),
        order.isEmpty() ? null : order(order.getFirst()));
  }

  private Syntax trim(TrimFunction trim) {
    String name =
        switch (trim.getTrimSpecification()) {
          case LEADING -> "ltrim";
          case TRAILING -> "rtrim";
          case BOTH -> "btrim";
          case null -> "btrim";
        };
    List<Syntax> arguments =
        readAll(
            Stream.of(trim.getExpression(), trim.getFromExpression())
                .filter(Objects::nonNull)
                .toList());
    return Syntax.Call.of(name, trim.isUsingFromKeyword() ? arguments.reversed() : arguments);
  }

  private String functionName(String written) {
    return written.equals("substring") || written.equals("position")
        ? written
        : template.name(written).text();
  }

  private static Syntax not(boolean negated, Syntax condition) {
    return negated ? Operator.of("not", condition) : condition;
  }

  private static void checkDepth(int level) {
    if (level > Syntax.DEEPEST) {
      throw Errors.pastLimit("an expression is more than " + Syntax.DEEPEST + " operators deep");
    }
  }
}
