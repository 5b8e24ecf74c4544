package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.ServerCommand;
import io.tallow.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class HostLabelTest {
  @ParameterizedTest
  @CsvSource({"host-1, false", "host-2, true"})
  void aCoordinatorIsToldIfSeveralLabelsShareItsMachine(String other, boolean isTold)
      throws IOException {
    var planner = new Planner(List.of(), 4000);
    planner.add("coordinator-1", NodeKind.COORDINATOR, "host-1", 4000);
    planner.add("disk-1", NodeKind.DISK, other, 4002);
    var layout = new Layout(planner.nodes(), "", "", List.of(), 2048, List.of());

    var arguments = NodeLauncher.arguments(layout, layout.node("coordinator-1"), Path.of("unused"));

    assertThat(arguments.contains(ServerCommand.ONE_MACHINE)).isEqualTo(isTold);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, 2", "db4, 1"})
  void aHostLetsGoOfACoordinatorThatHasMoved(String listed, int kept) throws IOException {
    var planner = new Planner(List.of(), 4000);
    planner.add("db3-disk-1", NodeKind.DISK, "db3", 4000);
    planner.add("coordinator-1", NodeKind.COORDINATOR, "db3", 4100);
    var stored = new Layout(planner.nodes(), "127.0.0.1", "127.0.0.1", List.of(), 2048, List.of());
    var command = new HostCommand();
    new CommandLine(command)
        .parseArgs("--dir=unused", "--coordinators=" + listed + ":4100", "--host=db3");

    assertThat(command.plan(Optional.of(stored)).nodes())
        .isEqualTo(planner.nodes().subList(0, kept));
  }

  @Test
  void allOfAMachinesNodesTakeItsNewLabelAndKeepTheirNames() throws IOException {
    var planner = new Planner(List.of(), 4000);
    planner.add("old-disk-1", NodeKind.DISK, "old", 4000);
    planner.add("other-disk-2", NodeKind.DISK, "other", 4001);
    var stored =
        new Layout(
            planner.nodes(),
            "127.0.0.1",
            "127.0.0.1",
            List.of(new Address("db1", 4100)),
            2048,
            List.of());
    var command = new HostCommand();
    new CommandLine(command).parseArgs("--dir=unused", "--coordinators=db1:4100", "--host=new");

    List<Member> nodes = command.plan(Optional.of(stored)).nodes();

    assertThat(nodes).extracting(Member::name).containsExactly("old-disk-1", "other-disk-2");
    assertThat(nodes).extracting(Member::host).containsOnly("new");
  }
}
