package io.tallow.wire;

import io.tallow.model.ChangeScope;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A short form of the {@link RegionSpec}s of some of a table's regions. It names only regions whose
 * owner has confirmed everything else in their specs, so the owner can complete them (S2).
 */
@Since(5)
public record TableOrders(
    List<Long> regionIds,
    TableRevision revision,
    RegionSpec.Mark mark,
    @Nullable ChangeScope pending,
    long undropWindowNanos) {
  public static final int SINCE = 5;

  /** The same orders for these regions. */
  public TableOrders of(List<Long> regions) {
    return new TableOrders(regions, revision, mark, pending, undropWindowNanos);
  }

  /**
   * The specs as of an index. {@code held} gives a region's last, by its id. A region is left out
   * if that lacks the version which the revision needs.
   */
  public List<RegionSpec> specs(long index, LongFunction<@Nullable RegionSpec> held) {
    List<RegionSpec> specs = new ArrayList<>();
    TableSchema schema = null;
    for (long id : regionIds) {
      RegionSpec last = held.apply(id);
      if (last != null && revision.appliesTo(last.schema())) {
        schema = schema == null ? revision.applyTo(last.schema()) : schema;
        specs.add(
            new RegionSpec(
                id,
                last.epoch(),
                index,
                last.goal(),
                last.range(),
                schema,
                mark,
                last.placement(),
                last.manifest(),
                last.replay(),
                last.heir(),
                pending,
                undropWindowNanos,
                last.succession()));
      }
    }
    return specs;
  }
}
