package io.tallow.acceptance.sql;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the outside programs that tests need, and skips a test whose program is missing. */
final class Tools {
  private static final Path DEBIAN_POSTGRES = Path.of("/usr/lib/postgresql");

  private Tools() {}

  static Path require(String program, String debianPackage) throws IOException {
    List<Path> folders = new ArrayList<>();
    Stream.of(System.getenv("PATH").split(":", -1)).map(Path::of).forEach(folders::add);
    if (Files.isDirectory(DEBIAN_POSTGRES)) {
      try (Stream<Path> versions = Files.list(DEBIAN_POSTGRES)) {
        versions.sorted().forEach(version -> folders.add(version.resolve("bin")));
      }
    }
    return folders.stream()
        .map(folder -> folder.resolve(program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(() -> skip(program + " is missing: install the package " + debianPackage));
  }

  static <T> T skip(String reason) {
    System.err.println("Skipped: " + reason);
    return abort(reason);
  }

  static Path repository() {
    return Path.of(System.getProperty("tallow.launcher")).getParent().getParent();
  }
}
