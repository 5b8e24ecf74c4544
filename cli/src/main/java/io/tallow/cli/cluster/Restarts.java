package io.tallow.cli.cluster;

import io.tallow.cli.cluster.RestartQueue.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Starts nodes again on an operator's command, and gives a line on how each fares. */
final class Restarts {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration READY_PATIENCE = Duration.ofSeconds(10);

  private final ClusterFolder folder;

  Restarts(ClusterFolder folder) {
    this.folder = folder;
  }

  /** Restarts one node, and with it those of the waiting commands that need nothing special. */
  String restart(String name, List<Request> waiting) throws IOException {
    Set<String> plain = waiting.isEmpty() ? Set.of() : plainNodes();
    List<Request> others =
        waiting.stream()
            .filter(other -> plain.contains(name) && plain.contains(other.node()))
            .toList();
    Optional<Layout> started = others.isEmpty() ? Optional.empty() : startTogether(name, others);
    waiting.stream()
        .filter(other -> started.isEmpty() || !others.contains(other))
        .forEach(Request::decline);
    if (started.isEmpty()) {
      return startAgain(name, node -> kill(List.of(node)), _ -> {});
    }
    try (var arrivals = new Arrivals(started.get())) {
      for (Request other : others) {
        try {
          other.succeed(arrivals.await(other.node()));
        } catch (IOException failure) {
          other.fail(failure);
        }
      }
      return arrivals.await(name);
    }
  }

  /** Those that this process would start itself, from the release that they last ran. */
  private Set<String> plainNodes() throws IOException {
    Set<String> names = new HashSet<>();
    if (!new Supervisor(folder).runs()) {
      for (Member node : folder.read().nodes()) {
        if (Release.of(node.command()).equals(Optional.of(Release.own()))) {
          names.add(node.name());
        }
      }
    }
    return names;
  }

  /** Gives nothing if that fails. Each command then tries alone, and gets only its own error. */
  private Optional<Layout> startTogether(String name, List<Request> others) {
    Predicate<Member> chosen =
        node ->
            node.name().equals(name)
                || others.stream().anyMatch(other -> other.node().equals(node.name()));
    try {
      return Optional.of(
          folder.startOnFreePorts(
              current -> {
                Layout layout = current.isPresent() ? current.get() : folder.read();
                kill(layout.nodes().stream().filter(chosen).toList());
                return layout;
              },
              chosen));
    } catch (ClusterFolder.Unrecorded full) {
      return Optional.of(full.layout);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static void kill(List<Member> nodes) throws IOException {
    nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    ClusterFolder.stop(nodes);
  }

  /** Only `roll` goes back to an older release, for it checks the version of the cluster. */
  String startAgain(String name, Restart.Stop stop, Restart.Stop prepare) throws IOException {
    Layout before = folder.read();
    Member stale = before.node(name);
    Release release = stale.newerOrOwnRelease();
    if (Release.of(stale.command()).filter(release::isNewerThan).isPresent()) {
      try (var health = new Health(folder, before)) {
        health.checkUpgrade();
      }
    }
    var outcome = new StringBuilder();
    new Restart(folder, name)
        .run(
            release,
            stop,
            prepare,
            (layout, _) -> {
              try (var arrivals = new Arrivals(layout)) {
                outcome.append(arrivals.await(name));
              }
            });
    return outcome.toString();
  }

  /** Waits for nodes that have just been started. */
  private final class Arrivals implements AutoCloseable {
    private final Layout layout;
    private final Health health;

    /** The nodes of one command share it, or a dozen that wait for a leader would take minutes. */
    private Duration patience;

    Arrivals(Layout layout) throws IOException {
      this.layout = layout;
      health = new Health(folder, layout);
      patience = layout.nodes().stream().allMatch(Member::running) ? READY_PATIENCE : Duration.ZERO;
    }

    /**
     * A node cannot become ready while others are away, and that is no failure of its own start.
     */
    String await(String name) throws IOException {
      Member node = layout.node(name);
      List<Member> started = List.of(node);
      if (!health.await(started, _ -> health.isReady(node).isPresent(), START_LIMIT).isEmpty()) {
        throw new IOException(name + " does not answer (see " + folder.log(node) + ")");
      }
      if (node.kind().isVoter()) {
        var _ = health.await(started, health::answersItsPeers, READY_PATIENCE);
      }
      if (health.await(started, _ -> health.isReady(node).orElse(false), patience).isEmpty()) {
        return name + " is serving";
      }
      patience = Duration.ZERO;
      return name + " is running, and waits for other nodes";
    }

    @Override
    public void close() {
      health.close();
    }
  }
}
