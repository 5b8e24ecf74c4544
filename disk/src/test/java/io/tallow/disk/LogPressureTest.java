package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.DiskRequest;
import io.tallow.wire.LogPressure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What disks with ample room ask of a writer whose log is long. */
class LogPressureTest {
  private static final String WHOLE_FILE = "x".repeat(DiskSettings.SMALL.journalFileBytes());

  private final DiskCluster cluster = new DiskCluster(1, 3);
  private final LogWriter writer = cluster.openWriter();

  @Test
  void entriesBeyondTheUsualFilesAreOldButNotUrgentUntilTheyAreTrimmed() {

    fillFiles(20);
    assertThat(writer.pressure()).isEqualTo(LogPressure.NONE);

    fillFiles(10);
    assertThat(writer.pressure()).isEqualTo(new LogPressure(6, 0, false));

    cluster.log().trimmedBefore = 6;
    cluster.run(6000);
    assertThat(writer.pressure()).isEqualTo(LogPressure.NONE);
  }

  @Test
  void replicasAreAskedInTurnUntilOneIsShortOfRoom() {

    fillFiles(30);
    assertThat(questionsInTenChecks()).isEqualTo(10);

    cluster.disk(1).volume().setFreeBytes(4 * DiskSettings.SMALL.reserveBytes());
    cluster.run(4000);

    assertThat(writer.pressure().urgentBefore()).isPositive();
    assertThat(questionsInTenChecks()).isEqualTo(30);
  }

  private long questionsInTenChecks() {
    List<Object> requests = new ArrayList<>();
    cluster.world.links().observeWith((_, request, _, _) -> requests.add(request));
    cluster.run(4000);
    return requests.stream().filter(DiskRequest.MeasurePressure.class::isInstance).count();
  }

  private void fillFiles(int count) {
    for (int i = 0; i < count; i++) {
      cluster.write(writer, WHOLE_FILE);
    }
    cluster.run(4000);
  }
}
