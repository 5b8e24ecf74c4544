package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.procedure.Outcome;
import java.util.List;
import java.util.function.Function;

/** Has a storage node look at one table's rows where they lie in a backup. */
record BackupSearch(Context context, String folder, BackupIndex.TableCopy copy, String progress) {
  /** Goes on with whether the table, or one of its materialized views, has a row in those times. */
  Outcome<Task, Change> anyRow(
      TableSchema table, long from, long before, Function<Boolean, Outcome<Task, Change>> then) {
    Column time = table.timeColumn();
    var oneTime =
        new ScanPlan.RawRows(
            List.of(new Expression.Column(time.id(), ValueType.of(time))), List.of(), 1, 1);
    ScanPlan plan = ScanPlan.of(table, from, before - 1, List.of(), null, null, oneTime);
    OwnerChooser workers = context.owners(1);
    if (workers == null) {
      return context.waitForNodes("a storage node");
    }
    long worker = workers.choose(new Region.Group(copy.schema().databaseId(), 0));
    return context.call(
        progress,
        context.folders().copy(worker, copy.searching(folder, plan)),
        search -> then.apply(search.found()));
  }
}
