package io.tallow.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** How to run this same program in another JVM. */
final class Java {
  private Java() {}

  static List<String> command(List<String> flags) {
    String launcher =
        Objects.requireNonNull(
            System.getProperty("tallow.launcher"), "start Tallow through bin/tallow");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of(launcher).resolveSibling("jvm.options"));
    if (Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"))) {
      // A node that wakes for one request at a time misses the address cache far less.
      command.add("-XX:+UseTransparentHugePages");
      command.add("-XX:TrimNativeHeapInterval=20000");
    }
    command.addAll(flags);
    command.addAll(List.of("-jar", System.getProperty("java.class.path")));
    return command;
  }
}
