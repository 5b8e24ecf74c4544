package io.tallow.cli.cluster;

import io.tallow.cli.admin.VersionOption;
import io.tallow.cli.server.VersionMailbox;
import io.tallow.wire.VersionReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows the cluster's version, and ends an upgrade. */
@Command(name = "version", description = "Show the cluster's version and what its nodes speak.")
final class VersionCommand implements Callable<Integer> {
  @Mixin ClusterFolder folder = new ClusterFolder();

  @Mixin VersionOption version = new VersionOption();

  @Override
  public Integer call() throws IOException {
    VersionOption.print(raise(version.wanted()));
    return 0;
  }

  private VersionReport raise(int to) throws IOException {
    var oneProcess = new VersionMailbox(folder.path());
    if (oneProcess.exists()) {
      return oneProcess.raise(to);
    }
    if (to != 0) {
      new Supervisor(folder).requireFollowsReleases();
    }
    try (var health = new Health(folder, folder.read())) {
      return health.raiseVersion(to);
    }
  }
}
