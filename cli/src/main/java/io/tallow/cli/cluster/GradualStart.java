package io.tallow.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces the start of nodes beside others that serve. A starting JVM takes nearly two cores, so a
 * dozen at once would make the running nodes' requests wait.
 */
final class GradualStart {
  private static final int CORES_FOR_EACH_START = 8;

  /** A node may be unable to get ready before the later ones run. */
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  private final ClusterFolder folder;
  private final Layout layout;
  private final int atOnce;
  private final List<Member> starting = new ArrayList<>();

  GradualStart(ClusterFolder folder, Layout layout) {
    this.folder = folder;
    this.layout = layout;
    long running = layout.nodes().stream().filter(Member::running).count();
    int cores = Runtime.getRuntime().availableProcessors();
    int nodes = layout.nodes().size();
    atOnce = 2 * running > nodes ? Math.ceilDiv(cores, CORES_FOR_EACH_START) : nodes;
  }

  /** Blocks until another node may be started. */
  void awaitTurn() {
    if (starting.size() >= atOnce) {
      try (var health = new Health(folder, layout)) {
        var _ = health.await(starting, node -> health.isReady(node).orElse(false), PATIENCE);
      } catch (IOException _) {
        // The command reports a node that has stopped once it has started all the others.
      }
      starting.clear();
    }
  }

  void started(Member node) {
    starting.add(node);
  }
}
