package io.tallow.sql.run;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Series;
import io.tallow.sql.syntax.Errors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Repeats each input row for each value of its series, a bounded number at a time. */
final class SeriesPages implements Pages {
  private static final int VALUES_IN_PAGE = 1 << 17;

  /**
   * A value that is not an integer is computed by an expression, which costs this many times more.
   */
  private static final int COST_OF_A_STEP = 32;

  private final Execution execution;
  private final Pages input;
  private final Series series;
  private final ValueType type;
  private final int width;
  private @Nullable Expansion current;

  SeriesPages(Execution execution, Plan.Expand plan) {
    this.execution = execution;
    this.series = plan.series();
    this.type = series.start().type();
    this.width = plan.types().size() + (counts() ? 0 : COST_OF_A_STEP);
    this.input = new Slices(new Steps(execution).pages(plan.input()), width);
  }

  private boolean counts() {
    return type.isInteger() && type != ValueType.UNSIGNED;
  }

  @Override
  public CompletableFuture<Page> next() {
    if (current != null) {
      return execution.work(VALUES_IN_PAGE, current::next);
    }
    // How long a series is, is not known beforehand, so the first page is a short one.
    return input
        .next()
        .thenCompose(
            page -> execution.work((long) page.size() * width, () -> new Expansion(page).next()));
  }

  private final class Expansion {
    final Page page;
    final Vector starts;
    final Vector stops;
    final Vector steps;
    int most = 256;
    int row;
    long given;

    /** The value to give next, and 1 or -1 for the way that the series runs. */
    Vector value;

    int direction;

    Expansion(Page page) {
      this.page = page;
      starts = Evaluator.evaluate(series.start(), page);
      stops = Evaluator.evaluate(series.stop(), page);
      steps = Evaluator.evaluate(series.step(), page);
      value = starts;
    }

    Page next() {
      IntArrayList rows = new IntArrayList();
      VectorBuilder values = new VectorBuilder(type, 0);
      VectorBuilder ordinals = new VectorBuilder(ValueType.BIGINT, 0);
      while (row < page.size() && rows.size() < most) {
        boolean isNull = starts.isNull(row) || stops.isNull(row) || steps.isNull(row);
        if (!isNull && (counts() ? count(values) : step(values))) {
          rows.add(row);
          ordinals.addLong(++given);
        } else {
          row++;
          given = 0;
        }
      }
      most = Math.max(1, VALUES_IN_PAGE / width);
      current = row < page.size() ? this : null;
      List<Vector> added = List.of(values.build(), ordinals.build());
      return new Page(
          Expressions.concat(page.take(rows.toIntArray()).columns(), added),
          rows.size(),
          current == null && page.last());
    }

    /** Adds the next value, if there is one. */
    private boolean count(VectorBuilder values) {
      long start = ((Vector.Longs) starts).values()[row];
      long stop = ((Vector.Longs) stops).values()[row];
      long step = ((Vector.Longs) steps).values()[row];
      if (step == 0) {
        throw zeroStep();
      }
      // The distance may not fit a signed long.
      long distance = step > 0 ? stop - start : start - stop;
      if ((step > 0 ? start > stop : start < stop)
          || Long.compareUnsigned(given, Long.divideUnsigned(distance, step > 0 ? step : -step))
              > 0) {
        return false;
      }
      values.addLong(start + given * step);
      return true;
    }

    private boolean step(VectorBuilder values) {
      if (given == 0 && type == ValueType.NUMERIC) {
        for (Vector argument : List.of(starts, stops, steps)) {
          if (Values.at(type, argument, row) instanceof Double) {
            throw Errors.invalid("an argument of generate_series() cannot be NaN or infinite");
          }
        }
      }
      int[] only = {row};
      Vector before = given == 0 ? starts.take(only) : value;
      Vector after =
          Evaluator.evaluate(series.next(), Rows.of(1, List.of(before, steps.take(only))));
      int way = Integer.signum(ValueOrder.compare(type, after, 0, before, 0));
      direction = given == 0 ? way : direction;
      if (way == 0) {
        throw zeroStep();
      }
      if (Integer.signum(ValueOrder.compare(type, before, 0, stops, row)) == direction) {
        return false;
      }
      values.add(before, 0);
      value = after;
      return true;
    }
  }

  private static TallowException zeroStep() {
    return Errors.invalid("step size cannot equal zero");
  }
}
