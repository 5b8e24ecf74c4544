package io.tallow.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.load.Request;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;

/** Runs the cluster's archive beside the load, and notes how far it falls behind. */
final class ArchiveWatch {
  private static final Duration FIRST_ROUND_LIMIT = Duration.ofHours(1);
  private static final long CAUGHT_UP_SECONDS = 12;

  private final Load load;
  private volatile long mostLagSeconds;

  ArchiveWatch(Load load) {
    this.load = load;
  }

  /** Returns once the archive holds the history. */
  void start(String folder) throws IOException {
    load.gateways
        .send(Request.post("/admin/archive/start?folder=" + URLEncoder.encode(folder, UTF_8), ""))
        .orThrow();
    Pause.until(
        "the archive to hold the history",
        FIRST_ROUND_LIMIT,
        () -> lagSeconds() < CAUGHT_UP_SECONDS);
  }

  void look() throws IOException {
    mostLagSeconds = Math.max(mostLagSeconds, lagSeconds());
  }

  long mostLagSeconds() {
    return mostLagSeconds;
  }

  private long lagSeconds() throws IOException {
    Rows lag =
        load.gateways.execute(
            load.collectors.getFirst().farm().tenant().database(),
            "SELECT ceil(lag)::bigint FROM system.archive WHERE recoverable_to IS NOT NULL");
    return lag.size() == 0 ? Long.MAX_VALUE : lag.integer(0, 0);
  }
}
