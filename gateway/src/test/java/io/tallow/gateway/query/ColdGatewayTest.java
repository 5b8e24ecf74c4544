package io.tallow.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.Door;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A gateway whose loop plans a third of the statements that arrive. */
class ColdGatewayTest {
  private static final Duration PLAN = Duration.ofMillis(30);
  private static final Duration GAP = Duration.ofMillis(10);

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final Door door = new Door(loop, 2);
  private final List<CompletableFuture<?>> ofTurbines = new ArrayList<>();
  private final List<CompletableFuture<?>> ofFleets = new ArrayList<>();
  private long loopFreeAt;

  @Test
  void everyStatementIsPlannedOrRefusedBeforeItsClientGivesUp() {
    flood();
    world.runFor(Duration.ofSeconds(3));

    assertThat(ofTurbines).allMatch(CompletableFuture::isDone);
    assertThat(ofTurbines)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeBetween(600, 750)
        .allMatch(each -> TallowException.of(each.exceptionNow()).code() == ErrorCode.OVERLOADED);
  }

  @Test
  void queriesOfAShapeThatSpansManyRegionsAreAllAnswered() {
    world.await(ask("another tenant", "SELECT avg(power) FROM turbines WHERE time > 1", true));
    flood();
    world.runFor(Duration.ofSeconds(3));

    assertThat(ofFleets).hasSize(50).allSatisfy(each -> assertThat(each).isCompleted());
  }

  private void flood() {
    for (int i = 0; i < 1000; i++) {
      String tenant = "tenant " + i % 7;
      ofTurbines.add(ask(tenant, "SELECT * FROM turbines WHERE turbine = 't" + i + "'", false));
      if (i % 20 == 0) {
        ofFleets.add(ask(tenant, "SELECT avg(power) FROM turbines WHERE time > " + i, true));
      }
      world.runFor(GAP);
    }
  }

  private CompletableFuture<?> ask(String tenant, String text, boolean isSpread) {
    var admission = new Admission(door, Job.unmetered(loop, tenant), text);
    return admission
        .enter()
        .thenCompose(_ -> turnOnTheLoop())
        .thenRun(() -> {
          admission.hasItsTurn();
          if (isSpread) {
            admission.spansManyRegions();
          }
        })
        .whenComplete((_, failure) -> admission.end(failure == null));
  }

  private CompletableFuture<?> turnOnTheLoop() {
    loopFreeAt = Math.max(loopFreeAt, loop.nanoTime()) + PLAN.toNanos();
    return loop.sleep(Duration.ofNanos(loopFreeAt - loop.nanoTime()));
  }
}
