package io.tallow.cli.cluster;

import io.tallow.cli.server.VersionMailbox;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.VersionReport;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the cluster's version, and ends an upgrade. */
@Command(name = "version", description = "Show the cluster's version and what its nodes speak.")
final class VersionCommand implements Callable<Integer> {
  @Mixin ClusterFolder folder = new ClusterFolder();

  @Option(
      names = "--turn-on",
      description =
          "Turn on this build's newest version, once every node has it. There is no way back.")
  boolean turnOn;

  @Override
  public Integer call() throws IOException {
    VersionReport report = raise(turnOn ? VersionRange.OF_THIS_BUILD.newest() : 0);
    report.nodes().stream()
        .collect(
            Collectors.groupingBy(
                node -> Objects.toString(node.versions(), "not known yet"),
                Collectors.mapping(VersionReport.Node::name, Collectors.joining(", "))))
        .forEach((versions, nodes) -> System.out.println(versions + ": " + nodes));
    System.out.println("The cluster runs at version " + report.version() + ".");
    return 0;
  }

  private VersionReport raise(int to) throws IOException {
    var oneProcess = new VersionMailbox(folder.path());
    if (oneProcess.exists()) {
      return oneProcess.raise(to);
    }
    if (turnOn) {
      new Supervisor(folder).requireFollowsReleases();
    }
    try (var health = new Health(folder, folder.read())) {
      return health.raiseVersion(to);
    }
  }
}
