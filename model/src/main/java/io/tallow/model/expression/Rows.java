package io.tallow.model.expression;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What an expression is evaluated over: equally long columns, found by id. */
public interface Rows {
  int size();

  /** A vector of exactly {@link #size()} rows. It may be asked for more than once. */
  Vector column(int id);

  /** Is there if these rows are one of many stretches that a worker reads in turn. */
  default @Nullable PartnerMemos partnerMemos() {
    return null;
  }

  /** Rows whose column ids are positions in the list. */
  static Rows of(int size, List<Vector> columns) {
    return of(size, columns::get);
  }

  static Rows of(int size, IntFunction<Vector> columns) {
    return new Rows() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public Vector column(int id) {
        return columns.apply(id);
      }
    };
  }

  /** A view of some rows, given in ascending order. */
  default Rows subset(int[] rows) {
    return rows.length == size() ? this : of(rows.length, id -> column(id).take(rows));
  }
}
