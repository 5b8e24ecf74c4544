package io.tallow.cli.cluster;

import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Starts one node again, from this command's release. A supervisor does the starting if there is
 * one, since a node inherits its service's environment, user, limits and control group only from
 * it.
 */
final class Restart {
  private static final Duration SUPERVISOR_PATIENCE = Duration.ofMinutes(1);

  /** Runs while nobody can start the node. One that it leaves running is left as it is. */
  interface Stop {
    void apply(Member node) throws IOException;
  }

  /** Waits until the started node is good enough. */
  interface Check {
    void await(Layout layout, Member node) throws IOException;
  }

  private final ClusterFolder folder;
  private final String name;

  Restart(ClusterFolder folder, String name) {
    this.folder = folder;
    this.name = name;
  }

  void run(Stop stop, Check check) throws IOException {
    Optional<Release> before = Release.of(folder.read().node(name).command());
    var supervisor = new Supervisor(folder);
    if (!supervisor.runs()) {
      Layout layout = folder.startOnFreePorts(_ -> stopped(stop), this::isNamed);
      check.await(layout, layout.node(name));
      return;
    }
    supervisor.requireFollowsReleases();
    Layout layout = handOver(stop, Release.own());
    try {
      check.await(layout, layout.node(name));
    } catch (IOException failure) {
      // The supervisor would try a release that cannot run here for ever.
      if (!layout.node(name).running()
          && before.isPresent()
          && !before.get().equals(Release.own())) {
        try {
          handOver(ClusterFolder::stop, before.get());
        } catch (IOException second) {
          failure.addSuppressed(second);
        }
      }
      throw failure;
    }
  }

  private Layout handOver(Stop stop, Release release) throws IOException {
    Member old =
        folder
            .start(
                _ -> {
                  Layout layout = stopped(stop);
                  if (layout.node(name).running()) {
                    return layout;
                  }
                  ClusterFolder.awaitFreePorts(layout, this::isNamed);
                  return layout.withNodes(
                      layout.nodes().stream()
                          .map(node -> isNamed(node) ? node.toStartFrom(release) : node)
                          .toList());
                },
                _ -> false)
            .node(name);
    if (old.running()) {
      return folder.read();
    }
    Pause.until(
        "`tallow host` to start " + name,
        SUPERVISOR_PATIENCE,
        () -> folder.read().node(name).pid() != old.pid());
    // Under the lock, for the supervisor records a command after it has started the process.
    Layout layout = folder.start(_ -> false);
    if (!Release.of(layout.node(name).command()).equals(Optional.of(release))) {
      throw new IOException(
          "`tallow host` cannot read %s, and has started %s from its own release"
              .formatted(release.jar(), name));
    }
    return layout;
  }

  private Layout stopped(Stop stop) throws IOException {
    stop.apply(folder.read().node(name));
    return folder.read();
  }

  private boolean isNamed(Member node) {
    return node.name().equals(name);
  }
}
