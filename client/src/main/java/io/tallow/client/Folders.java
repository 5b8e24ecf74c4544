package io.tallow.client;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Whole-folder operations. */
public final class Folders {
  private Folders() {}

  public static void delete(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return;
    }
    try (Stream<Path> walk = Files.walk(folder)) {
      for (Path path : walk.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  /** The bytes that a folder takes on disk: holes do not count, and hard links count once. */
  public static long bytesOnDisk(Path folder) throws IOException {
    // A running server deletes files under du, which then complains but still prints the total.
    Process du =
        new ProcessBuilder(List.of("du", "-sk", folder.toString()))
            .redirectError(new File("/dev/null"))
            .start();
    try (var output = du.inputReader()) {
      String line = output.readLine();
      return line == null ? 0 : 1024 * Long.parseLong(line.substring(0, line.indexOf('\t')));
    }
  }
}
