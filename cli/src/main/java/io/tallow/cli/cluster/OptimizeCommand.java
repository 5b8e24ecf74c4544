package io.tallow.cli.cluster;

import io.tallow.client.Folders;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Builds the JVM's ahead-of-time cache, from which every later process loads its classes. */
@Command(
    name = "optimize",
    description = {
      "Make nodes start sooner and use less memory, by caching the JVM's start-up work.",
      "It writes tallow.aot beside tallow.jar. Run it again after changing Tallow or the JDK."
    })
public final class OptimizeCommand implements Callable<Integer> {
  @Option(
      names = "--rehearse",
      hidden = true,
      description = "Be the run that the JVM records, in this folder.")
  @Nullable Path rehearsal;

  /** Returns the flags that use the cache, or none without a current one. */
  static List<String> flags(Release release) {
    return isCurrent(release) ? List.of("-XX:AOTCache=" + cache(release)) : List.of();
  }

  @Override
  public Integer call() throws IOException {
    if (rehearsal != null) {
      Rehearsal.run(rehearsal);
    } else {
      build();
      System.out.println("Wrote " + cache());
    }
    return 0;
  }

  /** Builds the cache if it is missing and can be written. Nodes start without it too. */
  static void buildIfPossible() {
    if (!isCurrent(Release.own()) && Files.isWritable(cache().resolveSibling("."))) {
      System.err.println("Preparing a faster start, once for this version...");
      try {
        build();
      } catch (IOException failure) {
        System.err.println("Going on without that: " + failure.getMessage());
      }
    }
  }

  private static void build() throws IOException {
    // Running nodes have the old file mapped, so it is replaced and never rewritten.
    Path draft = Files.createTempFile(cache().resolveSibling("."), "tallow", ".aot");
    Path folder = Files.createTempDirectory("tallow-rehearsal");
    try {
      // A heap under 32 GB gives the cache the compressed pointers that nodes use.
      List<String> command =
          new ArrayList<>(
              Release.own()
                  .command(List.of("-Xmx1g", "-XX:+UseG1GC", "-XX:AOTCacheOutput=" + draft)));
      command.addAll(List.of("optimize", "--rehearse=" + folder));
      Programs.run(command);
      draft.toFile().setReadable(true, false);
      Files.move(draft, cache(), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
      Folders.delete(folder);
    }
  }

  private static boolean isCurrent(Release release) {
    return cache(release).toFile().lastModified() > release.jar().toFile().lastModified();
  }

  private static Path cache() {
    return cache(Release.own());
  }

  private static Path cache(Release release) {
    return release.jar().resolveSibling("tallow.aot");
  }
}
