package io.tallow.sql;

import io.tallow.model.ColumnUse;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.QueryBinder;
import io.tallow.sql.bind.Relation;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Refiltering;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query of one table once, for all that differ only in their WHERE clause. That clause and
 * FROM are bound every time, so access, names and values are never taken from an earlier statement.
 * Safe for many threads.
 */
final class PlanCache {
  private static final long CAPACITY_BYTES = 8 << 20;

  record Planned(Plan plan, List<ResultColumn> columns, @Nullable ColumnUse use) {}

  private record Key(Query.Outline outline, long tableId, ZoneId zone) {}

  /** Its {@code use} is that of the outline alone. */
  private record Entry(TableSchema table, Planned planned, long bytes) {}

  private final SqlLimits limits;
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  PlanCache(SqlLimits limits) {
    this.limits = limits;
  }

  Planned plan(Context context, Tables tables, Query query) {
    ColumnIds ids = new ColumnIds();
    Query.Outline outline = query.outline();
    // A parameter outside WHERE may get its type from any clause, so all are bound together.
    boolean outputsFirst =
        context.infersParameters()
            && (outline == null || outline.before().contains("$") || outline.after().contains("$"));
    QueryBinder.Filtered begun =
        outputsFirst ? null : QueryBinder.bindThroughWhere(context, tables, ids, query);
    Node.Table table = begun == null ? null : Nodes.tableOf(begun.rows());
    if (begun == null || outline == null || table == null || !tables.areOneStored()) {
      Relation result =
          begun == null ? QueryBinder.bind(context, tables, ids, query) : begun.finish().get();
      return plan(context, result, ids, tables.areAllStored() ? NamesUsed.in(query, null) : null);
    }
    Key key = new Key(outline, table.schema().id(), context.zone());
    Planned planned = find(key, table.schema());
    if (planned != null) {
      Plan plan = Refiltering.apply(planned.plan, table, Nodes.conditionsOf(begun.rows()));
      return withWhere(plan, planned, begun);
    }
    int particularsBefore = context.particularsRead();
    Relation result = begun.finish().get();
    planned =
        plan(
            context,
            result,
            ids,
            tables.areAllStored() ? NamesUsed.in(query, begun.where()) : null);
    if (context.particularsRead() == particularsBefore
        && tables.areOneStored()
        && Refiltering.suits(result.node(), begun.rows())) {
      long size =
          context.bytesBound()
              + 4L * (outline.before().length() + outline.after().length())
              + 128L * (8 + planned.columns.size())
              + 8L * table.schema().columns().size();
      keep(key, new Entry(table.schema(), planned, size));
    }
    return withWhere(planned.plan, planned, begun);
  }

  /** Plans without the cache. */
  Planned plan(Context context, Relation result, ColumnIds ids, @Nullable ColumnUse use) {
    return new Planned(
        new Staging(limits, context.sendsNewSteps(), ids).start(result.projection()),
        result.resultColumns(),
        use);
  }

  private static Planned withWhere(Plan plan, Planned outline, QueryBinder.Filtered begun) {
    ColumnUse inWhere = NamesUsed.in(begun.where(), null);
    ColumnUse use = outline.use == null || inWhere == null ? null : outline.use.plusNames(inWhere);
    return new Planned(plan, outline.columns, use);
  }

  private synchronized @Nullable Planned find(Key key, TableSchema table) {
    Entry entry = entries.get(key);
    if (entry == null || entry.table.equals(table)) {
      return entry == null ? null : entry.planned;
    }
    if (!table.holds(entry.table, Reliance.PLAN, entry.planned.use)) {
      return null;
    }
    entries.put(key, new Entry(table, entry.planned, entry.bytes));
    return entry.planned;
  }

  private synchronized void keep(Key key, Entry entry) {
    if (entry.bytes > CAPACITY_BYTES / 16) {
      return;
    }
    Entry replaced = entries.put(key, entry);
    bytes += entry.bytes - (replaced == null ? 0 : replaced.bytes);
    while (bytes > CAPACITY_BYTES) {
      bytes -= entries.pollFirstEntry().getValue().bytes;
    }
  }
}
