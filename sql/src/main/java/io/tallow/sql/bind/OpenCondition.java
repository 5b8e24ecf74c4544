package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.syntax.Syntax;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One of the {@link Conditions}. Once it has been prepared, any thread may bind it again. */
final class OpenCondition {
  /** The parser repeats operands, so a short text can have very many. */
  private static final int MOST_PARTS = 10_000;

  /** Makes a part of the condition from a text's pieces. */
  private interface Form extends Function<List<String>, Syntax> {}

  private final Syntax syntax;
  private final String place;
  private final Expression first;
  private final List<Expression> firstConjuncts;
  private final ColumnIds ids;
  private final @Nullable ViewBinder view;

  /** Whether it reads the clock, the session or an argument. */
  private final boolean isParticular;

  /** Its columns and typed literals, which need not be bound again. */
  private final IdentityHashMap<Syntax, Syntax> bound = new IdentityHashMap<>(4);

  private final IntArrayList pieces = new IntArrayList(2);
  private final List<String> firstPieces = new ArrayList<>(2);
  private Form form;

  OpenCondition(Clause clause, Syntax syntax, String place, IntSupplier particularsRead) {
    this.syntax = syntax;
    this.place = place;
    this.form = _ -> syntax;
    Binder binder = clause.binder("WHERE");
    ViewBinder around = binder.context().view();
    view = around == null ? null : around.again();
    ids = clause.scope().ids();
    int before = particularsRead.getAsInt();
    first = binder.bind(syntax, ValueType.BOOLEAN, place);
    firstConjuncts = Expressions.conjuncts(first);
    isParticular = particularsRead.getAsInt() > before;
    bindParts(binder, syntax, particularsRead);
  }

  /** Whether it is made only of operators and plain calls. */
  static boolean suits(Syntax syntax) {
    Deque<Syntax> left = new ArrayDeque<>(List.of(syntax));
    for (int count = 0; count < MOST_PARTS && !left.isEmpty(); count++) {
      List<Syntax> parts = partsOf(left.pop());
      if (parts == null) {
        return false;
      }
      parts.forEach(left::push);
    }
    return left.isEmpty();
  }

  static @Nullable String literalOf(Object part) {
    return switch (part) {
      case Syntax.Untyped string -> string.text();
      case Syntax.Numeral number -> number.digits();
      default -> null;
    };
  }

  Syntax syntax() {
    return syntax;
  }

  Expression first() {
    return first;
  }

  private void bindParts(Binder binder, Syntax part, IntSupplier particularsRead) {
    boolean isColumn = part instanceof Syntax.ColumnName;
    if (!isColumn && !(part instanceof Syntax.Cast(Syntax.Untyped _, _))) {
      requireNonNull(partsOf(part)).forEach(each -> bindParts(binder, each, particularsRead));
      return;
    }
    int before = particularsRead.getAsInt();
    Expression value = binder.bind(part);
    if (particularsRead.getAsInt() == before) {
      bound.put(part, new Syntax.Bound(value));
    }
  }

  /** Takes the pieces of the text by their literals' strings, and marks those that it reads. */
  void prepare(IdentityHashMap<String, Integer> positions, boolean[] read) {
    form = formOf(syntax, positions);
    pieces.forEach(piece -> read[piece] = true);
  }

  private Form formOf(Syntax part, IdentityHashMap<String, Integer> positions) {
    String literal = literalOf(part);
    Integer piece = positions.get(literal);
    if (literal != null && piece != null) {
      pieces.add(piece.intValue());
      firstPieces.add(literal);
      return part instanceof Syntax.Numeral
          ? texts -> new Syntax.Numeral(texts.get(piece))
          : texts -> new Syntax.Untyped(texts.get(piece));
    }
    int from = pieces.size();
    List<Form> forms =
        requireNonNull(partsOf(part)).stream().map(each -> formOf(each, positions)).toList();
    int to = pieces.size();
    Form anew =
        texts -> {
          List<Syntax> parts = new ArrayList<>(forms.size());
          for (Form each : forms) {
            parts.add(each.apply(texts));
          }
          return withParts(part, parts);
        };
    Syntax known = bound.get(part);
    if (from == to) {
      Syntax fixed = known == null ? anew.apply(List.of()) : known;
      return _ -> fixed;
    }
    return known == null ? anew : texts -> repeats(texts, from, to) ? known : anew.apply(texts);
  }

  private boolean repeats(List<String> texts, int from, int to) {
    for (int i = from; i < to; i++) {
      if (!texts.get(pieces.getInt(i)).equals(firstPieces.get(i))) {
        return false;
      }
    }
    return true;
  }

  List<Expression> bindAgain(Context context, Tables tables, List<String> texts) {
    if (!isParticular && repeats(texts, 0, pieces.size())) {
      return firstConjuncts;
    }
    Binder binder =
        new Clause(new Scope(context, tables, ids, null, Relation.oneRow(), null)).binder("WHERE");
    return context.within(
        view == null ? null : view.again(),
        () -> Expressions.conjuncts(binder.bind(form.apply(texts), ValueType.BOOLEAN, place)));
  }

  private static @Nullable List<Syntax> partsOf(Syntax syntax) {
    return switch (syntax) {
      case Syntax.ColumnName _, Syntax.Numeral _, Syntax.Untyped _, Syntax.Parameter _ -> List.of();
      case Syntax.Operator operator -> operator.operands();
      case Syntax.Cast cast -> List.of(cast.value());
      case Syntax.Array array -> array.elements();
      case Syntax.NamedArgument argument -> List.of(argument.value());
      case Syntax.Quantified test -> List.of(test.value(), test.candidates());
      case Syntax.Call call when !call.hasAggregateClause() -> call.arguments();
      default -> null;
    };
  }

  private static Syntax withParts(Syntax syntax, List<Syntax> parts) {
    return switch (syntax) {
      case Syntax.Operator operator -> new Syntax.Operator(operator.symbol(), parts);
      case Syntax.Cast cast -> new Syntax.Cast(parts.getFirst(), cast.type());
      case Syntax.Array _ -> new Syntax.Array(parts);
      case Syntax.NamedArgument argument ->
          new Syntax.NamedArgument(argument.name(), parts.getFirst());
      case Syntax.Quantified test ->
          new Syntax.Quantified(test.symbol(), parts.getFirst(), test.all(), parts.getLast());
      case Syntax.Call call -> Syntax.Call.of(call.name(), parts);
      default -> syntax;
    };
  }
}
