package io.tallow.cli.cluster;

import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Starts one node again, from a given release. A supervisor does the starting if there is one,
 * since a node inherits its service's environment, user, limits and control group only from it.
 */
final class Restart {
  private static final Duration SUPERVISOR_PATIENCE = Duration.ofMinutes(1);

  /** A step before the start. A node that it leaves running is left as it is. */
  interface Stop {
    void apply(Member node) throws IOException;
  }

  /** Waits until the started node is good enough. */
  interface Check {
    void await(Layout layout, Member node) throws IOException;
  }

  private interface Recording {
    Layout run() throws IOException;
  }

  private final ClusterFolder folder;
  private final String name;

  Restart(ClusterFolder folder, String name) {
    this.folder = folder;
    this.name = name;
  }

  /** {@code prepare} runs while nobody can start the node, but a supervisor may have done so. */
  void run(Release release, Stop stop, Stop prepare, Check check) throws IOException {
    Optional<Release> before = Release.of(folder.read().node(name).command());
    var supervisor = new Supervisor(folder);
    if (!supervisor.runs()) {
      Layout layout =
          evenIfFull(
              release,
              () ->
                  folder.startOnFreePorts(
                      _ -> {
                        stop.apply(folder.read().node(name));
                        return stopped(prepare);
                      },
                      this::isNamed,
                      release));
      check.await(layout, layout.node(name));
      return;
    }
    supervisor.requireFollowsReleases();
    Layout layout = handOver(stop, prepare, release);
    try {
      check.await(layout, layout.node(name));
    } catch (IOException failure) {
      // The supervisor would try a release that cannot run here for ever.
      if (!layout.node(name).running() && before.isPresent() && !before.get().equals(release)) {
        try {
          handOver(ClusterFolder::stop, _ -> {}, before.get());
        } catch (IOException second) {
          failure.addSuppressed(second);
        }
      }
      throw failure;
    }
  }

  /**
   * The release goes on record first, so that the stop, which takes seconds, needs no lock. A
   * command that was suspended with the lock would keep the supervisor from starting any node.
   */
  private Layout handOver(Stop stop, Stop prepare, Release release) throws IOException {
    Member old = underLock(release, _ -> toStartFrom(folder.read(), release)).node(name);
    stop.apply(old);
    if (old.running()) {
      return folder.read();
    }
    Member last =
        underLock(
                release,
                _ -> {
                  Layout layout = stopped(prepare);
                  if (layout.node(name).running()) {
                    return layout;
                  }
                  ClusterFolder.awaitFreePorts(layout, this::isNamed);
                  return toStartFrom(layout, release);
                })
            .node(name);
    if (!last.running()) {
      Pause.until(
          "`tallow host` to start " + name,
          SUPERVISOR_PATIENCE,
          () -> folder.read().node(name).pid() != last.pid());
    }
    // Under the lock, for the supervisor records a command after it has started the process.
    Layout layout = underLock(release, _ -> folder.read());
    if (!Release.of(layout.node(name).command()).equals(Optional.of(release))) {
      throw new IOException(
          "%s runs from another release again: it stopped at once, or `tallow host` cannot read %s"
              .formatted(name, release.jar()));
    }
    return layout;
  }

  private Layout underLock(Release release, ClusterFolder.Change change) throws IOException {
    return evenIfFull(release, () -> folder.start(change, _ -> false));
  }

  /** Only another release must go on record. A process is found without one. */
  private Layout evenIfFull(Release release, Recording step) throws IOException {
    try {
      return step.run();
    } catch (ClusterFolder.Unrecorded failure) {
      if (Release.of(folder.read().node(name).command()).equals(Optional.of(release))) {
        return failure.layout;
      }
      throw failure;
    }
  }

  private Layout toStartFrom(Layout layout, Release release) {
    return layout.withNodes(
        layout.nodes().stream()
            .map(node -> isNamed(node) ? node.toStartFrom(release) : node)
            .toList());
  }

  private Layout stopped(Stop stop) throws IOException {
    stop.apply(folder.read().node(name));
    return folder.read();
  }

  private boolean isNamed(Member node) {
    return node.name().equals(name);
  }
}
