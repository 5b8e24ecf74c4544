package io.tallow.cli.cluster;

import io.tallow.cli.server.NativeLibraries;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;

/** An installation of Tallow, and how to run it in another JVM. */
record Release(Path launcher, Path jar) {
  private static final String LAUNCHER_PROPERTY = "tallow.launcher";
  private static final String JAR_PROPERTY = "java.class.path";

  static Release own() {
    return new Release(
        Path.of(
            Objects.requireNonNull(
                System.getProperty(LAUNCHER_PROPERTY), "start Tallow through bin/tallow")),
        Path.of(System.getProperty(JAR_PROPERTY)));
  }

  /** The one that a {@link #command} of any release names, if it is still installed. */
  static Optional<Release> of(List<String> command) {
    int jar = command.indexOf("-jar") + 1;
    if (jar < 3 || jar == command.size() || !command.get(1).startsWith("@")) {
      return Optional.empty();
    }
    Path options = Path.of(command.get(1).substring(1));
    return Optional.of(new Release(options.resolveSibling("tallow"), Path.of(command.get(jar))))
        .filter(release -> Files.isReadable(options) && Files.isReadable(release.jar));
  }

  List<String> command(List<String> flags) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + launcher.resolveSibling("jvm.options"));
    if (System.getProperty("os.name").equals("Linux")) {
      command.add("-XX:TrimNativeHeapInterval=20000");
      // It is the default, which the JVM takes only after it has searched every jar for another.
      command.add("-Djava.nio.channels.spi.SelectorProvider=sun.nio.ch.EPollSelectorProvider");
    }
    Path unpacked = NativeLibraries.unpackedIn(jar.resolveSibling("lib"));
    if (NativeLibraries.fitThisMachine() && Files.isDirectory(unpacked)) {
      command.add("-Djava.library.path=" + unpacked);
    }
    command.addAll(flags);
    command.addAll(List.of("-jar", jar.toString()));
    return command;
  }

  boolean isNewerThan(Release other) {
    try {
      return version().compareTo(other.version()) > 0;
    } catch (IOException damaged) {
      return false;
    }
  }

  private Version version() throws IOException {
    try (var file = new JarFile(jar.toFile())) {
      return Version.parse(
          file.getManifest().getMainAttributes().getValue(Attributes.Name.IMPLEMENTATION_VERSION));
    }
  }
}
