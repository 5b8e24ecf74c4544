package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One node of a folder.
 *
 * @param port the first of its ports
 * @param pid its latest process, or 0 before its first start
 * @param command how that process was started. A supervisor takes the next one's release from it.
 */
record Member(
    String name,
    String role,
    String host,
    @Nullable String rack,
    long pid,
    String dir,
    int port,
    List<String> command) {
  /** Each role needs those before it. */
  static final Comparator<Member> START_ORDER =
      Comparator.comparingInt(node ->
          switch (node.kind()) {
            case COORDINATOR, ARBITER, ALL -> 0;
            case DISK -> 1;
            case STORAGE -> 2;
            case GATEWAY -> 3;
          });

  NodeKind kind() {
    return NodeKind.valueOf(role.toUpperCase(Locale.ROOT));
  }

  Member onHost(String label) {
    return new Member(name, role, label, rack, pid, dir, port, command);
  }

  Member runningAs(long process, String folder) {
    return new Member(name, role, host, rack, process, folder, port, command);
  }

  Member toStartFrom(Release release) {
    return new Member(name, role, host, rack, pid, dir, port, release.command(List.of()));
  }

  /**
   * Its last release if that is newer, for the cluster may have turned on what only that speaks.
   */
  Release newerOrOwnRelease() {
    return Release.of(command)
        .filter(last -> last.isNewerThan(Release.own()))
        .orElseGet(Release::own);
  }

  /** Whether it was last started from another installation, which is not newer than this one. */
  boolean wentBack() {
    return command.contains("server")
        && Release.of(command).filter(last -> !last.equals(newerOrOwnRelease())).isPresent();
  }

  Member inRack(@Nullable String label) {
    return new Member(name, role, host, label, pid, dir, port, command);
  }

  /** Returns its process. Ids are reused, and the dead linger, so the command line is compared. */
  Optional<ProcessHandle> process() {
    return pid <= 0
        ? Optional.empty()
        : ProcessHandle.of(pid)
            .filter(process -> commandLine(process).contains("--dir=" + dir + " "));
  }

  /** A process has no arguments for a moment as it becomes Java, as one without its image does. */
  private static String commandLine(ProcessHandle process) {
    for (int tries = 1; ; tries++) {
      ProcessHandle.Info info = process.info();
      String line = info.commandLine().orElse("");
      if (line.contains(" ") || !info.command().orElse("").endsWith("/java") || tries == 100) {
        return line;
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  boolean running() {
    return process().isPresent();
  }
}
