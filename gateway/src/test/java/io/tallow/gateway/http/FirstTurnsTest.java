package io.tallow.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.security.Principal;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the wait for its first turn takes off a request's patience. Each turn takes 10 ms. */
class FirstTurnsTest {
  private final World world = new World(1);
  private final Loop loop = boot();
  private final SharedLoop turns = new SharedLoop(loop);
  private final Rounds rounds = new Rounds(loop);
  private final FirstTurns firstTurns = new FirstTurns(loop, turns);
  private final List<Long> heldUpMillis = new ArrayList<>();
  private int tenants;

  @Test
  void aBurstThatBeginsWithinASecondLosesNothing() {
    for (int burst = 0; burst < 3; burst++) {
      arrive(80);
      world.runFor(Duration.ofSeconds(2));
    }

    assertThat(heldUpMillis).hasSize(240).containsOnly(0L);
  }

  @Test
  void inALineThatLastsTheWholeWaitCounts() {
    arrive(80);
    for (int step = 0; step < 60; step++) {
      world.runFor(Duration.ofMillis(100));
      arrive(10);
    }

    assertThat(heldUpMillis.getLast()).isGreaterThan(500);
  }

  private void arrive(int requests) {
    loop.execute(() -> {
      for (int i = 0; i < requests; i++) {
        Job job = Job.unmetered(loop, "tenant " + tenants++);
        var endpoint = Endpoint.of("POST", "/work", _ -> completedFuture(work(job)));
        var call = new HttpCall(endpoint, new RequestHead(), new Target("/work"), 0);
        var body = new BodyBuffer(job.memory(), new SpareArrays(0), 0);
        call.admit(Principal.ANONYMOUS, job, body, turns);
        firstTurns.run(call, rounds.lostSince(loop.nanoTime()), (_, _) -> {});
      }
    });
  }

  private Response work(Job job) {
    heldUpMillis.add(job.heldUpNanos() / 1_000_000);
    world.spend(World.NATIVE_CODE, 10_000_000);
    return Response.noContent();
  }

  private Loop boot() {
    Machine machine = world.machine("gateway");
    machine.runOn(new Cores(world, 1));
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
