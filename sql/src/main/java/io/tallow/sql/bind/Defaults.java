package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.Declaration.Default;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.DefaultBinder;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the defaults of columns. One is a constant, the present time, or a random UUID. */
public record Defaults(Context context) implements DefaultBinder {
  private static final Set<String> OF_THE_SESSION =
      Set.of("current_user", "current_role", "session_user", "user", "current_setting");

  /** Two times that share neither their date nor their time of day. */
  private static final List<Long> TRIED_TIMES =
      List.of(1_000_000_000_123_457_000L, 2_000_000_007_654_321_000L);

  static boolean isRandomUuid(Syntax syntax) {
    return syntax instanceof Syntax.Call call
        && call.arguments().isEmpty()
        && call.name().equals("gen_random_uuid");
  }

  /**
   * It finds out whether the expression is a constant or the present time by trying it at two
   * times.
   */
  @Override
  public Declaration.@Nullable Default bind(Syntax expression, Column column) {
    ValueType type = ValueType.shownFor(column);
    if (isRandomUuid(expression) && (type == ValueType.UUID || type == ValueType.TEXT)) {
      return new Default(Default.Kind.RANDOM_UUID, null);
    }
    if (!NamesUsed.has(
        expression,
        part ->
            part instanceof Query
                || (part instanceof Syntax.Call call && OF_THE_SESSION.contains(call.name())))) {
      List<Constant> values =
          TRIED_TIMES.stream().map(now -> valueAt(now, expression, column)).toList();
      if (values.getFirst().equals(values.getLast())) {
        return values.getFirst().hasValue() ? constant(column, values.getFirst()) : null;
      }
      Column present =
          column.withDeclaration(
              column.declaration().withDefault(new Default(Default.Kind.NOW, null)));
      if ((type == ValueType.TIMESTAMP || type == ValueType.DATE || type == ValueType.TEXT)
          && values.equals(
              TRIED_TIMES.stream()
                  .map(now -> StoredValues.defaultOf(present, now, context.zone()))
                  .toList())) {
        return present.declaration().byDefault();
      }
    }
    throw Errors.unsupported(
        "a DEFAULT other than a constant, now(), current_date or gen_random_uuid()");
  }

  @Override
  public Default present(Column column) {
    return constant(column, StoredValues.defaultOf(column, context.now(), context.zone()));
  }

  private static Default constant(Column column, Constant stored) {
    return new Default(
        Default.Kind.CONSTANT, StoredValues.format(StoredValues.shown(column, stored)));
  }

  private Constant valueAt(long now, Syntax expression, Column column) {
    boolean isDate = ValueType.shownFor(column) == ValueType.DATE;
    Syntax value = isDate ? new Syntax.Cast(expression, TypeName.of("date")) : expression;
    return Evaluator.fold(
        context.atTime(
            now,
            then -> Targets.assign(new Binder(then, Relation.oneRow(), "DEFAULT"), value, column)));
  }
}
