package io.tallow.bench.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Set;
import org.junit.jupiter.api.Test;

class LinkUseTest {
  private static final Set<String> OWN = Set.of("socket:[5]", "socket:[6]");

  private static String socket(int port, int inode, int bytes, int segments) {
    return ("0      0      127.0.0.1:%d 127.0.0.1:7 ino:%d sk:1 cubic"
            + " bytes_sent:%d bytes_acked:999 bytes_received:%3$d segs_out:%d segs_in:%4$d"
            + " data_segs_out:999 data_segs_in:999\n")
        .formatted(port, inode, bytes, segments);
  }

  @Test
  void itCountsBothDirectionsOfOneProcessWithHeaders() {
    var before = LinkUse.parse(0, socket(1, 5, 1000, 10) + socket(2, 55, 1, 1), OWN);
    var after =
        LinkUse.parse(
            2_000_000_000L,
            socket(1, 5, 51_000, 110) + socket(2, 55, 900, 900) + socket(3, 6, 24_000, 400),
            OWN);

    assertThat(after.since(before).packets()).isEqualTo(500);
    assertThat(after.since(before).megabits()).isCloseTo(0.8, within(1e-9));
  }
}
