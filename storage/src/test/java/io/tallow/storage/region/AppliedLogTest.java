package io.tallow.storage.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.SharedLog;
import io.tallow.wire.LogSpan;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The heir follows entries 10 to 20 of epoch 1, and epoch 2 from entry 5 on. */
final class AppliedLogTest {
  private static final LogSpan EARLIER = span(1, 10, 20);

  private final AppliedLog applied = new AppliedLog(List.of(EARLIER, span(2, 5, Long.MAX_VALUE)));

  @Test
  void onlyWhatItHasNotAppliedIsLeft() {
    assertThat(applied.restOf(List.of(EARLIER, span(2, 5, 9))))
        .containsExactly(EARLIER, span(2, 5, 9));
    apply(15, 12);
    assertThat(applied.restOf(List.of(EARLIER, span(2, 5, 9))))
        .containsExactly(span(1, 15, 20), span(2, 5, 9));
    apply(20, 19);
    apply(8, 6, 7);
    assertThat(applied.restOf(List.of(EARLIER, span(2, 5, 9)))).containsExactly(span(2, 8, 9));
    assertThat(applied.restOf(List.of(EARLIER, span(2, 6, 8)))).isEmpty();
  }

  @Test
  void entriesWithoutItsRecordsMayHaveBeenTrimmed() {
    apply(20, 12);
    apply(8);
    assertThat(applied.restOf(List.of(EARLIER))).isEmpty();
    assertThat(applied.restOf(List.of(EARLIER, span(2, 30, 40)))).containsExactly(span(2, 30, 40));
  }

  @Test
  void aRecordOutsideTheCommittedSpansSpoilsIt() {
    apply(20, 12);
    apply(9, 6, 8);
    assertThat(applied.restOf(List.of(EARLIER, span(2, 7, 9)))).as("flushed").isNull();
    assertThat(applied.restOf(List.of(EARLIER, span(2, 5, 8)))).as("sealed off").isNull();
    assertThat(applied.restOf(List.of(span(2, 5, 9)))).as("no longer replayed").isNull();
    assertThat(applied.restOf(List.of(EARLIER, new LogSpan(2, 5, 9, List.of(), 3, false))))
        .as("another region's")
        .isNull();
  }

  @Test
  void soDoesACommittedRecordThatBelongsBeforeAnAppliedOne() {
    apply(20, 12);
    apply(9, 6);
    assertThat(applied.restOf(List.of(EARLIER, span(2, 4, 9)))).isNull();
    assertThat(applied.restOf(List.of(span(1, 10, 21), span(2, 5, 9)))).isNull();
    assertThat(applied.restOf(List.of(span(0, 0, 1), EARLIER, span(2, 5, 9)))).isNull();
  }

  @Test
  void nothingCountsAfterAnAcceptedLoss() {
    apply(20, 12);
    assertThat(applied.restOf(List.of(new LogSpan(1, 10, 20, List.of(), 0, true)))).isNull();
  }

  private void apply(long end, long... records) {
    applied.add(
        new SharedLog.Page(
            Collections.nCopies(records.length, new byte[1]), records, applied.next().from(end)));
  }

  private static LogSpan span(long epoch, long first, long end) {
    return new LogSpan(epoch, first, end, List.of());
  }
}
