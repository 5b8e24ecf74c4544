package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmSizingTest {
  @Test
  void noNodeOfTheSmallestHostIsStoppedForItsWholeHeap() {
    List<NodeKind> kinds =
        List.of(NodeKind.STORAGE, NodeKind.DISK, NodeKind.GATEWAY, NodeKind.COORDINATOR);
    List<Member> nodes =
        kinds.stream()
            .map(
                kind -> new Member(kind.name(), kind.toString(), "host", null, 0, "", 0, List.of()))
            .toList();
    var layout = new Layout(nodes, "", "", List.of(), 3 << 10, List.of());

    assertThat(kinds)
        .allSatisfy(kind -> assertThat(JvmSizing.flags(layout, kind, 1)).contains("-XX:+UseZGC"));
  }
}
