package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.verdict.Histories.call;
import static io.tallow.check.promises.verdict.Histories.read;
import static io.tallow.check.promises.verdict.Histories.row;
import static io.tallow.check.promises.verdict.Histories.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Row;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DurableWritesTest {
  @Test
  void aLostWriteIsProvedByTwoEvents() {
    var acknowledged = write(1, 10, 20, 204);
    var empty = read(0, 50, 60);
    assertThat(check(acknowledged, read(0, 5, 15), empty, read(0, 70, 80)))
        .singleElement()
        .satisfies(found -> assertThat(found.evidence()).containsExactly(acknowledged, empty));
  }

  @Test
  void aQueryOfAllFarmsMustNotLeaveOneOut() {
    var partial = new Read(call(30, 40, 200), false, "t", Read.ALL_FARMS, 0, 8, Map.of());
    assertBroken("is missing", write(1, 10, 20, 204), partial);
  }

  @Test
  void anOverwrittenValueMustNotReturn() {
    assertBroken("went back", write(1, 10, 20, 204), write(2, 30, 40, 204), read(1, 50, 60));
  }

  @Test
  void aQueryDuringAWriteMayReturnEitherValue() {
    assertThat(
            check(write(1, 10, 20, 204), write(2, 30, 60, 204), read(1, 35, 40), read(2, 45, 50)))
        .isEmpty();
  }

  @Test
  void aValueOnceSeenMustNotVanish() {
    assertBroken("is missing", write(1, 10, 20, 503), read(1, 30, 40), read(0, 50, 60));
    assertBroken(
        "went back", write(1, 1, 5, 204), write(2, 10, 20, 503), read(2, 30, 40), read(1, 50, 60));
  }

  @Test
  void aWriteMustNotAppearAfterIts503() {
    var failed = write(1, 10, 20, 503);
    assertBroken("went back", failed, write(2, 30, 40, 204), read(1, 70, 80));
    assertBroken("appeared late", failed, read(0, 30, 40), read(1, 50, 60));
    assertThat(check(failed, read(0, 15, 40), read(1, 50, 60))).isEmpty();
  }

  @Test
  void anUnansweredWriteMayLandLateOrNever() {
    assertThat(check(write(1, 10, 20, 0), write(2, 30, 40, 204), read(2, 50, 60), read(1, 70, 80)))
        .isEmpty();
    assertThat(check(write(1, 10, 20, 0), read(0, 30, 40))).isEmpty();
  }

  @Test
  void aWriteThatWasSeenMustNotTakeEffectAgain() {
    for (int status : new int[] {204, 503, 0}) {
      assertBroken(
          "went back",
          write(1, 10, 70, status),
          read(1, 20, 30),
          write(2, 40, 50, 204),
          read(1, 80, 90));
    }
  }

  @Test
  void concurrentWritesMayEndEitherWayButMustStaySo() {
    var one = write(1, 10, 30, 204);
    var other = write(2, 20, 40, 204);
    assertThat(check(one, other, read(1, 50, 60), read(1, 70, 80))).isEmpty();
    assertThat(check(one, other, read(2, 50, 60), read(2, 70, 80))).isEmpty();
    assertBroken("went back", one, other, read(1, 50, 60), read(2, 70, 80));
  }

  @Test
  void aStaleValueIsNotExcusedByALaterSightingOfItself() {
    assertBroken(
        "went back", write(1, 1, 5, 204), write(2, 10, 40, 204), read(1, 20, 30), read(1, 50, 60));
  }

  @Test
  void valuesMustComeFromAWriteThatHadBegun() {
    assertBroken("nobody had written", write(1, 30, 40, 204), read(1, 10, 20));
    assertBroken("nobody had written", write(1, 10, 20, 204), read(Row.GARBLED, 30, 40));
  }

  @Test
  void rowsMustNotBeRepeatedOrInvented() {
    assertBroken("came twice", write(1, 10, 20, 204), read(30, 40, row(0, 1), row(0, 1)));
    assertBroken("never written", write(1, 10, 20, 204), read(30, 40, row(0, 1), row(3, 1)));
  }

  private static void assertBroken(String summary, Event... events) {
    assertThat(check(events))
        .singleElement()
        .extracting(Violation::summary)
        .asString()
        .contains(summary);
  }

  private static List<Violation> check(Event... events) {
    return DurableWrites.check(Histories.of(events));
  }
}
