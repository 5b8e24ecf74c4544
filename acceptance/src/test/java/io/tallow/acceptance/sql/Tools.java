package io.tallow.acceptance.sql;

import io.tallow.client.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.opentest4j.TestAbortedException;

/** Finds the outside programs that tests need, and skips a test whose program is missing. */
public final class Tools {
  private static final Path DEBIAN_POSTGRES = Path.of("/usr/lib/postgresql");

  /** Debian installs its modules for this Python, and not for another on the path. */
  public static final String PYTHON = "/usr/bin/python3";

  static final String NODE_POSTGRES = "pg@8.16.3";

  private Tools() {}

  /** Installs packages from npm, and returns the folder that has them. */
  public static Path nodeModules(String... packages) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "npm", packages[0]).toAbsolutePath());
    if (!Files.exists(folder.resolve("package-lock.json"))) {
      var install =
          Stream.of(
              require("npm", "npm").toString(),
              "install",
              "--ignore-scripts",
              "--no-audit",
              "--prefix=" + folder);
      try {
        Programs.run(Stream.concat(install, Stream.of(packages)).toList());
      } catch (IOException offline) {
        throw skipped("cannot install " + packages[0] + ": " + offline.getMessage());
      }
    }
    return folder.resolve("node_modules");
  }

  public static Path require(String program, String debianPackage) throws IOException {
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

  /** Runs one of this package's scripts, which needs modules that Debian packs as python3-NAME. */
  static String python(String script, List<String> modules, String... arguments)
      throws IOException {
    modules.forEach(Tools::requirePython);
    return run(PYTHON, script, arguments);
  }

  public static void requirePython(String module) {
    try {
      Programs.run(List.of(PYTHON, "-c", "import " + module));
    } catch (IOException missing) {
      throw skipped(module + " is missing: install the package python3-" + module);
    }
  }

  /** Runs a script that needs Arrow's modules, which Debian lacks. */
  static String arrowPython(String script, String... arguments) throws IOException {
    return run(pythonWithArrow(), script, arguments);
  }

  public static String pythonWithArrow() {
    return installed("tallow.pyarrow", "/opt/pyarrow/bin/python").toString();
  }

  /** A program that {@code .ci/run} installs, unless a property gives another place. */
  static Path installed(String property, String usualPlace) {
    Path program = Path.of(System.getProperty(property, usualPlace));
    if (!Files.isExecutable(program)) {
      throw skipped("there is no " + program + "; see .ci/run");
    }
    return program;
  }

  private static String run(String python, String script, String... arguments) throws IOException {
    String path = Path.of(URI.create(Tools.class.getResource(script).toString())).toString();
    return Programs.run(Stream.concat(Stream.of(python, path), Stream.of(arguments)).toList());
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
