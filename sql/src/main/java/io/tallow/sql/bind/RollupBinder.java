package io.tallow.sql.bind;

import io.tallow.model.TableSchema;
import io.tallow.model.View;
import io.tallow.model.scan.RollupQuery;
import io.tallow.sql.catalog.BoundView;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.Node;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Connects the query of a materialized view with its rollup. */
final class RollupBinder {
  /** Changes every field of the clock, from the year to the microsecond. */
  private static final long ANOTHER_TIME_NANOS =
      Duration.ofDays(400).plusSeconds(3661).plusNanos(1_001_000).toNanos();

  private RollupBinder() {}

  /** Makes a view's bound query read its rollup. */
  static Node use(Scope scope, Tables.Viewed viewed, Node query) {
    Conditions conditions = scope.context().conditions();
    if (conditions != null) {
      // A template would put the table itself in place of its rollup.
      conditions.forbidReuse();
    }
    return new RollupShape(query).reading(viewed.schema().name(), scope.ids());
  }

  /** Takes a way to bind the query in a context. */
  static BoundView define(BoundView plain, Context context, Function<Context, Node> binding) {
    View view = plain.view();
    RollupShape shape = new RollupShape(binding.apply(context));
    TableSchema table = shape.table();
    if (!plain.sourceIds().equals(List.of(table.id()))) {
      throw RollupShape.refusal(
          "must read a table, not another view. A plain view can read a materialized one");
    }
    // Gateways of earlier releases take a rollup with more values than they expect for corrupt.
    boolean flagsMarkers = context.traits().endsSeries();
    RollupQuery query = shape.query(flagsMarkers);
    Context later =
        Context.running(context.session(), List.of(), context.now() + ANOTHER_TIME_NANOS);
    if (!query.equals(new RollupShape(binding.apply(later)).query(flagsMarkers))) {
      throw RollupShape.refusal("cannot depend on now(). Give it a ttl instead");
    }
    return new BoundView(
        new View(view.query(), view.zone(), view.outputs(), view.sources(), true, true),
        plain.sourceIds(),
        query.encodeWithinLimit(),
        table.visibleColumns().stream().filter(each -> view.uses(table.name(), each.id())).toList(),
        plain.tagOutputs());
  }
}
