package io.tallow.bench.peers;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Fetches the peers through Maven and apt into one folder, once. Nothing is installed elsewhere.
 */
public record Installer(Path folder) {
  private static final String QUESTDB_VERSION = "9.3.4";
  private static final String DUCKDB_VERSION = "1.5.6.0";
  private static final String KEYS = "/usr/share/keyrings/debian-archive-keyring.gpg";

  Path questDb() throws IOException {
    return maven("org.questdb", "questdb", QUESTDB_VERSION);
  }

  Path duckDb() throws IOException {
    return maven("org.duckdb", "duckdb_jdbc", DUCKDB_VERSION);
  }

  private Path maven(String group, String name, String version) throws IOException {
    Path jar = folder.resolve(name + "-" + version + ".jar");
    if (!Files.exists(jar)) {
      String artifact = "-Dartifact=" + String.join(":", group, name, version);
      run(List.of("mvn", "-q", "-B", "dependency:copy", artifact, "-DoutputDirectory=" + folder));
    }
    return jar;
  }

  /** A program from a Debian package, unpacked so that no service starts. */
  public Path debian(String packageName, String program) throws IOException {
    Path file = folder.resolve(packageName).resolve("usr/bin").resolve(program);
    if (!Files.exists(file)) {
      unpack(packageName, List.of());
    }
    return file;
  }

  /**
   * The same from a given release of Debian, through this machine's own mirror. The release's index
   * is kept in the folder, so the machine's lists stay as they are.
   */
  Path debian(String release, String packageName, String program) throws IOException {
    var inRelease = new Installer(folder.resolve(release));
    if (!Files.exists(inRelease.folder.resolve(packageName))) {
      inRelease.unpack(packageName, inRelease.fetchIndex(release));
    }
    return inRelease.debian(packageName, program);
  }

  /** Returns the options that make apt use the index. */
  private List<String> fetchIndex(String release) throws IOException {
    String mirror =
        run(List.of("apt-get", "indextargets", "--format=$(REPO_URI)", "Label: Debian"))
            .lines()
            .findFirst()
            .orElseThrow(() -> new IOException("apt knows no Debian mirror; run apt-get update"));
    Files.createDirectories(folder.resolve("lists/partial"));
    Path sources = folder.resolve("sources.list");
    Files.writeString(sources, "deb [signed-by=%s] %s %s main%n".formatted(KEYS, mirror, release));
    List<String> options =
        List.of(
            "-oDir::Etc::SourceList=" + sources,
            "-oDir::Etc::SourceParts=-",
            "-oDir::State::Lists=" + folder.resolve("lists"),
            "-oDir::Cache=" + folder);
    apt(options, "update");
    return options;
  }

  private void unpack(String packageName, List<String> aptOptions) throws IOException {
    apt(aptOptions, "download", packageName);
    try (var archives = Files.newDirectoryStream(folder, packageName + "_*.deb")) {
      for (Path archive : archives) {
        run(List.of("dpkg", "-x", archive.toString(), packageName));
        Files.delete(archive);
      }
    }
  }

  private void apt(List<String> options, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of("apt-get"));
    command.addAll(options);
    command.addAll(List.of(arguments));
    run(command);
  }

  private String run(List<String> command) throws IOException {
    return Programs.run(
        new ProcessBuilder(command).directory(Files.createDirectories(folder).toFile()));
  }
}
