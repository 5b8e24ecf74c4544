package io.tallow.influxql.syntax;

import io.tallow.model.expression.Expression.Constant;
import java.util.List;
import java.util.function.UnaryOperator;

/** An expression as written, without its parentheses. */
public sealed interface Expr {

  default List<Expr> operands() {
    return switch (this) {
      case Call call -> call.arguments();
      case Binary binary -> List.of(binary.left(), binary.right());
      case Junction junction -> junction.parts();
      case Ref _, Wildcard _, Regex _, Literal _, Duration _ -> List.of();
    };
  }

  default Expr mapOperands(UnaryOperator<Expr> change) {
    return switch (this) {
      case Call(String name, var arguments) -> new Call(name, mapped(arguments, change));
      case Binary(var operator, Expr left, Expr right, int height) ->
          new Binary(operator, change.apply(left), change.apply(right), height);
      case Junction(boolean all, var parts) -> new Junction(all, mapped(parts, change));
      case Ref _, Wildcard _, Regex _, Literal _, Duration _ -> this;
    };
  }

  private static List<Expr> mapped(List<Expr> operands, UnaryOperator<Expr> change) {
    Expr[] changed = new Expr[operands.size()];
    for (int i = 0; i < changed.length; i++) {
      changed[i] = change.apply(operands.get(i));
    }
    return List.of(changed);
  }

  /** How many levels of operands lie below it. */
  default int height() {
    int height = 0;
    for (Expr operand : operands()) {
      height = Math.max(height, 1 + operand.height());
    }
    return height;
  }

  /** A field, a tag or the time. The type is that of its cast, until the name is resolved. */
  record Ref(String name, Type type) implements Expr {
    /** With the type that its name was found to have, unless its cast names another. */
    public Ref resolved(Type found) {
      boolean stays = type.isKnown() || (type == Type.FIELD && found == Type.TAG);
      return stays ? this : new Ref(name, found);
    }

    public boolean isTime() {
      return name.equalsIgnoreCase("time");
    }
  }

  /** {@code *}, whose type is ANY, FIELD or TAG. */
  record Wildcard(Type type) implements Expr {}

  record Regex(String source) implements Expr {}

  /** A number, a string or a boolean. */
  record Literal(Constant value) implements Expr {}

  record Duration(long nanos) implements Expr {}

  /** The name is in lower case. */
  record Call(String name, List<Expr> arguments) implements Expr {}

  record Binary(Operator operator, Expr left, Expr right, int height) implements Expr {}

  /** Conditions joined by AND if {@code all} must hold, and otherwise by OR. */
  record Junction(boolean all, List<Expr> parts) implements Expr {}
}
