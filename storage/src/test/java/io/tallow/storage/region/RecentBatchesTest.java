package io.tallow.storage.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.ChangeId;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.TryMark;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentBatchesTest {
  private static final long SECOND = 1_000_000_000;
  private static final ChangeId ID = new ChangeId(7, 1);
  private static final ChangeId OTHER = new ChangeId(7, 2);
  private static final TryMark FIRST_TRY = new TryMark(1, 3 * SECOND);
  private static final Change ROWS = new Change(Change.Kind.ROWS, ID, 3 * SECOND, new byte[0]);

  private final RecentBatches owner = new RecentBatches(1);

  @Test
  void aResendIsDoneOnlyOnceItsFirstTryIsDurable() {
    owner.began(ROWS);
    assertThat(owner.outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.BUSY);
    assertThat(nextOwner().outcomeOfOtherTries(ID, FIRST_TRY, false)).isNull();

    owner.logged(ROWS);
    assertThat(owner.outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.DONE);
    assertThat(nextOwner().outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.DONE);
    assertThat(nextOwner().outcomeOfOtherTries(OTHER, FIRST_TRY, false)).isNull();
  }

  @Test
  void aResendThatMayHaveBeenForgottenIsNotTaken() {
    owner.began(ROWS);
    owner.logged(ROWS);
    owner.expire(5 * SECOND);

    for (RecentBatches batches : List.of(owner, nextOwner())) {
      assertThat(batches.outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.UNKNOWN);
      assertThat(batches.outcomeOfOtherTries(OTHER, new TryMark(1, 4 * SECOND), false)).isNull();
    }
  }

  @Test
  void anEarlierOwnersIdsAreKeptWhateverTheTwoClocksSay() {
    RecentBatches next = nextOwner();
    next.replayed(ROWS, 1);
    next.opened(1000 * SECOND);

    next.expire(1004 * SECOND);
    assertThat(next.outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.DONE);
    next.expire(1011 * SECOND);
    assertThat(next.outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void anOwnersForgottenBatchesCastNoDoubtOnATryThatWentToTheOwnerBefore() {
    owner.began(ROWS);
    owner.logged(ROWS);
    owner.expire(5 * SECOND);
    RecentBatches next = nextOwner();
    next.began(ROWS);
    next.logged(ROWS);
    next.expire(5 * SECOND);
    var lateTry = new TryMark(1, 20 * SECOND);

    assertThat(next.outcomeOfOtherTries(OTHER, lateTry, true)).isNull();
    assertThat(next.outcomeOfOtherTries(OTHER, lateTry, false)).isEqualTo(Outcome.UNKNOWN);
    assertThat(next.outcomeOfOtherTries(ID, FIRST_TRY, true)).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void noTryIsTakenAfterALaterOneWasFinallyRefused() {
    owner.overtake(ID, 3 * SECOND);
    owner.expire(3 * SECOND);

    assertThat(owner.outcomeOfOtherTries(ID, null, false)).isEqualTo(Outcome.UNKNOWN);
    assertThat(owner.outcomeOfOtherTries(ID, FIRST_TRY, false)).isEqualTo(Outcome.STALE_SCHEMA);
    assertThat(owner.outcomeOfOtherTries(OTHER, null, false)).isNull();
  }

  private RecentBatches nextOwner() {
    RecentBatches next = new RecentBatches(2);
    next.load(owner.toSection());
    return next;
  }
}
