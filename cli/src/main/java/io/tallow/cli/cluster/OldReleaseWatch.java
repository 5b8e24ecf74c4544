package io.tallow.cli.cluster;

import io.tallow.client.Pause;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a supervisor keep a node on an older release only while that can run in the cluster. The
 * commands of 0.3.0 and earlier start a node from their own release without asking.
 */
final class OldReleaseWatch {
  private static final Logger LOG = LoggerFactory.getLogger(OldReleaseWatch.class);
  private static final Duration PERIOD = Duration.ofSeconds(5);

  private final ClusterFolder folder;
  private final Set<Long> unfitProcesses = ConcurrentHashMap.newKeySet();

  OldReleaseWatch(ClusterFolder folder) {
    this.folder = folder;
  }

  void start() {
    Thread.ofPlatform().name("old-releases").daemon().start(this::keepWatching);
  }

  /** A coordinator that is too old for its state stops by itself, and may leave nobody to ask. */
  Release next(Member stopped, boolean failedToStart) {
    if (unfitProcesses.remove(stopped.pid()) || (failedToStart && stopped.wentBack())) {
      return stopped.newerOrOwnRelease();
    }
    return Release.of(stopped.command()).orElseGet(Release::own);
  }

  private void keepWatching() {
    while (true) {
      try {
        Pause.sleep(PERIOD);
        stopUnfit(folder.read());
      } catch (InterruptedIOException ending) {
        return;
      } catch (IOException | TallowException failure) {
        LOG.debug("cannot compare the nodes' versions: {}", failure.toString());
      }
    }
  }

  private void stopUnfit(Layout layout) throws IOException {
    List<Member> older = layout.nodes().stream().filter(Member::wentBack).toList();
    if (older.isEmpty()) {
      return;
    }
    try (var health = new Health(folder, layout)) {
      int version = health.raiseVersion(0).version();
      for (Member node : older) {
        var address = new Address(layout.address(), node.kind().internalPort(node.port()));
        VersionRange spoken =
            health.client().versionsOf(address).orElse(VersionRange.OF_THIS_BUILD);
        if (!spoken.contains(version) && VersionRange.OF_THIS_BUILD.contains(version)) {
          LOG.warn(
              "{} speaks {} and the cluster runs at version {}, so it gets this release",
              node.name(),
              spoken,
              version);
          unfitProcesses.add(node.pid());
          ClusterFolder.stop(node);
        }
      }
    }
  }
}
