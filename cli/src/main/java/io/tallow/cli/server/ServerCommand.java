package io.tallow.cli.server;

import io.tallow.cli.common.ConfigFile;
import io.tallow.cli.common.Logging;
import io.tallow.coordinator.raft.RaftConfig;
import io.tallow.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. */
@Command(
    name = ServerCommand.NAME,
    description = "Run one node in the foreground, or a whole database in one process.",
    defaultValueProvider = ConfigFile.class,
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExamples:%n",
    footer = {
      "  tallow server --role all --dir data",
      "  tallow server --role storage --dir data --address db4 --port 4200 \\",
      "      --coordinators db1:4100,db2:4100,db3:4100 --credentials /etc/tallow/credentials"
    })
public final class ServerCommand implements Callable<Integer> {
  static final String NAME = "server";
  public static final String ONE_MACHINE = "--one-machine";

  @Option(names = "--role", required = true, description = "One of: ${COMPLETION-CANDIDATES}.")
  NodeKind role = NodeKind.ALL;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder for all of the node's state.")
  Path folder = Path.of("");

  @Option(
      names = "--name",
      description =
          "A name that no other node has. Default: ROLE-ADDRESS-PORT. Coordinators are named by their place in --coordinators, and the arbiter by its role.")
  @Nullable String name;

  @Option(
      names = ONE_MACHINE,
      description =
          "For coordinators: all hosts are labels or containers on this machine, and share its clock.")
  boolean oneMachine;

  @Mixin NetworkOptions network = new NetworkOptions();

  @Mixin SharedOptions shared = new SharedOptions();

  @Option(names = ConfigFile.OPTION, paramLabel = "FILE", description = ConfigFile.DESCRIPTION)
  @Nullable Path config;

  private volatile @Nullable NodeProcess running;

  @Override
  public Integer call() throws IOException {
    Logging.readLevel();
    shared.check(network.listen());
    Roles.checkHeap(role);
    var process = new NodeProcess(this);
    running = process;
    process.start();
    throw process.awaitFailure();
  }

  /** Makes the node seem killed, for a rehearsal that runs several nodes in one process. */
  public void crash() throws IOException {
    Objects.requireNonNull(running).stop();
  }

  Address address() {
    return new Address(network.address(), role.internalPort(network.port()));
  }

  String nodeName() {
    if (role == NodeKind.ARBITER) {
      if (network.coordinators().size() != 3 || network.coordinators().contains(address())) {
        throw new IllegalArgumentException(
            "an arbiter needs three --coordinators, and is not one of them");
      }
      return RaftConfig.ARBITER;
    }
    if (role != NodeKind.COORDINATOR) {
      String standard =
          role == NodeKind.ALL ? "all" : role + "-" + network.address() + "-" + network.port();
      return Objects.requireNonNullElse(name, standard);
    }
    int position = network.coordinators().indexOf(address());
    if (position < 0) {
      throw new IllegalArgumentException(
          "this coordinator's --address and --port, "
              + address()
              + ", are not among --coordinators");
    }
    return NodeKind.coordinatorName(position);
  }
}
