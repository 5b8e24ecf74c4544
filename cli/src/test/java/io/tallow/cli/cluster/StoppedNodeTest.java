package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppedNodeTest {
  @Test
  void aStopIsExplainedWithOrWithoutALog(@TempDir Path dir) throws IOException {
    var planner = new Planner(List.of(), 4000);
    planner.add("disk-1", NodeKind.DISK, "db1", 4000);
    Member node = planner.nodes().getFirst();
    var folder = new ClusterFolder();
    folder.given = dir;

    assertThat(folder.stopped(node)).hasMessageStartingWith("disk-1 stopped");

    Files.createDirectories(dir.resolve("logs"));
    Files.writeString(folder.log(node), "earlier\n".repeat(20_000) + "tallow: no room\n");
    assertThat(folder.stopped(node)).hasMessageStartingWith("disk-1 stopped: no room");
  }
}
