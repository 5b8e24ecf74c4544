package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import io.tallow.wire.Address;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HostLabelTest {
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
