package io.tallow.gateway.ingest;

import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The new series of one plan's rows that wait for a table or a column. They count against {@code
 * max_series} already, so that nothing is made for a row which the next plan would refuse.
 */
final class AwaitedSeries {
  private final WritePlan plan;
  private final LongSet awaited = new LongOpenHashSet(0);

  AwaitedSeries(WritePlan plan) {
    this.plan = plan;
  }

  /** A tag's part of a series' hash. The parts are added up, so their order does not matter. */
  static long hashOf(String tag, int valueHash) {
    return HashCommon.mix(
        (long) tag.hashCode() << Integer.SIZE | Integer.toUnsignedLong(valueHash));
  }

  /**
   * Lets a row ask for what it lacks, if there is room for its series.
   *
   * @param tags the row with its tags, if the table has them all
   */
  void admit(TablePlan table, @Nullable RowBuilder tags, long hashOfTags, Runnable asking) {
    ActiveSeries active = plan.activeSeries();
    long series = hashOfTags + HashCommon.mix((long) table.name().hashCode());
    if (active == null || awaited.contains(series) || holds(active, table, tags)) {
      asking.run();
    } else {
      requireRoom(active);
      asking.run();
      awaited.add(series);
    }
  }

  /** Keeps a row that lacks nothing from taking the room of those that wait. */
  void leaveRoom(TablePlan table, RowBuilder row) {
    ActiveSeries active = plan.activeSeries();
    if (active != null && !awaited.isEmpty() && !holds(active, table, row)) {
      requireRoom(active);
    }
  }

  private static boolean holds(ActiveSeries active, TablePlan table, @Nullable RowBuilder tags) {
    TableSchema schema = table.schema();
    return schema != null
        && tags != null
        && active.holds(schema.id(), tags.key(schema.firstTagId()));
  }

  private void requireRoom(ActiveSeries active) {
    if (!active.hasRoomFor(awaited.size() + 1L, plan.nowNanos())) {
      throw plan.refuseSeries(active);
    }
  }
}
