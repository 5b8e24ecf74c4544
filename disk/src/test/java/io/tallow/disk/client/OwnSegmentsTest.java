package io.tallow.disk.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnSegmentsTest {
  private static final Segment FIRST = new Segment(1, 7, 0, Segment.OPEN, List.of());
  private static final Segment WITHDRAWN = Segment.ofWithdrawn(2, 7, 10, 12);
  private static final Segment NEXT = new Segment(3, 7, 12, Segment.OPEN, List.of());

  private final OwnSegments own = new OwnSegments();

  @Test
  void aListFromBeforeAWithdrawalDoesNotHideIt() {
    List.of(FIRST, WITHDRAWN, NEXT).forEach(own::opened);
    own.told(List.of(FIRST));

    assertThat(own.all()).containsExactly(FIRST.endingAt(10), WITHDRAWN, NEXT);
  }

  @Test
  void trimmedSegmentsAreForgottenAndALateListBringsNoneBack() {
    List.of(FIRST, WITHDRAWN, NEXT).forEach(own::opened);
    own.told(List.of(WITHDRAWN, NEXT));
    own.told(List.of(FIRST));

    assertThat(own.all()).containsExactly(WITHDRAWN, NEXT);
  }
}
