package io.tallow.gateway.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Precision;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualLinesTest {
  private static final List<String> TAGS =
      List.of(",k=a,j=b", ",k=a,j=b", ",k=a", ",j=a,k=b", ",k=a,k=b", ",k=a,v=b", "");
  private static final List<String> FIELDS =
      List.of(
          "v=1.5,n=2i",
          "v=1.5,n=2i",
          "v=1i,n=2i",
          "v=1",
          "n=3i,v=2",
          "v=1,n=2.5",
          "v=1,n=2i,fresh=1",
          "j=1",
          "v=1,n=");

  private final SimulatedGateway cluster = new SimulatedGateway();
  private final UsualLines usual = new UsualLines();

  @Test
  void whatEarlierRequestsSentChangesNoResult() {
    cluster.write("m,k=a,j=b v=0,n=0i 0");
    Random random = new Random(1);
    for (int request = 0; request < 3000; request++) {
      StringBuilder lines = new StringBuilder();
      for (int line = random.nextInt(3); line >= 0; line--) {
        lines.append("m" + pick(TAGS, random) + " " + pick(FIELDS, random) + " " + line + "\n");
      }

      assertThat(encode(lines.toString(), usual))
          .as("%s", lines)
          .isEqualTo(encode(lines.toString(), new UsualLines()));
    }
    assertThat(usual.of(cluster.coordinator.table("m"))).isNotNull();
  }

  @Test
  void aLineIsRememberedForOneVersionOfItsTable() {
    cluster.write("m v=0 0");
    encode("m v=1 1", usual);

    cluster.write("m w=0 0");

    assertThat(usual.of(cluster.coordinator.table("m"))).isNull();
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<Object> encode(String lines, UsualLines known) {
    WritePlan plan =
        new WritePlan(cluster.router.mirror().current().database("north"), 0, Map.of());
    plan.predictWith(known);
    plan.fill(LineEncoder.of(Body.copyOf(lines.getBytes(UTF_8)), Precision.NANOSECONDS));
    var batches =
        plan.batches().stream()
            .map(batch -> Arrays.toString(batch.rows()) + Arrays.toString(batch.use().ids()));
    return List.of(
        batches.toList(), plan.missing(), plan.refusals().describe(), plan.needsConfirmation());
  }
}
