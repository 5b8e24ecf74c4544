package io.tallow.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.SimulatedGateway;
import io.tallow.model.ErrorCode;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose rows would take far more of their owner's memory than its text suggests. */
class LargeWriteTest {
  private static final int ROWS = 100_000;

  private final SimulatedGateway cluster = new SimulatedGateway();

  @BeforeEach
  void makeTables() {
    cluster.write("m0,k=a v=0 0\nm1,k=a v=0 0\nm2,k=a v=0 0\nm3,k=a v=0 0\nm4,k=a v=0 0");
    cluster.owner.stored.clear();
    cluster.owner.received.clear();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void theOwnerGetsAPartAtATime(int tables) {
    var answers = new CompletableFuture<Void>();
    cluster.owner.gate = answers;
    var write = cluster.send("north", lines(tables));
    cluster.world.runFor(Duration.ofMillis(200));

    assertThat(rowsIn(cluster.owner.received)).isBetween(1, ROWS / 3);

    answers.complete(null);
    assertThat(cluster.world.await(write).samples()).isEqualTo(ROWS);
    assertThat(rowsIn(cluster.owner.stored)).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "NOT_SERVING", "STALE_SCHEMA"})
  void laterLinesWinAndNoneIsStoredTwiceThoughAPartIsRefused(Outcome refusal) {
    for (int refused = 0; refused < 3; refused++) {
      cluster.owner.stored.clear();
      IntStream.range(0, refused).forEach(_ -> cluster.owner.answers.add(Outcome.DONE));
      cluster.owner.answers.add(refusal);

      assertThat(cluster.write(lines(1)).samples()).isEqualTo(ROWS);

      assertThat(rowsIn(cluster.owner.stored)).isEqualTo(ROWS);
      assertThat(cluster.owner.firstValues()).containsEntry(1L, ROWS - 1.0);
    }
  }

  @Test
  void aWriteThatHasEndedHoldsNoneOfItsJobsMemory() {
    Job load = Job.unmetered(cluster.router.loop(), "north");

    cluster.world.await(cluster.send(load, lines(1)));

    assertThat(load.memory().held()).isZero();
  }

  @Test
  void nothingFollowsAPartOfUnknownFate() {
    cluster.owner.answers.add(Outcome.DONE);
    cluster.owner.answers.addAll(Collections.nCopies(1000, Outcome.UNKNOWN));

    assertThat(cluster.failureOf(cluster.send("north", lines(1))).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.owner.received.stream().map(Batch::id).distinct()).hasSize(2);
  }

  @Test
  void linesThatNeedNoAbsentCoordinatorGoInPartsToo() {
    cluster.coordinatorMachine.pause();

    cluster.failureOf(cluster.send("north", lines(1) + "\nfresh v=1 1"));

    assertThat(rowsIn(cluster.owner.stored)).isEqualTo(ROWS);
    assertThat(cluster.owner.stored).allMatch(batch -> rowsIn(List.of(batch)) <= ROWS / 3);
  }

  private static String lines(int tables) {
    return IntStream.range(0, ROWS)
        .mapToObj(row -> "m" + row % tables + ",k=a v=" + row + " 1")
        .collect(Collectors.joining("\n"));
  }

  private static int rowsIn(List<Batch> batches) {
    int count = 0;
    for (Batch batch : batches) {
      for (var rows = new RowBatchReader(batch.rows()); rows.next(); ) {
        count++;
      }
    }
    return count;
  }
}
