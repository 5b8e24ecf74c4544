package io.tallow.check.faults;

import io.tallow.client.Programs;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.stream.Collectors;

/** Makes running processes slow, until the result is closed. */
public final class Slowdowns {
  private static final String SLOW_SYNCS =
      "strace -f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=300ms";

  private Slowdowns() {}

  /** Lets them run for 15 ms in every 105. */
  public static Closeable starve(List<Long> pids) throws IOException {
    // Reading its input is the shell's sleep, so it ends, and wakes them, when this process does.
    return untilInputEnds(
        "while kill -STOP %1$s; read -rt 0.09; kill -CONT %1$s; read -rt 0.015; [ $? -gt 128 ]; do :; done"
            .formatted(pids.stream().map(String::valueOf).collect(Collectors.joining(" "))));
  }

  /** Makes each of their syncs take 300 ms longer. */
  public static Closeable slowDisks(List<Long> pids) throws IOException {
    String targets = pids.stream().map(pid -> " -p " + pid).collect(Collectors.joining());
    return untilInputEnds(SLOW_SYNCS + targets + " & read -r; kill $!; wait");
  }

  /** Whether this user may trace a process that is not the tracer's child. */
  public static boolean canSlowDisks() {
    return succeeds(List.of("bash", "-c", "sleep 0.3 & " + SLOW_SYNCS + " -p $!"));
  }

  static boolean succeeds(List<String> command) {
    try {
      Programs.run(command);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Runs a script that must clean up and end once its standard input is closed. */
  static Closeable untilInputEnds(String script) throws IOException {
    Process shell =
        new ProcessBuilder("bash", "-c", script)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    return () -> {
      shell.getOutputStream().close();
      shell.onExit().join();
    };
  }
}
