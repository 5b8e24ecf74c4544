package io.tallow.coordinator.procedures;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FolderPatienceTest {
  private long seconds;
  private final FolderPatience patience =
      new FolderPatience(() -> TimeUnit.SECONDS.toNanos(seconds));

  @Test
  void aFolderIsGivenUpAfterTwoMinutesOfOneProceduresTries() {
    assertThat(failFor(100)).isEqualTo(100);
    // That one was cancelled.
    seconds += 60;
    assertThat(failFor(500)).isEqualTo(121);
    assertThat(failFor(500)).isEqualTo(121);
  }

  /** Tries once a second, and gives how often it was told to try again. */
  private int failFor(int tries) {
    var away = new TallowException(ErrorCode.UNAVAILABLE, "no answer");
    for (int tried = 0; tried < tries; tried++, seconds++) {
      TallowException error =
          TallowException.of(patience.limit("s3://archive", failedFuture(away)).exceptionNow());
      assertThat(error).hasMessage("no answer");
      if (!error.code().isTemporary()) {
        return tried;
      }
    }
    return tries;
  }
}
