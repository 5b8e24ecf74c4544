package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the real command. */
final class Tallow {
  private Tallow() {}

  static String run(Object... arguments) throws IOException {
    return Programs.run(command(arguments));
  }

  /** Returns the output of a command that must fail. */
  static String refusal(Object... arguments) {
    return catchThrowableOfType(IOException.class, () -> run(arguments)).getMessage();
  }

  static Process start(Path log, Object... arguments) throws IOException {
    return new ProcessBuilder(command(arguments))
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private static List<String> command(Object... arguments) {
    return Programs.tallow(Stream.of(arguments).map(String::valueOf).toList());
  }
}
