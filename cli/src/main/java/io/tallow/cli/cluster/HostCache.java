package io.tallow.cli.cluster;

import io.tallow.client.Folders;
import io.tallow.client.Pause;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link StartCache} that a supervisor makes if its release was installed without one. It lies
 * in the host's folder, since a service usually cannot write to its installation.
 */
final class HostCache {
  private static final Logger LOG = LoggerFactory.getLogger(HostCache.class);
  private static final String FOLDER = "start-cache";

  /** The nodes may have an outage to recover from first. */
  private static final Duration DELAY = Duration.ofMinutes(2);

  /** What the rehearsal's two processes take at most. */
  private static final long MEGABYTES_NEEDED = 1536;

  private HostCache() {}

  /** The cache that this folder's nodes of a release should use. */
  static StartCache choose(ClusterFolder folder, Release release, boolean forZgc) {
    StartCache installed = StartCache.installedWith(release, forZgc);
    if (installed.isCurrent()) {
      return installed;
    }
    File jar = release.jar().toFile();
    int build =
        Objects.hash(jar.getPath(), jar.lastModified(), jar.length(), Runtime.version().toString());
    return new StartCache(
        release, folder.path().resolve(FOLDER).resolve(HexFormat.of().toHexDigits(build)), forZgc);
  }

  static void buildSoon(ClusterFolder folder, Layout layout) {
    StartCache cache = choose(folder, Release.own(), NodeLauncher.mostUseZgc(layout));
    if (cache.isCurrent()) {
      return;
    }
    if (JvmSizing.machineMegabytes() - layout.memoryMegabytes() < MEGABYTES_NEEDED) {
      LOG.info("the nodes leave no memory for making a start-up cache; see `tallow optimize`");
      return;
    }
    Thread.ofPlatform().daemon().name("start-cache").start(() -> build(folder, cache));
  }

  private static void build(ClusterFolder folder, StartCache cache) {
    try {
      Pause.sleep(DELAY);
      Folders.delete(Files.createDirectories(folder.path().resolve(FOLDER)));
      Files.createDirectories(cache.folder());
      cache.buildInSpareTime();
      LOG.info("made a start-up cache in {}, for the nodes' next start", cache.folder());
    } catch (IOException failure) {
      LOG.warn("going on without a start-up cache: {}", failure.getMessage());
    }
  }
}
