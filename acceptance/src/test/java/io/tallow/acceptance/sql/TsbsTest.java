package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SqlCluster.Provider.class)
class TsbsTest {
  @Test
  void everyQueryGetsTheGeneratorsAnswer(SqlCluster cluster) throws IOException {
    String options =
        "bench peers --workload=tsbs_cpu,tsbs_iot,year --hosts=40 --repeat=1 --warm-up=0 --duration=0 --url=";
    String report =
        Programs.run(Programs.tallow(List.of((options + cluster.http().url()).split(" "))));
    assertThat(report)
        .contains(
            "Every answer was right", "| high-cpu-all", "| breakdown-frequency", "| Power curve");
  }
}
