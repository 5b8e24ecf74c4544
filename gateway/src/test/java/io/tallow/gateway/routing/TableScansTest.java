package io.tallow.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.simulated.World;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TableScansTest {
  private final World world = new World(1);
  private final TableScans scans = new TableScans(world.machine("gateway").boot().loop());

  @Test
  void aBusyDatabaseWaitsAndOthersDoNot() {
    CompletableFuture<String> first = new CompletableFuture<>();
    scans.run(1, () -> first);
    IntStream.range(0, 3).forEach(_ -> scans.run(1, CompletableFuture::new));

    CompletableFuture<String> fifth = scans.run(1, TableScansTest::instant);

    assertThat(scans.run(2, TableScansTest::instant)).isDone();
    assertThat(fifth).isNotDone();
    first.complete("done");
    assertThat(world.await(fifth)).isEqualTo("done");
  }

  @Test
  void aScanThatGetsNoTurnIsRefusedAsTemporary() {
    IntStream.range(0, 4).forEach(_ -> scans.run(1, CompletableFuture::new));
    CompletableFuture<String> oldest = scans.run(1, TableScansTest::instant);
    IntStream.range(0, 4).forEach(_ -> scans.run(1, CompletableFuture::new));

    ErrorCode code = world.await(oldest.handle((_, failure) -> TallowException.of(failure).code()));
    assertThat(code).isEqualTo(ErrorCode.OVERLOADED);
  }

  private static CompletableFuture<String> instant() {
    return CompletableFuture.completedFuture("done");
  }
}
