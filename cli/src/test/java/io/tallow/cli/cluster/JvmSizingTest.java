package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import io.tallow.wire.CatalogBytes;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /**
   * The size that docs/reference/scaling.md gives for a host with a coordinator or a gateway is 16
   * GB.
   */
  @ParameterizedTest
  @CsvSource({"COORDINATOR", "ARBITER", "GATEWAY"})
  void theCatalogOfAThousandHostsFitsTheDocumentedSize(NodeKind holder) {
    List<Member> nodes =
        Stream.of(holder, NodeKind.DISK, NodeKind.STORAGE, NodeKind.STORAGE)
            .map(kind -> new Member("node", kind.toString(), "host", null, 0, "", 0, List.of()))
            .toList();
    var layout = new Layout(nodes, "", "", List.of(), 12 << 10, List.of());
    String heap =
        JvmSizing.flags(layout, holder, 4).stream()
            .filter(flag -> flag.startsWith("-Xmx"))
            .findAny()
            .orElseThrow();

    long charged = 300_000L * CatalogBytes.REGION + 1_200_000 * CatalogBytes.ofName("signal1000");
    assertThat((Long.parseLong(heap.replaceAll("\\D", "")) << 20) / 8).isGreaterThan(charged);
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
