package io.tallow.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The types that only the catalog has. Each is a plain value that knows how it is shown, so that
 * nothing after the binder needs to know of them.
 */
enum Label {
  /** An oid that is shown as the name of its object, or an array of such. */
  REGCLASS,
  REGTYPE,
  REGNAMESPACE,
  REGROLE,
  REGPROC,
  /** An array that is shown with spaces, and whose subscripts count from 0. */
  VECTOR,
  /** An array of identifiers. Some drivers do not read that as they read an array of texts. */
  IDENTIFIERS,
  /** An array that is a row of the fields x and n. */
  PAIR,
  /** A text that goes into other JSON as it is, or an array of such. */
  JSON;

  Expression on(Expression value) {
    return Expression.Call.of(
        Operation.LABEL, value.type(), strip(value), Expression.Constant.of(name()));
  }

  static @Nullable Label of(Expression value) {
    return Calls.operand(value, Operation.LABEL, 1) instanceof Expression.Constant name
        ? valueOf(name.asText())
        : null;
  }

  /** The label by which an oid, or each in an array, is shown as a name. */
  static @Nullable Label ofNames(Expression value) {
    Label label = of(value);
    return label == VECTOR || label == IDENTIFIERS || label == PAIR || label == JSON ? null : label;
  }

  /** As in PostgreSQL, the first oid decides for the others, and for whole numbers beside them. */
  static @Nullable Label ofNames(List<Expression> values) {
    if (!values.stream().allMatch(each -> elementOf(each).isInteger())) {
      return null;
    }
    return values.stream()
        .filter(each -> elementOf(each) == ValueType.OID || ofNames(each) != null)
        .findFirst()
        .map(Label::ofNames)
        .orElse(null);
  }

  /** The label of an array that is made of these values. */
  static @Nullable Label ofElements(List<Expression> values) {
    return areJson(values) ? JSON : ofNames(values);
  }

  /** A literal beside JSON is JSON too, as in {@code coalesce(object, '{}')}. */
  private static boolean areJson(List<Expression> values) {
    return values.stream().anyMatch(each -> of(each) == JSON)
        && values.stream().allMatch(each -> of(each) == JSON || Json.isLiteral(each));
  }

  private static ValueType elementOf(Expression value) {
    return value.type().isArray() ? value.type().element() : value.type();
  }

  static Expression onIfAny(@Nullable Label label, Expression value) {
    return label == null ? value : label.on(value);
  }

  /** For an array that is made of a value, or a value that is taken from an array. */
  static Expression carryElements(Expression original, Expression replacement) {
    return onIfAny(of(original) == JSON ? JSON : ofNames(original), replacement);
  }

  static Expression strip(Expression value) {
    return requireNonNullElse(Calls.operand(value, Operation.LABEL, 0), value);
  }

  /** Gives a value the label, if any, of the one that it stands for. */
  static Expression carry(Expression original, Expression replacement) {
    return onIfAny(of(original), replacement);
  }

  /** Gives a value the label, if any, that all which it may stand for share. A NULL needs none. */
  static Expression carry(List<Expression> originals, Expression replacement) {
    if (areJson(originals)) {
      return JSON.on(replacement);
    }
    List<Expression> telling =
        originals.stream()
            .filter(each -> !(each instanceof Expression.Constant constant) || constant.hasValue())
            .toList();
    return !telling.isEmpty()
            && telling.stream().allMatch(each -> of(each) == of(telling.getFirst()))
        ? carry(telling.getFirst(), replacement)
        : replacement;
  }
}
