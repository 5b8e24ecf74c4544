package io.tallow.acceptance.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.opentest4j.TestAbortedException;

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
        .orElseThrow(() -> skipped(program + " is missing: install the package " + debianPackage));
  }

  /** The exception that makes JUnit skip a test. */
  static TestAbortedException skipped(String reason) {
    System.err.println("Skipped: " + reason);
    return new TestAbortedException(reason);
  }

  static Path repository() {
    return Path.of(System.getProperty("tallow.launcher")).getParent().getParent();
  }
}
