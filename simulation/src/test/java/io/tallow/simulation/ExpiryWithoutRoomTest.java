package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another program has taken every free byte of the disks, and a TTL is shortened to make room. */
final class ExpiryWithoutRoomTest extends SqlStage {
  @BeforeEach
  void storeHistory() {
    run("ALTER DATABASE south SET (undrop_window = 'none')", tableWithTtl("1 year"), days(51, 100));
    awaitUpkeep();
  }

  @Test
  void theRowsAreDeleted() {
    fillDisks();

    assertThatAShorterTtlDeletesObjects();
  }

  @Test
  void aViewKeepsItsBuckets() {
    run(viewWithTtl("none"));
    awaitUpkeep();
    fillDisks();

    assertThatAShorterTtlDeletesObjects();
    assertThat(count("v")).isEqualTo(50);
  }

  @Test
  @ExpectedToFail(
      value = "its buckets must be stored first, and may be as large as the rows",
      withExceptions = AssertionError.class)
  void aViewThatHasYetToStoreItsBucketsIsNotInTheWay() {
    fillDisks();
    run(viewWithTtl("none"));

    assertThatAShorterTtlDeletesObjects();
  }

  private void fillDisks() {
    long ample = 1L << 30;
    for (var disk : stage.cluster.machines(Role.DISK)) {
      disk.volume().setCapacity(ample);
      disk.volume().setCapacity(ample - disk.volume().freeBytes());
    }
    awaitUpkeep();
  }

  private void assertThatAShorterTtlDeletesObjects() {
    long before = objects();
    run("ALTER TABLE t SET (ttl = '30 days')");
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(objects()).isLessThan(before);
  }

  private long objects() {
    return stage.cluster.machines(Role.DISK).stream()
        .flatMap(disk -> disk.volume().paths().stream())
        .filter(path -> path.startsWith("objects"))
        .count();
  }
}
