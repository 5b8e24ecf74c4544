package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.LogPressure;
import org.junit.jupiter.api.Test;

/** What disks with ample room ask of a writer whose log is long. */
class LogPressureTest {
  private static final String WHOLE_FILE = "x".repeat(DiskSettings.SMALL.journalFileBytes());

  private final DiskCluster cluster = new DiskCluster(1, 3);
  private final LogWriter writer = cluster.openWriter();

  @Test
  void entriesBeyondTheUsualFilesAreOldButNotUrgentUntilTheyAreTrimmed() {
    cluster.turnOnVersion(LogPressure.SINCE);
    fillFiles(20);
    assertThat(writer.pressure()).isEqualTo(LogPressure.NONE);

    fillFiles(10);
    assertThat(writer.pressure()).isEqualTo(new LogPressure(6, 0, false));

    cluster.log().trimmedBefore = 6;
    cluster.run(6000);
    assertThat(writer.pressure()).isEqualTo(LogPressure.NONE);
  }

  private void fillFiles(int count) {
    for (int i = 0; i < count; i++) {
      cluster.write(writer, WHOLE_FILE);
    }
    cluster.run(4000);
  }
}
