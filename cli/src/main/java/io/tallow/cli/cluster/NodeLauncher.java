package io.tallow.cli.cluster;

import io.tallow.check.client.Pause;
import io.tallow.cli.ConfigFile;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.SharedOptions;
import io.tallow.wire.Address;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a node as a process that outlives this one. */
final class NodeLauncher {
  private static final long MAX_LOG_BYTES = 16 << 20;

  /** In its own session, a node is not hit by signals meant for the command that started it. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final List<String> OPTION_VARIABLES =
      Stream.concat(Stream.of(ConfigFile.OPTION), SharedOptions.names().stream())
          .map(ConfigFile::variable)
          .toList();

  private NodeLauncher() {}

  static Member launch(Layout layout, Member node, Path folder, Path log) throws IOException {
    List<String> command = new ArrayList<>(Java.command(jvmFlags(layout, node.kind())));
    command.addAll(arguments(layout, node, folder));

    if (log.toFile().length() > MAX_LOG_BYTES) {
      Files.move(log, Path.of(log + ".old"), StandardCopyOption.REPLACE_EXISTING);
    }
    List<String> detached =
        new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
    detached.addAll(command);
    var builder =
        new ProcessBuilder(detached)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    // The layout alone decides, whichever shell a node is restarted from.
    builder.environment().keySet().removeAll(OPTION_VARIABLES);
    // Otherwise glibc keeps a pool of memory for nearly every thread.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    var started =
        new Member(
            node.name(),
            node.role(),
            node.host(),
            process.pid(),
            folder.toString(),
            node.port(),
            command);
    Pause.until(
        node.name() + " to show its command line",
        Duration.ofSeconds(30),
        () -> started.running() || !process.isAlive());
    return started;
  }

  static List<String> arguments(Layout layout, Member node, Path folder) {
    List<String> arguments = new ArrayList<>();
    arguments.addAll(
        List.of(
            "server",
            "--dir=" + folder,
            "--role=" + node.role(),
            "--name=" + node.name(),
            "--host=" + node.host(),
            "--address=" + layout.address(),
            "--listen=" + layout.listen(),
            "--port=" + node.port(),
            "--coordinators="
                + layout.coordinators().stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(","))));
    arguments.addAll(layout.options());
    return arguments;
  }

  private static List<String> jvmFlags(Layout layout, NodeKind kind) {
    List<String> chosen =
        Stream.of("TALLOW_JAVA_OPTIONS", "TALLOW_" + kind.name() + "_JAVA_OPTIONS")
            .flatMap(
                variable -> Arrays.stream(System.getenv().getOrDefault(variable, "").split("\\s+")))
            .filter(flag -> !flag.isEmpty())
            .toList();
    List<String> flags =
        new ArrayList<>(JvmSizing.flags(layout, kind, Runtime.getRuntime().availableProcessors()));
    // A later flag overrides an earlier one, but two collectors are an error.
    if (chosen.stream().anyMatch(NodeLauncher::picksCollector)) {
      flags.removeIf(NodeLauncher::picksCollector);
    }
    flags.addAll(OptimizeCommand.flags());
    flags.addAll(chosen);
    return flags;
  }

  private static boolean picksCollector(String flag) {
    return flag.matches("-XX:\\+Use\\w+GC");
  }
}
