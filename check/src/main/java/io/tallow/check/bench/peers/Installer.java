package io.tallow.check.bench.peers;

import io.tallow.check.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Fetches the peers through Maven and apt into one folder, once. Nothing is installed elsewhere.
 */
public record Installer(Path folder) {
  private static final String QUESTDB_VERSION = "9.3.4";

  Path questDb() throws IOException {
    Path jar = folder.resolve("questdb-" + QUESTDB_VERSION + ".jar");
    if (!Files.exists(jar)) {
      String artifact = "-Dartifact=org.questdb:questdb:" + QUESTDB_VERSION;
      run("mvn", "-q", "-B", "dependency:copy", artifact, "-DoutputDirectory=" + folder);
    }
    return jar;
  }

  /** A program from a Debian package, unpacked so that no service starts. */
  public Path debian(String packageName, String program) throws IOException {
    Path file = folder.resolve(packageName).resolve("usr/bin").resolve(program);
    if (!Files.exists(file)) {
      run("apt-get", "download", packageName);
      try (var archives = Files.newDirectoryStream(folder, packageName + "_*.deb")) {
        for (Path archive : archives) {
          run("dpkg", "-x", archive.toString(), packageName);
          Files.delete(archive);
        }
      }
    }
    return file;
  }

  private void run(String... command) throws IOException {
    Programs.run(new ProcessBuilder(command).directory(Files.createDirectories(folder).toFile()));
  }
}
