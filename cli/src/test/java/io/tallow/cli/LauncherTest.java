package io.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/tallow} in a made-up checkout, with stand-ins for Maven and the JDK. */
class LauncherTest {
  @TempDir Path root;

  @Test
  void aBuildThatAnotherCommandClearsIsNotTakenForFresh() throws IOException {
    for (String script : new String[] {"bin/tallow", "bin/jdk.sh"}) {
      write(script, Files.readString(Path.of("..", script)));
    }
    write("pom.xml", "");
    write("cli/pom.xml", "");
    write("cli/src/main/Changed.java", "");
    write("cli/target/tallow.jar", "old");
    Files.setLastModifiedTime(write("cli/target/built", ""), FileTime.fromMillis(0));
    write("jdk/release", "JAVA_VERSION=\"25\"");
    write("jdk/bin/java", "#!/bin/sh\ncat cli/target/tallow.jar");
    write("path/mvn", "#!/bin/sh\nprintf new >cli/target/tallow.jar");
    // The other command begins its build just as this one compares the times.
    write("path/find", "#!/bin/sh\nrm -f cli/target/*\nPATH=${PATH#*:} exec find \"$@\"");

    var launcher = new ProcessBuilder(root + "/bin/tallow").directory(root.toFile());
    launcher.environment().put("JAVA_HOME", root + "/jdk");
    launcher.environment().put("PATH", root + "/path:" + System.getenv("PATH"));

    assertThat(Programs.run(launcher)).endsWith("new");
  }

  private Path write(String name, String text) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
