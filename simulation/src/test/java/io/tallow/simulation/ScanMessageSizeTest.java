package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.layout.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes encode and decode messages on their loops, so a scan's must not repeat themselves. */
class ScanMessageSizeTest {
  private static final String DATABASE = "south";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private long replyBytes;

  ScanMessageSizeTest() {
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    stage
        .world
        .links()
        .observeWith((_, _, reply, _) -> {
          if (reply instanceof Scanned) {
            replyBytes += Layout.of(Scanned.class).encode(reply).totalBytes();
          }
        });
  }

  @Test
  void aTagTravelsOnceForItsSeries() {
    String padding = "x".repeat(1000);
    List<String> lines = new ArrayList<>();
    List<List<Object>> expected = new ArrayList<>();
    for (long row = 0; row < 300; row++) {
      String farm = padding + row / 100;
      String kind = row < 100 ? null : "k";
      lines.add(
          "t,farm=%s%s note=\"n%d\",v=%<di %<d"
              .formatted(farm, kind == null ? "" : ",kind=k", row));
      expected.add(Arrays.asList(farm, kind, "n" + row, row));
    }
    stage.await(client.write(DATABASE, String.join("\n", lines)));

    assertThat(
            client.decide(DATABASE, "SELECT farm, kind, note, v FROM t ORDER BY v").rows().rows())
        .isEqualTo(expected);
    assertThat(replyBytes).isBetween(3_000L, 12_000L);
  }
}
