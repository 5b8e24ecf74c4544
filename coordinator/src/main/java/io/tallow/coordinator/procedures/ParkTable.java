package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.RegionRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the regions of a dropped table and takes them from their owners, so that keeping them
 * needs no memory and holds back no log. The drop itself has not waited for this. If a flush fails
 * it ends, and is started again later.
 */
public record ParkTable(long tableId) implements Task.First {
  public static final String TYPE = "park_table";

  public static Submission<Task> of(Table kept) {
    return Submission.system(
        TYPE, "dropped table " + kept.id(), List.of(), new ParkTable(kept.id()));
  }

  @Override
  public Outcome<Task, Change> run(Context context) {
    if (readable(context).stream().anyMatch(context.stalledOpenings()::isStalled)) {
      // It would keep other tables from their turns.
      return context.done();
    }
    return readable(context).isEmpty()
        ? park(context, null)
        : RegionSteps.whenAtRest(
            context,
            () -> readable(context),
            this,
            replies -> park(context, bytesOf(replies)),
            context::done);
  }

  private List<Region> owned(Context context) {
    return context.regions().ofTable(tableId).stream()
        .filter(region -> region.lease() != Tenure.NO_OWNER)
        .toList();
  }

  /** A refused region never opens, and so has nothing to release or flush. */
  private List<Region> readable(Context context) {
    return owned(context).stream().filter(region -> !region.isRefused()).toList();
  }

  private static @Nullable Long bytesOf(List<RegionRequest.HandedDown> replies) {
    long sum = 0;
    for (RegionRequest.HandedDown reply : replies) {
      Long bytes = reply.storedBytes();
      if (bytes == null) {
        return null;
      }
      sum += bytes;
    }
    return sum;
  }

  private Outcome<Task, Change> park(Context context, @Nullable Long bytes) {
    Table table = context.catalog().findTable(tableId);
    Dropped dropped = table == null ? null : table.dropped();
    if (table == null || dropped == null) {
      return context.done();
    }
    List<Change> changes = new ArrayList<>();
    owned(context).forEach(region -> changes.add(new Change.RegionParked(region.id())));
    changes.add(new Change.TableKept(table.schema(), dropped.parkedWith(bytes)));
    return context.done(changes);
  }
}
