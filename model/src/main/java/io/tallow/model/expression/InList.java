package io.tallow.model.expression;

import io.tallow.model.expression.Expression.Constant;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operands of IN. They keep the set of candidates, since a scan tests each series apart. */
final class InList extends AbstractList<Expression> implements RandomAccess {
  private final List<Expression> operands;
  private volatile @Nullable Set<Constant> candidates;

  private InList(List<Expression> operands) {
    this.operands = operands;
  }

  static InList wrap(List<Expression> operands) {
    return operands instanceof InList list ? list : new InList(operands);
  }

  @Override
  public Expression get(int index) {
    return operands.get(index);
  }

  @Override
  public int size() {
    return operands.size();
  }

  boolean hasCandidate(Constant value) {
    Set<Constant> known = candidates;
    if (known == null) {
      known = stream().skip(1).map(each -> canonical((Constant) each)).collect(Collectors.toSet());
      candidates = known;
    }
    return known.contains(canonical(value));
  }

  /** Equal doubles can differ in their bits: there are two zeros and many NaNs. */
  private static Constant canonical(Constant constant) {
    if (constant.type().isPacked()) {
      return Constant.of(ValueOrder.identity(constant.type(), constant.asText()));
    }
    return constant.type().storage() == ValueType.Storage.DOUBLES
        ? Constant.of(ValueType.BIGINT, ValueOrder.rank(constant.asDouble()))
        : constant;
  }
}
