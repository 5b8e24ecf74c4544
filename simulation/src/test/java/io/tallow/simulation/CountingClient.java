package io.tallow.simulation;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the numbers from 1 on in turn, each through any gateway and to any of a table's regions. A
 * checkpoint must hold those that were acknowledged before its cut, and none that was first sent
 * after it (S26).
 */
final class CountingClient {
  private static final String DATABASE = "counting";

  private final World world;
  private final TextClient client;
  private final List<Long> acknowledgedAt = new ArrayList<>();
  private final List<Long> sentAt = new ArrayList<>();
  private boolean isStopped;

  CountingClient(World world, SimulatedCluster cluster) {
    this.world = world;
    client = new TextClient(world, cluster);
    client.decide(DATABASE, "CREATE DATABASE " + DATABASE + " WITH (regions = 4)");
    client.decide(
        DATABASE,
        "CREATE TABLE counted (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time))");
    writeNext();
  }

  void stop() {
    isStopped = true;
  }

  /** Whether several numbers were acknowledged just after that time. */
  boolean wasBusyAt(long nanos) {
    long end = nanos + Duration.ofMillis(100).toNanos();
    return acknowledgedAt.stream().filter(time -> time >= nanos && time < end).count() > 2;
  }

  private void writeNext() {
    if (isStopped) {
      return;
    }
    int n = acknowledgedAt.size() + 1;
    if (sentAt.size() < n) {
      sentAt.add(world.nanoTime());
    }
    var _ =
        client
            .write(DATABASE, "counted,k=k%d n=%di %d".formatted(n % 16, n, n))
            .thenAccept(answer -> {
              if (answer.succeeded()) {
                acknowledgedAt.add(world.nanoTime());
              }
              world.schedule(Duration.ofMillis(answer.succeeded() ? 10 : 100), this::writeNext);
            });
  }

  void compare(TextClient copy, long cutNanos, String source) {
    long least = acknowledgedAt.stream().takeWhile(time -> time < cutNanos).count();
    long most = sentAt.stream().takeWhile(time -> time <= cutNanos).count();
    List<Object> found =
        copy.decide(DATABASE, "SELECT count(*), coalesce(max(n), 0) FROM counted")
            .rows()
            .rows()
            .getFirst();
    RestoredTenant.require(
        found.equals(List.of(least, least)) || found.equals(List.of(most, most)),
        "%s has the count and the maximum %s, after %d numbers".formatted(source, found, least));
  }
}
