package io.tallow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs other programs to their end. */
public final class Programs {
  private Programs() {}

  /** The command line that runs {@code bin/tallow} with these arguments. */
  public static List<String> tallow(List<String> arguments) {
    String launcher = System.getProperty("tallow.launcher");
    if (launcher == null) {
      throw new IllegalStateException("set the system property tallow.launcher to bin/tallow");
    }
    var command = new ArrayList<>(List.of(launcher));
    command.addAll(arguments);
    return command;
  }

  /** Returns all that the program printed, and throws if it fails. */
  public static String run(List<String> command) throws IOException {
    return run(new ProcessBuilder(command));
  }

  public static String run(ProcessBuilder program) throws IOException {
    // A file and not a pipe, which the program's children could hold open for ever.
    Path output = Files.createTempFile("tallow-output", ".txt");
    try {
      Process process = program.redirectErrorStream(true).redirectOutput(output.toFile()).start();
      int status = waitFor(process);
      String printed = new String(Files.readAllBytes(output), UTF_8);
      if (status != 0) {
        throw new IOException(
            String.join(" ", program.command()) + " exited with " + status + ":\n" + printed);
      }
      return printed;
    } finally {
      Files.delete(output);
    }
  }

  private static int waitFor(Process process) throws IOException {
    try {
      return process.waitFor();
    } catch (InterruptedException interrupted) {
      process.destroy();
      throw Pause.interrupted();
    }
  }

  /** {@link Process#onExit} of a process that ended earlier waits for whoever has its id now. */
  public static CompletableFuture<Process> exitOf(Process process) {
    return process.isAlive() ? process.onExit() : CompletableFuture.completedFuture(process);
  }
}
