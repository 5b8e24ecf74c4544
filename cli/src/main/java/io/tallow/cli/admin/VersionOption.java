package io.tallow.cli.admin;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.VersionReport;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** What the commands that show and raise a cluster's version share. */
public final class VersionOption {
  @Option(
      names = "--turn-on",
      description =
          "Turn on this build's newest version, once every node has it. There is no way back.")
  boolean turnOn;

  /** The version to turn on, or 0 to only ask. */
  public int wanted() {
    return turnOn ? VersionRange.OF_THIS_BUILD.newest() : 0;
  }

  public static void print(VersionReport report) {
    report.nodes().stream()
        .collect(
            Collectors.groupingBy(
                node -> Objects.toString(node.versions(), "not known yet"),
                Collectors.mapping(VersionReport.Node::name, Collectors.joining(", "))))
        .forEach((versions, nodes) -> System.out.println(versions + ": " + nodes));
    System.out.println("The cluster runs at version " + report.version() + ".");
  }
}
