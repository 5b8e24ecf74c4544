package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TEXT_ARRAY;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds arrays, and the operators and functions that take one of any type. */
final class ArrayFunctions {
  private static final Constant ONE = Constant.of(INTEGER, 1);

  private final Binder binder;

  ArrayFunctions(Binder binder) {
    this.binder = binder;
  }

  /** Binds {@code ARRAY[...]}, whose type a cast around it may state. */
  Expression listed(Syntax.Array array, @Nullable ValueType stated) {
    if (stated == null && array.elements().isEmpty()) {
      throw Calls.mismatch("cannot determine type of empty array: write ARRAY[]::text[]");
    }
    List<Expression> elements =
        stated == null
            ? binder.unify(array.elements(), "ARRAY")
            : array.elements().stream()
                .map(each -> binder.convert(scalar(binder.bindPreferring(each, stated)), stated))
                .toList();
    ValueType type = stated == null ? elements.getFirst().type() : stated;
    Expression listed = Calls.call(Operation.ARRAY, type.array(), elements);
    return stated == null ? Label.onIfAny(Label.ofElements(elements), listed) : listed;
  }

  Expression element(Syntax.Subscript subscript) {
    Expression array = array(binder.bind(subscript.array()), "a subscript");
    Expression index = index(subscript.index(), 0);
    if (Label.of(array) == Label.VECTOR) {
      index = Calls.call(Operation.ADD, BIGINT, index, Calls.integer(1));
    }
    return Label.carryElements(
        array, Calls.call(Operation.ELEMENT, array.type().element(), array, index));
  }

  Expression slice(Syntax.Slice slice) {
    if (slice.array() instanceof Syntax.Slice || slice.array() instanceof Syntax.Subscript) {
      throw Errors.unsupported("an array of several dimensions");
    }
    Expression array = array(binder.bind(slice.array()), "a subscript");
    return Label.carryElements(
        array,
        Calls.call(
            Operation.SLICE,
            array.type(),
            array,
            index(slice.first(), 1),
            index(slice.last(), Integer.MAX_VALUE)));
  }

  private Expression index(@Nullable Syntax syntax, long absent) {
    if (syntax == null) {
      return Calls.integer(absent);
    }
    Expression index = binder.bindPreferring(syntax, INTEGER);
    return index.type().isNumber()
        ? binder.convert(index, BIGINT)
        : binder.require(index, BIGINT, "a subscript");
  }

  /** An array whose elements are known is spelled out, so that scans can filter by them. */
  Expression quantified(Syntax.Quantified test) {
    String symbol = test.symbol();
    if (Comparisons.named(symbol) == null) {
      List<Expression> tests = new ArrayList<>();
      for (Syntax pattern : patterns(test.candidates())) {
        tests.add(binder.bind(test.against(pattern), BOOLEAN, "ANY or ALL"));
      }
      return joined(tests, test.all());
    }
    Expression value = binder.isUntyped(test.value()) ? null : binder.bind(test.value());
    ValueType wanted = value == null ? TEXT : value.type();
    Expression array =
        test.candidates() instanceof Syntax.Array listed
                && listed.elements().stream().allMatch(binder::isUntyped)
            ? listed(listed, wanted)
            : array(binder.bindPreferring(test.candidates(), wanted.array()), "ANY or ALL");
    Expression left =
        value == null ? binder.bindPreferring(test.value(), array.type().element()) : value;
    List<Expression> elements = knownElements(Label.strip(array));
    if (elements == null) {
      return overRows(symbol, left, array, test.all());
    }
    if (Comparisons.named(symbol) == (test.all() ? Operation.NOT_EQUAL : Operation.EQUAL)) {
      Expression in = binder.microseconds().in(left, elements);
      return test.all() ? Operators.not(in) : in;
    }
    return joined(
        elements.stream().map(each -> binder.microseconds().compare(symbol, left, each)).toList(),
        test.all());
  }

  private List<Syntax> patterns(Syntax array) {
    if (array instanceof Syntax.Array listed) {
      return listed.elements();
    }
    Expression texts = binder.bind(array, TEXT_ARRAY, "ANY or ALL");
    if (!(texts instanceof Constant constant)) {
      throw Errors.unsupported("matching with an array of patterns that is not constant");
    }
    Object elements = Values.of(constant);
    return elements == null
        ? List.of(Syntax.Untyped.NULL)
        : Values.elements(elements).stream()
            .<Syntax>map(each -> new Syntax.Untyped((String) each))
            .toList();
  }

  static @Nullable List<Expression> knownElements(Expression array) {
    if (array instanceof Constant constant && Values.of(constant) instanceof List<?> elements) {
      return elements.stream()
          .<Expression>map(each -> Values.constant(array.type().element(), each))
          .toList();
    }
    return array instanceof Expression.Call call && call.operation() == Operation.ARRAY
        ? call.arguments()
        : null;
  }

  /** All elements pass a test if none passes its opposite. */
  private Expression overRows(String symbol, Expression value, Expression array, boolean all) {
    ValueType type =
        Types.ofOperands(value, new Expression.Column(0, array.type().element()), symbol);
    String opposite =
        Map.of("=", "<>", "<", ">=", "<=", ">", ">", "<=", ">=", "<").getOrDefault(symbol, "=");
    Operation comparison = Objects.requireNonNull(Comparisons.named(all ? opposite : symbol));
    Expression any =
        binder
            .microseconds()
            .any(
                Comparisons.saturating(binder.convert(value, type), value),
                comparison,
                binder.convert(array, type.array()));
    return all ? Operators.not(any) : any;
  }

  private static Expression joined(List<Expression> tests, boolean all) {
    return tests.isEmpty()
        ? Constant.of(BOOLEAN, all ? 1 : 0)
        : Calls.join(all ? Operation.AND : Operation.OR, tests);
  }

  /** Binds {@code @>}, {@code <@} or {@code &&}. */
  Expression compare(String symbol, List<Syntax> operands) {
    List<Expression> sides = binder.unify(operands, "operator " + symbol);
    array(sides.getFirst(), symbol);
    List<Expression> turned = symbol.equals("<@") ? sides.reversed() : sides;
    Operation operation = symbol.equals("&&") ? Operation.OVERLAPS : Operation.CONTAINS;
    return Calls.call(operation, BOOLEAN, Expressions.map(turned, binder.microseconds()::searched));
  }

  /** Each side is an array or an element. */
  Expression concatenate(Expression left, Expression right) {
    List<Expression> arrays =
        Stream.of(left, right)
            .map(side ->
                side.type().isArray()
                    ? side
                    : Calls.call(Operation.ARRAY, side.type().array(), side))
            .toList();
    ValueType type = Types.common(arrays, "||");
    return Label.onIfAny(
        Label.ofElements(List.of(left, right)),
        Calls.call(
            Operation.ARRAY_CAT,
            type,
            arrays.stream().map(each -> binder.convert(each, type)).toList()));
  }

  /** Returns null if the function is not one of these. */
  @Nullable Expression bind(Arguments arguments) {
    return switch (arguments.call().name()) {
      case "cardinality" ->
          Calls.call(Operation.CARDINALITY, INTEGER, first(arguments.expect(1, 1)));
      case "array_ndims" -> unlessEmpty(first(arguments.expect(1, 1)), ONE, ONE);
      case "array_lower" ->
          unlessEmpty(first(arguments.expect(2, 2)), arguments.get(1, INTEGER), ONE);
      case "array_length", "array_upper" -> {
        Expression array = first(arguments.expect(2, 2));
        yield unlessEmpty(
            array, arguments.get(1, INTEGER), Calls.call(Operation.CARDINALITY, INTEGER, array));
      }
      case "array_cat" -> {
        List<Expression> sides =
            binder.unify(arguments.expect(2, 2).call().arguments(), "array_cat()");
        yield concatenate(array(sides.get(0), "array_cat()"), sides.get(1));
      }
      case "array_append" -> {
        List<Expression> both = withElement(arguments, 0);
        yield concatenate(both.get(0), both.get(1));
      }
      case "array_prepend" -> {
        List<Expression> both = withElement(arguments, 1);
        yield concatenate(both.get(1), both.get(0));
      }
      case "array_position" -> {
        List<Expression> both = withElement(arguments, 0);
        yield Calls.call(
            Operation.ARRAY_POSITION,
            INTEGER,
            Expressions.map(both, binder.microseconds()::searched));
      }
      case "array_remove" -> {
        List<Expression> both = withElement(arguments, 0);
        Expression array = binder.microseconds().searchedFor(both.get(0), both.get(1));
        Expression value = binder.microseconds().searched(both.get(1));
        yield Label.carryElements(
            both.getFirst(), Calls.call(Operation.ARRAY_REMOVE, array.type(), array, value));
      }
      case "array_to_string" ->
          join(
              first(arguments.expect(2, 3)),
              arguments.get(1, TEXT),
              arguments.count() == 3 ? arguments.get(2, TEXT) : Constant.nullOf(TEXT));
      default -> null;
    };
  }

  Expression join(Expression array, Expression separator, Expression forNull) {
    // By way of the array's own text, which spells booleans t and f.
    Expression texts =
        array.type() == ValueType.BOOLEAN_ARRAY ? binder.convert(array, TEXT) : array;
    return Calls.call(
        Operation.ARRAY_TO_STRING, TEXT, binder.convert(texts, TEXT_ARRAY), separator, forNull);
  }

  /** An array and a value, brought to one type. */
  private List<Expression> withElement(Arguments arguments, int arrayIndex) {
    List<Syntax> written = arguments.expect(2, 2).call().arguments();
    Syntax element = written.get(1 - arrayIndex);
    Expression model = binder.isUntyped(written.get(arrayIndex)) ? binder.bind(element) : null;
    Expression given =
        model == null
            ? binder.bind(written.get(arrayIndex))
            : binder.bindPreferring(
                written.get(arrayIndex), model.type().array(), Label.ofNames(model));
    Expression array = array(given, arguments.function());
    Expression value = binder.bindPreferring(element, array.type().element(), Label.ofNames(array));
    ValueType type =
        Types.common(
            List.of(new Expression.Column(0, array.type().element()), value), arguments.function());
    Label label = Label.ofNames(List.of(array, value));
    return List.of(
        Label.onIfAny(label, binder.convert(array, type.array())),
        Label.onIfAny(label, binder.convert(value, type)));
  }

  /** An empty array has no dimension, and others have only the first. */
  private static Expression unlessEmpty(Expression array, Expression dimension, Expression value) {
    Expression size = Calls.call(Operation.CARDINALITY, INTEGER, array);
    return Calls.onlyIf(
        Calls.test(
            Operation.AND,
            Calls.test(Operation.GREATER_OR_EQUAL, size, ONE),
            Calls.test(Operation.EQUAL, dimension, ONE)),
        value);
  }

  private static Expression scalar(Expression element) {
    if (element.type().isArray()) {
      throw Errors.unsupported("an array of several dimensions");
    }
    return element;
  }

  private static Expression first(Arguments arguments) {
    return array(arguments.get(0), arguments.function());
  }

  private static Expression array(Expression value, String place) {
    if (!value.type().isArray()) {
      throw Calls.mismatch(place + " needs an array, not type " + value.type().sqlName());
    }
    return value;
  }
}
