package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraineeTest {
  @Test
  void anOrderToADyingProcessFailsWithItsLastWords(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("log");
    var dying = new ProcessBuilder("sh", "-c", "exec 0<&-; echo the cause; exec sleep 1");
    try (var trainee = new Trainee(dying, log)) {
      Pause.until("its input to close", Duration.ofMinutes(1), () -> Files.size(log) > 0);

      assertThatThrownBy(trainee::save).hasMessageContaining("the cause");
    }
  }
}
