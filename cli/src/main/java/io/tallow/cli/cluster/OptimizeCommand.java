package io.tallow.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Builds the {@link StartCache}. Its hidden options are for other commands. */
@Command(
    name = "optimize",
    description = {
      "Make nodes start sooner and use less memory, by caching the JVM's start-up work.",
      "It writes two .aot files beside tallow.jar. Run it again after changing Tallow or the JDK."
    })
public final class OptimizeCommand implements Callable<Integer> {
  @Option(names = "--rehearse", hidden = true, description = "Rehearse in this folder.")
  @Nullable Path rehearsal;

  @Option(names = "--port", hidden = true, description = "The rehearsal's first port.")
  int port;

  @Option(names = "--rounds", hidden = true, description = "How many writes and queries it has.")
  int rounds;

  @Option(names = "--server-images", hidden = true, description = "Make images for the checker.")
  @Nullable Path serverImages;

  @Override
  public Integer call() throws IOException {
    if (serverImages != null) {
      Images.makeForServers(serverImages);
    } else if (rehearsal == null) {
      boolean forZgc = Runtime.getRuntime().availableProcessors() == 1;
      StartCache cache = StartCache.installedWith(Release.own(), forZgc);
      cache.build();
      System.out.println("Wrote the start-up cache to " + cache.folder());
    } else {
      new Rehearsal(rehearsal, port).run(rounds);
    }
    return 0;
  }
}
