package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.cli.common.Units;
import io.tallow.cli.server.NodeClient;
import io.tallow.cli.server.NodeKind;
import io.tallow.client.Pause;
import io.tallow.coordinator.raft.RaftConfig;
import io.tallow.coordinator.raft.RaftPort;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.netty.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Looks at and repairs the group of coordinators. It works while they have no leader. */
@Command(
    name = "coordinators",
    description = {
      "Look at the coordinators, or force two of them to start without the third.",
      "To replace one, start it with an empty --dir at the same address."
    },
    synopsisSubcommandLabel = "COMMAND")
public final class CoordinatorsCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Which coordinators to talk to. */
  static final class Target {
    @Option(
        names = "--coordinators",
        required = true,
        paramLabel = "HOST:PORT",
        split = ",",
        defaultValue = "${env:TALLOW_COORDINATORS}",
        converter = Units.ToAddress.class,
        description = "As given to the nodes.")
    List<Address> coordinators = new ArrayList<>();

    @Option(
        names = "--credentials",
        paramLabel = "DIR",
        defaultValue = "${env:TALLOW_CREDENTIALS}",
        description = "As given to the nodes.")
    @Nullable Path credentials;

    NodeClient connect() throws IOException {
      return new NodeClient(
          coordinators,
          credentials == null ? Optional.empty() : Optional.of(new Credentials(credentials)));
    }
  }

  @Command(description = "Show each coordinator's place in the log.")
  void status(@Mixin Target target, @Mixin Output output) throws IOException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (NodeClient client = target.connect()) {
      List<Address> voters = new ArrayList<>(target.coordinators);
      while (rows.size() < voters.size()) {
        Address address = voters.get(rows.size());
        Optional<Standing> standing = standing(client, address);
        if (voters.size() == target.coordinators.size()) {
          standing
              .flatMap(member -> member.addressOf(RaftConfig.ARBITER))
              .map(RaftPort::coordinatorAt)
              .ifPresent(voters::add);
        }
        rows.add(
            Arrays.asList(
                rows.size() < target.coordinators.size()
                    ? NodeKind.coordinatorName(rows.size())
                    : RaftConfig.ARBITER,
                address.toString(),
                standing.map(CoordinatorsCommand::state).orElse("absent"),
                standing.map(Standing::term).orElse(null),
                standing.map(Standing::lastIndex).orElse(null),
                standing.map(Standing::appliedIndex).orElse(null)));
      }
    }
    output.print(List.of("node", "address", "state", "term", "last_entry", "applied_entry"), rows);
    if (rows.stream().allMatch(row -> row.contains("absent"))) {
      System.err.println(
          "None answers. If they do run, check --credentials: a cluster that has them ignores"
              + " other callers. A new cluster answers only once all its coordinators run.");
    }
  }

  @Command(description = "As `tallow cluster version`, for nodes that were started one by one.")
  void version(@Mixin Target target, @Mixin VersionOption version) throws IOException {
    try (NodeClient client = target.connect()) {
      VersionOption.print(
          client.askLeader(new AdminRequest.RaiseVersion(version.wanted()), PATIENCE));
    }
  }

  @Command(
      name = "force-start",
      description = {
        "Let two coordinators elect a leader although the third is absent.",
        "If either has an old or empty disk, changes that only the third holds are lost for good."
            + " Empty the third's folder before it returns."
      })
  void forceStart(
      @Mixin Target target,
      @Option(
              names = "--accept-loss",
              required = true,
              description = "Confirm that the risk is understood.")
          boolean accepted)
      throws IOException {
    try (NodeClient client = target.connect()) {
      List<Address> present =
          target.coordinators.stream()
              .filter(address -> standing(client, address).isPresent())
              .toList();
      if (present.stream()
          .anyMatch(address -> standing(client, address).map(Standing::fourVoters).orElse(false))) {
        throw new IOException(
            "this cluster has an arbiter, and needs no force: start each lost voter again on an empty folder");
      }
      if (!accepted || present.size() != 2) {
        throw new IOException(
            "forcing needs --accept-loss and exactly two running coordinators, and "
                + present.size()
                + " answer");
      }
      if (present.stream()
          .flatMap(address -> standing(client, address).stream())
          .allMatch(standing -> standing.lastIndex() < 0)) {
        throw new IOException(
            "neither coordinator has a catalog, so forcing would lose every table; start the third, or put a folder back");
      }
      for (Address address : present) {
        client.ask(RaftPort.of(address), new RaftRequest.ForceStart(), PATIENCE);
      }
      Pause.until(
          "the coordinators to elect a leader",
          Duration.ofSeconds(20),
          () ->
              present.stream()
                  .allMatch(
                      address -> standing(client, address).map(Standing::admitted).orElse(false)));
      System.out.println("The coordinators at " + present + " are running without the third.");
    }
  }

  private static String state(Standing standing) {
    if (!standing.admitted()) {
      return "waiting";
    }
    return standing.leading() ? "leader" : "follower";
  }

  private static Optional<Standing> standing(NodeClient client, Address address) {
    try {
      return Optional.of(
          client.ask(RaftPort.of(address), new RaftRequest.AskStanding(null), PATIENCE));
    } catch (IOException absent) {
      return Optional.empty();
    }
  }
}
