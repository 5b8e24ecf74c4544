package io.tallow.storage.read;

import io.tallow.engine.Engine;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.storage.region.Services;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Runs what answered scans have left for later, on their snapshots and in their tenants' turns.
 * Nobody hears of a failure: the next scan just reads the rows again.
 */
final class Sequels {
  /** The answer has left the node by then, and needs the cores no more. */
  private static final Duration DELAY = Duration.ofMillis(10);

  private static final Duration LONGEST = Duration.ofSeconds(60);

  /** Each holds snapshots. Further ones are dropped, and asked for again by later scans. */
  private static final int MOST = 64;

  private final Services services;
  private int running;

  Sequels(Services services) {
    this.services = services;
  }

  int running() {
    return running;
  }

  /** Takes the snapshots out of their list, if it takes the work. */
  void start(Engine.Sequel sequel, String tenant, List<RegionStore.Snapshot> snapshots) {
    if (running < io.tallow.model.K.d("sequels",MOST)) {
      running++;
      List<RegionStore.Snapshot> held = List.copyOf(snapshots);
      snapshots.clear();
      services.loop().schedule(DELAY, () -> run(sequel, tenant, held));
    }
  }

  private void run(Engine.Sequel sequel, String tenant, List<RegionStore.Snapshot> snapshots) {
    Loop loop = services.loop();
    Job job = new Job(loop, tenant, 0, services.engine().scanMemory());
    Loop.Timer limit =
        loop.schedule(
            LONGEST,
            () -> job.stop(new TallowException(ErrorCode.UNAVAILABLE, "it took too long")));
    Executor turns =
        new ScanTurns(loop, services.workers().of(job), services.background(), job, true);
    var _ =
        sequel
            .run(turns, job.memory())
            .whenCompleteAsync(
                (_, _) -> {
                  limit.cancel();
                  snapshots.forEach(RegionStore.Snapshot::close);
                  job.close();
                  running--;
                },
                loop);
  }
}
