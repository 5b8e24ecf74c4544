package io.tallow.model.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget("the memory", 100, ErrorCode.LIMIT_EXCEEDED);

  @Test
  void workThatCouldNeverFitIsToldTheLimitAndNotToRetry() {
    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> budget.open("a").charge(76));
    assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> budget.open("a").chargeWhenFree(76).join());
    assertThatThrownBy(() -> budget.open("a").charge(Long.MAX_VALUE))
        .hasMessageContaining("75 bytes of the memory");
    assertThat(budget.held()).isZero();
  }

  @Test
  void aPartOfStoppedWorkGoesOnButNeverWaits() {
    budget.open("a").charge(40);
    Reservation whole = budget.open("a");
    Reservation part = whole.openPart();
    CompletableFuture<Long> waiting = part.borrow(30);
    assertThat(waiting).isNotDone();

    whole.stop(MemoryBudget.ended());
    assertThat(waiting).isCompletedExceptionally();
    assertThat(part.borrow(30)).isCompletedExceptionally();
    assertThat(part.borrow(1)).isCompletedWithValue(1L);
  }

  @Test
  void aBusyTenantGetsHalfAndANewcomerFindsRoom() {
    for (int i = 0; i < 5; i++) {
      budget.open("a").charge(10);
    }
    assertRefused(ErrorCode.OVERLOADED, () -> budget.open("a").charge(10));
    budget.open("b").charge(50);
    assertThat(budget.heldBy("b")).isEqualTo(50);
  }

  @Test
  void aTenantsLargeRequestLeavesALittleRoomForItsSmallOnes() {
    var large = new MemoryBudget("memory", 1024, ErrorCode.LIMIT_EXCEEDED);
    large.open("a").charge(large.largest());
    assertRefused(ErrorCode.OVERLOADED, () -> large.open("a").charge(5));
    for (int i = 0; i < 8; i++) {
      large.open("a").charge(4);
    }
    assertRefused(ErrorCode.OVERLOADED, () -> large.open("a").charge(4));
  }

  @Test
  void aTenantsSmallRequestsDoNotHalveItsOnlyLargeOne() {
    var large = new MemoryBudget("memory", 1024, ErrorCode.LIMIT_EXCEEDED);
    large.open("a").charge(4);
    Reservation only = large.open("a");
    only.charge(2);
    only.charge(large.largest() - 2);
    assertRefused(ErrorCode.OVERLOADED, () -> large.open("a").charge(5));
    assertThat(large.heldBy("a")).isEqualTo(772);
  }

  @Test
  void theWaiterWhoseTenantHoldsLeastGoesFirst() {
    Reservation large = held("a", 70);
    held("b", 10);
    CompletableFuture<Long> earlier = budget.open("b").chargeWhenFree(40);
    CompletableFuture<Long> later = budget.open("c").chargeWhenFree(60);
    assertThat(later).isNotDone();
    large.close();
    assertThat(later).isCompleted();
    assertThat(earlier).isNotDone();
  }

  @Test
  void whenAllHoldersWaitForEachOtherTheLargestGivesUp() {
    Reservation small = held("a", 40);
    Reservation large = held("b", 50);
    CompletableFuture<Long> refused = large.chargeWhenFree(20);
    CompletableFuture<Long> granted = small.chargeWhenFree(20);
    assertRefused(ErrorCode.OVERLOADED, refused::join);
    large.close();
    assertThat(granted).isCompleted();
  }

  @Test
  void stoppingEndsWaitsAndChargesButFreesNothingBeforeTheWorkEnds() {
    held("a", 70);
    Reservation work = held("b", 10);
    CompletableFuture<Long> wait = work.chargeWhenFree(30);
    work.stop(new TallowException(ErrorCode.CANCELLED, "cancelled"));
    assertRefused(ErrorCode.CANCELLED, wait::join);
    assertRefused(ErrorCode.CANCELLED, () -> work.charge(1));
    assertThat(budget.held()).isEqualTo(80);
    work.close();
    work.release(10);
    assertThat(budget.held()).isEqualTo(70);
  }

  @Test
  void scratchIsGivenBackWhenItsTurnEndsOrFails() {
    MemoryBudget megabyte = new MemoryBudget("the memory", 1 << 20, ErrorCode.LIMIT_EXCEEDED);
    Reservation work = megabyte.open("a");
    for (int turn = 0; turn < 3; turn++) {
      assertThat(Scratch.during(work, () -> buildTexts(300))).isGreaterThan(600_000);
      assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> Scratch.during(work, () -> buildTexts(400)));
    }
    assertThat(megabyte.held()).isZero();
  }

  @Test
  void scratchReservesOnlyWhatIsMissing() {
    Reservation work = new MemoryBudget("the memory", 4 << 20, ErrorCode.LIMIT_EXCEEDED).open("a");
    long held =
        Scratch.during(
            work,
            () -> {
              Scratch.charge(900_000);
              Scratch.refund(600_000);
              Scratch.charge(900_000);
              return work.held();
            });
    assertThat(held).isEqualTo(1_200_000);
  }

  @Test
  void onlyItsOwnExcessIsForgiven() {
    Reservation work = new MemoryBudget("the memory", 4 << 20, ErrorCode.LIMIT_EXCEEDED).open("a");
    TallowException excess = TallowException.of(catchThrowable(() -> work.charge(4 << 20)));
    work.stop(excess);
    assertThat(work.forgive(new TallowException(ErrorCode.LIMIT_EXCEEDED, "groups"))).isFalse();
    assertThat(work.forgive(excess)).isTrue();
    work.charge(1);

    work.stop(excess);
    work.stop(MemoryBudget.ended());

    assertThat(work.forgive(excess)).isFalse();
    assertThat(catchThrowable(work::check)).isNotNull();
  }

  private static long buildTexts(int count) {
    for (int i = 0; i < count; i++) {
      Scratch.chargeText(1000);
    }
    return Scratch.used();
  }

  private Reservation held(String tenant, long bytes) {
    Reservation reservation = budget.open(tenant);
    reservation.charge(bytes);
    return reservation;
  }

  private static void assertRefused(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .satisfies(failure -> assertThat(TallowException.of(failure).code()).isEqualTo(code));
  }
}
