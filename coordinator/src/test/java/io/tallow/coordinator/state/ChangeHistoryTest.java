package io.tallow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.RecordedChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeHistoryTest {
  private final ChangeHistory history = new ChangeHistory(null);

  @Test
  void aBusyDatabaseDisplacesOnlyItsOwnEntries() {
    history.add(change(0, 1, "DROP TABLE t"), 0);
    for (int i = 1; i <= 2000; i++) {
      history.add(change(i, 2, "x".repeat(8000)), 0);
    }
    assertThat(history.of(1)).hasSize(1);
    assertThat(history.of(2)).hasSizeBetween(900, (int) (ChangeHistory.MOST_BYTES / 8000));
    assertThat(history.of(2).getLast().atNanos()).isEqualTo(2000);
  }

  @Test
  void entriesExpire() {
    history.add(change(0, 1, "old"), 0);
    history.add(change(1, 1, "kept"), 0);
    history.add(change(ChangeHistory.KEPT_FOR.toNanos() + 1, 2, "new"), 0);
    assertThat(new ChangeHistory(history.image()).all())
        .flatMap(RecordedChange::statements)
        .containsExactly("kept", "new");
  }

  @Test
  @ExpectedToFail(
      value = "the record has a fixed size, and changes are not refused when it is full",
      withExceptions = AssertionError.class)
  void aDatabaseCannotDisplaceItsOwnEntries() {
    history.add(change(0, 1, "DROP TABLE t"), 0);
    for (int i = 1; i <= 2000; i++) {
      history.add(change(i, 1, "x".repeat(8000)), 0);
    }
    assertThat(history.of(1).getFirst().atNanos()).isZero();
  }

  private static RecordedChange change(long nanos, long databaseId, String statement) {
    return new RecordedChange(
        nanos,
        databaseId,
        "db",
        "root",
        "block",
        "db.t",
        List.of(statement),
        nanos + 1,
        null,
        false);
  }
}
