package io.tallow.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Services;
import io.tallow.wire.fair.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether a region's objects hold only rows that have been deleted. */
final class Emptiness {
  private Emptiness() {}

  /** It looks only at a table without a time, which hides no rows and has no rollups. */
  static CompletableFuture<Boolean> isCertain(Region region, Services services) {
    TableSchema table = region.schema();
    if (table.hasTime() || !region.store().hasMasks()) {
      return completedFuture(false);
    }
    var time = new Expression.Column(table.timeColumn().id(), ValueType.of(table.timeColumn()));
    ScanPlan anyRow =
        Correction.deletingAll()
            .where()
            .scanOf(table)
            .giving(new ScanPlan.RawRows(List.of(time), List.of(), 1, 1));
    var job = new Job(services.loop(), "", 0, services.engine().scanMemory());
    RegionStore.Snapshot rows = region.store().pin();
    return services
        .loop()
        .adopt(
            services.engine().scan(anyRow, List.of(rows), services.workers().of(job), job.memory()))
        .handle((found, _) -> {
          rows.close();
          job.close();
          return found instanceof ScanResult.Page page
              && page.size() == 0
              && page.unfinished().isEmpty();
        });
  }
}
