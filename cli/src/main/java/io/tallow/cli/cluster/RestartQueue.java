package io.tallow.cli.cluster;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code tallow cluster restart} commands that wait for this one, so that they need no JVM. A
 * JVM for each would cost more than the start of its node.
 *
 * <p>{@code bin/tallow} appends {@code PID asks NAME} to a file in the cluster's folder, and waits
 * for that file's lock. Commands share a file only if their nodes would inherit the same from them.
 * Whoever gets the lock without having had a reply runs a JVM, which appends {@code PID got STATUS
 * TEXT} for each of the others. So a command that is killed leaves its work to the next.
 */
final class RestartQueue {
  private static final String PROPERTY = "tallow.restarts";

  /** The launcher leaves the file open, since it loses its name when its requests are taken. */
  private static final Path OPEN_FILE = Path.of("/proc/self/fd/9");

  private static final Pattern LINE = Pattern.compile("(\\d{1,18}) (asks|got) (.+)");

  /** Another command, and the node that it names. */
  record Request(long pid, String node) {
    /** The id of a command that was interrupted may be another program's by now. */
    boolean isStillWanted() {
      return ProcessHandle.of(pid)
          .flatMap(process -> process.info().commandLine())
          .filter(line -> line.contains(" cluster restart " + node + " "))
          .isPresent();
    }

    void succeed(String text) {
      reply("0 " + text);
    }

    void fail(IOException failure) {
      reply("1 tallow: " + failure.getMessage());
    }

    /** It then runs a JVM of its own, once this one has ended. */
    void decline() {
      reply("alone");
    }

    private void reply(String text) {
      try {
        Files.writeString(OPEN_FILE, pid + " got " + text.replace('\n', ' ') + "\n", APPEND);
      } catch (IOException _) {
        // On a full disk the command gets no reply, and restarts its node by itself.
      }
    }
  }

  private RestartQueue() {}

  /** Commands that come later begin another file, and do not wait for this one. */
  static List<Request> take() throws IOException {
    String name = System.getProperty(PROPERTY);
    if (name == null) {
      return List.of();
    }
    Path file = Path.of(name);
    if (Files.exists(file) && Files.isSameFile(file, OPEN_FILE)) {
      Files.delete(file);
    }
    Map<Long, Request> open = new LinkedHashMap<>();
    for (String text : Files.readAllLines(OPEN_FILE)) {
      Matcher line = LINE.matcher(text);
      if (line.matches()) {
        long pid = Long.parseLong(line.group(1));
        if (line.group(2).equals("asks")) {
          open.put(pid, new Request(pid, line.group(3)));
        } else {
          open.remove(pid);
        }
      }
    }
    open.remove(ProcessHandle.current().pid());
    return open.values().stream().filter(Request::isStillWanted).toList();
  }
}
