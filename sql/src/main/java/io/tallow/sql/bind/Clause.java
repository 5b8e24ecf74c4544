package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where expressions are bound, and what they have asked for that needs a step of its own. Until
 * that step is added, a column stands for its result.
 */
final class Clause {
  private static final Syntax.Call RANDOM = Syntax.Call.of("random", List.of());

  private final Scope scope;
  private final Subqueries subqueries;
  private final @Nullable Windows windows;
  private final @Nullable SetFunctions setFunctions;
  private @Nullable RandomCalls randomCalls;

  /** An operand may be bound several times, but draws once. */
  private @Nullable IdentityHashMap<Syntax, Expression> drawn;

  /** One that allows subqueries, but no windows or functions that give rows. */
  Clause(Scope scope) {
    this(scope, null, null);
  }

  Clause(Scope scope, @Nullable Windows windows, @Nullable SetFunctions setFunctions) {
    this.scope = scope;
    this.subqueries = new Subqueries(scope);
    this.windows = windows;
    this.setFunctions = setFunctions;
  }

  Clause drawingFrom(RandomCalls calls) {
    randomCalls = calls;
    return this;
  }

  Scope scope() {
    return scope;
  }

  Subqueries subqueries() {
    return subqueries;
  }

  /** A binder that allows no aggregates. */
  Binder binder(String name) {
    return new Binder(this, null, name);
  }

  Expression window(Binder binder, Syntax.Windowed call, String place) {
    if (windows == null) {
      throw Errors.windowing("window functions are not allowed in " + place);
    }
    return windows.bind(binder, call);
  }

  /** Returns null for an ordinary function or aggregate. */
  @Nullable Expression special(Binder binder, Syntax.Call call, String place) {
    if (call.name().equals("grouping") && !call.hasAggregateClause()) {
      return binder.grouping().setOf(call.arguments().stream().map(binder::bind).toList());
    }
    if (call.equals(RANDOM)) {
      if (drawn == null) {
        drawn = new IdentityHashMap<>();
      }
      return drawn.computeIfAbsent(call, _ -> random(place));
    }
    if (Windows.needsWindow(call.name())) {
      throw Errors.windowing("window function " + call.name() + " requires an OVER clause");
    }
    if (!SetFunctions.givesRows(call.name())) {
      return null;
    }
    if (setFunctions == null) {
      throw Errors.unsupported(call.name() + "() in " + place);
    }
    return setFunctions.value(binder, call);
  }

  private Expression random(String place) {
    if (randomCalls != null) {
      return randomCalls.draw();
    }
    if (!place.equals("VALUES")) {
      throw Errors.unsupported("random() in " + place);
    }
    return new RandomCalls(scope).draw();
  }
}
