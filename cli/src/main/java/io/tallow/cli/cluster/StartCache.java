package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import io.tallow.client.Folders;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time caches for one release, from which its processes load their classes.
 *
 * <p>A JVM loads every class of its cache as it starts. Storage nodes and disk nodes need less than
 * half of the classes, so they have a cache of their own.
 *
 * @param forZgc ZGC has no compressed pointers, so it cannot share a cache with other collectors
 */
record StartCache(Release release, Path folder, boolean forZgc) {
  private static final String GENERAL = "tallow";
  private static final String STORAGE = "storage";
  private static final int LOWEST_PRIORITY = 19;

  static StartCache installedWith(Release release, boolean forZgc) {
    return new StartCache(release, release.jar().resolveSibling(".").normalize(), forZgc);
  }

  boolean isCurrent() {
    return isCurrent(GENERAL);
  }

  private boolean isCurrent(String name) {
    return file(name).toFile().lastModified() > release.jar().toFile().lastModified();
  }

  private Path file(String name) {
    return folder.resolve(name + (forZgc ? "-zgc.aot" : ".aot"));
  }

  /** Returns the flags that use the cache, or none without a current one. */
  List<String> flags(NodeKind kind) {
    // Releases before 0.5.0 have only the general cache.
    return Stream.of(kind == NodeKind.STORAGE || kind == NodeKind.DISK ? STORAGE : GENERAL, GENERAL)
        .filter(this::isCurrent)
        .limit(1)
        .map(name -> "-XX:AOTCache=" + file(name))
        .toList();
  }

  /** Builds the cache if it is missing and can be written. Nodes start without it too. */
  void buildIfPossible() {
    if (!isCurrent() && Files.isWritable(folder)) {
      System.err.println("Preparing a faster start, once for this version...");
      try {
        build();
      } catch (IOException failure) {
        System.err.println("Going on without that: " + failure.getMessage());
      }
    }
  }

  void build() throws IOException {
    build(0);
  }

  void buildInSpareTime() throws IOException {
    build(LOWEST_PRIORITY);
  }

  private void build(int niceness) throws IOException {
    // Running nodes have the old files mapped, so those are replaced and never rewritten.
    Path drafts = Files.createTempDirectory(folder, "drafts");
    Path data = Files.createTempDirectory("tallow-rehearsal");
    try {
      rehearse(drafts, data, niceness);
      for (String name : List.of(STORAGE, GENERAL)) {
        if (forZgc) {
          archiveListedClasses(drafts.resolve(name), niceness);
        }
        drafts.resolve(name).toFile().setReadable(true, false);
        Files.move(drafts.resolve(name), file(name), StandardCopyOption.ATOMIC_MOVE);
      }
    } finally {
      Folders.delete(drafts);
      Folders.delete(data);
    }
  }

  private void rehearse(Path drafts, Path data, int niceness) throws IOException {
    Rehearsal.makeCredentials(data);
    int port = Ports.freeRange(Rehearsal.PORTS);
    try (var separate =
        new Trainee(recording(drafts.resolve(STORAGE), niceness), data.resolve("storage.log"))) {
      new Rehearsal(data, port).startSeparateNodes(separate);
      ProcessBuilder others = recording(drafts.resolve(GENERAL), niceness);
      String rounds = "--rounds=" + (forZgc ? 50 : 150);
      others.command().addAll(List.of("optimize", rounds, "--rehearse=" + data, "--port=" + port));
      Programs.run(others);
      separate.save();
      separate.awaitExit();
    }
  }

  private ProcessBuilder recording(Path output, int niceness) {
    // A list of classes has no profiles, so it needs neither hot code nor the optimizing compiler.
    List<String> flags =
        forZgc
            ? List.of("-XX:DumpLoadedClassList=" + listFor(output), "-XX:TieredStopAtLevel=1")
            : List.of("-XX:AOTCacheOutput=" + output);
    return jvm(niceness, flags);
  }

  /**
   * A cache that is recorded under ZGC has no lambdas, and a node would generate about 700. An
   * archive of listed classes has them, and the JVM takes it under the same flag. See
   * journal/the-cost-of-a-restart.md.
   */
  private void archiveListedClasses(Path output, int niceness) throws IOException {
    Programs.run(
        jvm(
            niceness,
            List.of(
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + listFor(output),
                "-XX:SharedArchiveFile=" + output)));
  }

  private static String listFor(Path output) {
    return output + ".classes";
  }

  private ProcessBuilder jvm(int niceness, List<String> flags) {
    List<String> command = new ArrayList<>(List.of("nice", "-n", Integer.toString(niceness)));
    // A heap under 32 GB gives the cache the compressed pointers that nodes without ZGC use.
    String collector = forZgc ? JvmSizing.ZGC : "-XX:+UseG1GC";
    command.addAll(
        release.command(Stream.concat(Stream.of("-Xmx512m", collector), flags.stream()).toList()));
    var builder = new ProcessBuilder(command);
    // The settings of a real cluster must not reach the rehearsal's nodes.
    builder.environment().keySet().removeIf(name -> name.startsWith("TALLOW_"));
    return builder;
  }
}
