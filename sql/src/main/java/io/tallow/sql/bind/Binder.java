package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds expressions over one relation, giving untyped literals the type that their place needs. */
final class Binder {
  private final Context context;
  private final Clause place;
  private final @Nullable Grouping grouping;
  private final String clause;
  private int depth;

  /** The operators inside the present expression that came to a constant. */
  private @Nullable IdentityHashMap<Syntax, Computed> computed;

  private record Computed(Constant value, long work) {}

  /** Binds a clause that allows neither aggregates nor subqueries. */
  Binder(Context context, Relation relation, String clause) {
    this(new Clause(new Scope(context, null, new ColumnIds(), null, relation, null)), null, clause);
  }

  Binder(Clause place, @Nullable Grouping grouping, String clause) {
    this.context = place.scope().context();
    this.place = place;
    this.grouping = grouping;
    this.clause = clause;
  }

  Context context() {
    return context;
  }

  Clause place() {
    return place;
  }

  MicrosecondRule microseconds() {
    return new MicrosecondRule(place.scope());
  }

  Tables tables() {
    Tables tables = place.scope().tables();
    if (tables == null) {
      throw Errors.unsupported("reading the catalog in this place");
    }
    Conditions conditions = context.conditions();
    if (conditions != null) {
      conditions.forbidReuse();
    }
    return tables;
  }

  Grouping grouping() {
    if (grouping == null) {
      throw new TallowException(
          ErrorCode.GROUPING_ERROR, "aggregate functions are not allowed in " + clause);
    }
    return grouping;
  }

  Binder withoutAggregates(String name) {
    return place.binder(name);
  }

  Expression bind(Syntax syntax) {
    Expression bound =
        switch (syntax) {
          case Syntax.ColumnName name -> place.scope().resolve(name).value();
          case Syntax.Bound known -> known.value();
          case Syntax.Numeral numeral -> number(numeral);
          case Syntax.Untyped _, Syntax.Parameter _ -> Literals.bind(this, syntax, null);
          case Syntax.Cast cast -> Casts.bind(this, cast);
          case Syntax.Operator operator -> operator(operator);
          case Syntax.Call call -> {
            Expression special = place.special(this, call, clause);
            yield special == null ? new Functions(this, call).bind() : special;
          }
          case Syntax.Star _ -> throw Errors.syntax("* is not allowed inside an expression");
          case Syntax.Quantified(_, _, _, Syntax.Subquery _),
              Syntax.Subquery _,
              Syntax.Exists _,
              Syntax.ArrayOfQuery _ ->
              place.subqueries().bind(this, syntax);
          case Syntax.Windowed call -> place.window(this, call, clause);
          case Syntax.Quantified quantified -> new ArrayFunctions(this).quantified(quantified);
          case Syntax.Collate collate -> collated(collate);
          case Syntax.Array array -> new ArrayFunctions(this).listed(array, null);
          case Syntax.Subscript subscript -> new ArrayFunctions(this).element(subscript);
          case Syntax.Slice slice -> new ArrayFunctions(this).slice(slice);
          case Syntax.Field field -> new CatalogValues(this).field(field);
          case Syntax.Row _ -> throw Errors.unsupported("a row as a value");
          case Syntax.NamedArgument _ -> throw Errors.unsupported("a named argument");
        };
    context.charge(bound, 0);
    return bound;
  }

  /**
   * The parser repeats operands, as of BETWEEN, so each nesting would double the computing of a
   * constant. A repeat is charged in full all the same, since that limit also bounds later walks of
   * the syntax. A repeat that reads a column is bound again, and charged for the tree that it
   * makes.
   */
  private Expression operator(Syntax.Operator operator) {
    Computed known = computed == null ? null : computed.get(operator);
    if (known != null) {
      context.charge(known.work());
      return known.value();
    }
    long before = context.work();
    depth++;
    try {
      Expression bound = new Operators(this).bind(operator);
      if (depth > 1 && bound instanceof Constant value) {
        computed = computed == null ? new IdentityHashMap<>(4) : computed;
        computed.put(operator, new Computed(value, context.work() - before));
      }
      return bound;
    } finally {
      if (--depth == 0) {
        computed = null;
      }
    }
  }

  /** Binds a value that may keep its own type, but takes this one if it has none. */
  Expression bindPreferring(Syntax syntax, ValueType type) {
    return isUntyped(syntax) ? Literals.bind(this, syntax, type) : bind(syntax);
  }

  /** The same beside values with a label, which a literal then has too. */
  Expression bindPreferring(Syntax syntax, ValueType type, @Nullable Label label) {
    if (label == null || !isUntyped(syntax)) {
      return bindPreferring(syntax, type);
    }
    return syntax instanceof Syntax.Untyped literal && literal.text() != null && !type.isArray()
        ? new CatalogValues(this).cast(syntax, TypeName.of(label.name()))
        : label.on(Literals.bind(this, syntax, type));
  }

  /** Binds a value that must have the type, or one that converts to it without a cast. */
  Expression bind(Syntax syntax, ValueType type, String place) {
    return require(bindPreferring(syntax, type), type, place);
  }

  Expression require(Expression value, ValueType type, String place) {
    if (!Types.isImplicit(value.type(), type)) {
      throw Calls.mismatch(
          "argument of %s must be type %s, not type %s"
              .formatted(place, type.sqlName(), value.type().sqlName()));
    }
    return convert(value, type);
  }

  /**
   * Binds a value that must be known before any row is read.
   *
   * @param standIn used for a parameter while the statement is only being described
   */
  Constant constant(Syntax syntax, Constant standIn, String place) {
    Expression value = bind(syntax, standIn.type(), place);
    if (!value.columnIds().isEmpty()) {
      throw Errors.unsupported("an argument of " + place + " that is not constant");
    }
    Constant constant = Evaluator.fold(value);
    if (!constant.hasValue() && !context.describing()) {
      throw Errors.invalid("argument of " + place + " must not be null");
    }
    return constant.hasValue() ? constant : standIn;
  }

  /** Binds a value ahead of its use, unless that use has yet to give it a type. */
  Syntax boundIfTyped(Syntax syntax) {
    return isUntyped(syntax) ? syntax : new Syntax.Bound(bind(syntax));
  }

  /** Binds values that must end up with one type. */
  List<Expression> unify(List<Syntax> all, String place) {
    List<@Nullable Expression> typed = new ArrayList<>();
    for (Syntax syntax : all) {
      typed.add(isUntyped(syntax) ? null : bind(syntax));
    }
    List<Expression> known = typed.stream().filter(Objects::nonNull).toList();
    ValueType type = Types.common(operands(known), place);
    Label label = Label.ofNames(known);
    List<Expression> unified = new ArrayList<>();
    for (Syntax syntax : all) {
      Expression value = typed.get(unified.size());
      value = value == null ? bindPreferring(syntax, type, label) : value;
      unified.add(Label.onIfAny(label, convert(value, type)));
    }
    return unified;
  }

  /** Values that meet in one operation, with the types that they have there. */
  List<Expression> operands(List<Expression> values) {
    ViewBinder view = context.view();
    return view == null || view.typesAsDeclared ? values : view.withUnsignedConstants(values);
  }

  private Expression number(Syntax.Numeral numeral) {
    Expression value = Literals.number(numeral.digits());
    ViewBinder view = context.view();
    if (view != null && !view.typesAsDeclared) {
      view.numerals.put(value, numeral);
    }
    return value;
  }

  boolean isUntyped(Syntax syntax) {
    return syntax instanceof Syntax.Untyped
        || (syntax instanceof Syntax.Parameter parameter
            && context.argument(parameter.index()).type() == null);
  }

  /** The text of a string or a parameter; null for NULL and for anything else. */
  @Nullable String textOf(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Untyped untyped -> untyped.text();
      case Syntax.Parameter parameter -> context.argument(parameter.index()).text();
      default -> null;
    };
  }

  /** Converts as CAST does, in the session's zone. */
  Expression convert(Expression value, ValueType type) {
    Label label = type == ValueType.TEXT ? Label.of(value) : null;
    label = type == ValueType.TEXT_ARRAY && value.type().isArray() ? Label.ofNames(value) : label;
    return Calls.cast(
        label == null ? value : new CatalogValues(this).text(label, value), type, context.zone());
  }

  Expression convert(Syntax syntax, Expression value, ValueType type) {
    return convert(value, type);
  }

  /** Text is ordered by code point, which these collations ask for. */
  private Expression collated(Syntax.Collate collate) {
    if (!List.of("default", "C", "POSIX", "ucs_basic").contains(collate.collation().text())) {
      throw Errors.unsupported("the collation " + collate.collation());
    }
    return bind(collate.value(), ValueType.TEXT, "COLLATE");
  }
}
