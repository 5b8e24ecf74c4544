package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"80, 19, 6", "3, 3, 0", "1, 5, 0", "4, 0, 0"})
  void storageNodesTogetherWeighAsMuchAsTheOthers(int storage, int others, int niceness) {
    List<Member> nodes =
        IntStream.range(0, storage + others)
            .mapToObj(i -> i < storage ? NodeKind.STORAGE : NodeKind.GATEWAY)
            .map(kind -> new Member("node", kind.toString(), "host", null, 0, "", 0, List.of()))
            .toList();
    var layout = new Layout(nodes, "", "", List.of(), 64 << 10, List.of());

    assertThat(JvmSizing.niceness(layout, NodeKind.STORAGE)).isEqualTo(niceness);
    assertThat(JvmSizing.niceness(layout, NodeKind.GATEWAY)).isZero();
  }
}
