package io.tallow.cli.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tallow.client.Pause;
import io.tallow.wire.Metric;
import io.tallow.wire.netty.Costs;
import io.tallow.wire.netty.StatusPage;
import io.tallow.wire.netty.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Serves {@code /ready} and {@code /metrics} for the nodes of this process. */
final class Monitoring {
  private static final int PATIENCE_SECONDS = 5;
  private static final Duration READY_PAUSE = Duration.ofMillis(200);

  private final Path folder;
  private volatile List<RunningNode> nodes = List.of();

  Monitoring(Transport transport, Path folder) {
    this.folder = folder;
    transport.publish(
        "/ready",
        () -> isReady() ? new StatusPage(200, "ready\n") : new StatusPage(503, "not ready\n"));
    transport.publish("/metrics", () -> new StatusPage(200, PrometheusText.render(metrics())));
  }

  void watch(List<RunningNode> started) {
    nodes = started;
  }

  void awaitReady() throws IOException {
    while (!nodes.stream().allMatch(Monitoring::isReady)) {
      Pause.sleep(READY_PAUSE);
    }
  }

  private static boolean isReady(RunningNode node) {
    return CompletableFuture.supplyAsync(node.ready()::getAsBoolean, node.loop()).join();
  }

  private boolean isReady() throws InterruptedException, ExecutionException, TimeoutException {
    List<Boolean> answers = askEach(node -> node.ready().getAsBoolean());
    return !answers.isEmpty() && !answers.contains(false);
  }

  private List<Metric> metrics() throws InterruptedException, ExecutionException, TimeoutException {
    List<Metric> metrics = new ArrayList<>(Costs.metrics());
    askEach(node -> node.metrics().get()).forEach(metrics::addAll);
    metrics.add(Metric.of("tallow_ready", "1 while the node can do its job", isReady() ? 1 : 0));
    metrics.add(
        Metric.of(
            "tallow_volume_free_bytes",
            "Free space under the node's folder",
            (double) folder.toFile().getUsableSpace()));
    metrics.add(
        Metric.of(
            "tallow_volume_bytes",
            "Size of the file system under the node's folder",
            (double) folder.toFile().getTotalSpace()));
    return metrics;
  }

  private <T> List<T> askEach(Function<RunningNode, T> question)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<T> answers = new ArrayList<>();
    for (RunningNode node : nodes) {
      answers.add(
          CompletableFuture.supplyAsync(() -> question.apply(node), node.loop())
              .get(PATIENCE_SECONDS, SECONDS));
    }
    return answers;
  }
}
