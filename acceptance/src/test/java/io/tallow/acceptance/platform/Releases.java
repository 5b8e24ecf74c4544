package io.tallow.acceptance.platform;

import io.tallow.client.Programs;
import io.tallow.model.version.VersionRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Installations of this build, side by side in one folder. */
final class Releases {
  private final Path launcher = Path.of(System.getProperty("tallow.launcher"));
  private final Path folder;
  private final String archive;

  Releases(Path folder) throws IOException {
    this.folder = folder;
    String packager = launcher.resolveSibling("package").toString();
    archive = Programs.run(List.of(packager, folder.toString())).lines().toList().getLast();
  }

  Path install(String name) throws IOException {
    Path home = Files.createDirectory(folder.resolve(name)).toRealPath();
    Programs.run(List.of("tar", "-xzf", archive, "-C", home.toString(), "--strip-components=1"));
    return home;
  }

  /** It lacks the newest cluster version, as the release before does. */
  Path installOneThatSpeaksLess() throws IOException {
    return installOneThatSpeaksUpTo(VersionRange.OF_THIS_BUILD.newest() - 1);
  }

  Path installOneThatSpeaksUpTo(int version) throws IOException {
    Path home = install("old");
    Path patch = Files.createDirectory(folder.resolve("patch"));
    String name = "io/tallow/model/version/VersionRange";
    String text =
        Files.readString(launcher.resolveSibling("../model/src/main/java/" + name + ".java"));
    Path source =
        Files.writeString(
            patch.resolve("VersionRange.java"),
            text.replaceFirst("(new VersionRange\\(\\d+), \\d+", "$1, " + version));
    Path jdk = Path.of(System.getProperty("java.home"), "bin");
    Programs.run(List.of(jdk + "/javac", "-d", patch.toString(), source.toString()));
    Programs.run(
        List.of(jdk + "/jar", "uf", home + "/tallow.jar", "-C", patch.toString(), name + ".class"));
    return home;
  }
}
