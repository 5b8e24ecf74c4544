package io.tallow.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchedulingTest {
  private static final Limits TIGHT = new Limits(2, 2, 100, 1000, Duration.ofMinutes(15));

  @Test
  void aSharedRequestDoesNotPassAWaitingExclusiveOne() {
    ScriptedHost host = new ScriptedHost(Limits.DEFAULT);
    long reader = host.submit("a", "wait", Lock.shared("x"));
    long writer = host.submit("a", "done", Lock.exclusive("x"));
    long laterReader = host.submit("a", "done", Lock.shared("x"));
    host.settle();
    assertThat(host.progress(laterReader).waitingFor()).isEqualTo("lock x (procedure 2)");
    assertThat(host.status(writer)).isEqualTo(Status.QUEUED);

    host.executor.cancel(reader);
    host.settle();
    assertThat(host.ran).containsExactly(reader, writer, laterReader);
  }

  @Test
  void aTenantsBurstDelaysAnotherByOneTurnAtMost() {
    ScriptedHost host = new ScriptedHost(TIGHT);
    for (int i = 0; i < 100; i++) {
      host.submit("noisy", "done");
    }
    long quiet = host.submit("quiet", "done");
    assertThat(host.executor.hasRoomFor("noisy")).isFalse();
    assertThat(host.executor.hasRoomFor("quiet")).isTrue();

    host.settle();
    assertThat(host.ran).hasSize(101);
    assertThat(host.ran.indexOf(quiet)).isEqualTo(1);
  }

  @Test
  void limitsHoldBackTenantsButNeverTheClustersOwnWork() {
    ScriptedHost host = new ScriptedHost(TIGHT);
    long first = host.submit("a", "wait");
    host.submit("b", "wait");
    host.settle();
    long third = host.submit("c", "done");
    long failover = host.submit(null, "done");
    host.settle();
    assertThat(host.progress(third).waitingFor()).isEqualTo("admission");
    assertThat(host.status(failover)).isEqualTo(Status.SUCCEEDED);

    host.executor.suspend(first, true);
    host.settle();
    assertThat(host.status(third)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void aBusyHostStartsNoMoreOfTheTenantsProceduresAndFinishesTheOthers() {
    ScriptedHost host = new ScriptedHost(Limits.DEFAULT);
    long started = host.submit("a", "wait");
    host.settle();

    host.admits = false;
    host.script.put("wait", ScriptedHost::done);
    long later = host.submit("b", "done");
    long failover = host.submit(null, "done");
    host.executor.setHolds(List.of());
    host.settle();
    assertThat(host.status(started)).isEqualTo(Status.SUCCEEDED);
    assertThat(host.status(failover)).isEqualTo(Status.SUCCEEDED);
    assertThat(host.progress(later).waitingFor()).isEqualTo("admission");

    host.admits = true;
    host.executor.entryClosed();
    host.settle();
    assertThat(host.status(later)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void aFailoverPassesTheClustersOtherWork() {
    ScriptedHost host = new ScriptedHost(Limits.DEFAULT);
    host.script.put("failover", ScriptedHost::done);
    for (int i = 0; i < 1000; i++) {
      host.submit(null, "done");
    }
    long failover = host.submit(null, "failover");

    host.settle();

    assertThat(host.ran).hasSize(1001).startsWith(failover);
  }

  @Test
  void theTimerWakesABacklogInTurnsAndTheClustersOwnWorkEachTime() {
    ScriptedHost host = new ScriptedHost(Limits.DEFAULT);
    host.script.put("alone", () -> new Outcome.Wait<>(new Object(), "the test"));
    List<Long> backlog =
        IntStream.range(0, 1000).mapToObj(i -> host.submit("tenant " + i, "alone")).toList();
    long own = host.submit(null, "alone");
    host.settle();
    host.ran.clear();

    host.pass(Duration.ofMillis(250));
    assertThat(host.ran).hasSizeLessThan(100).contains(own);

    host.pass(Duration.ofSeconds(4));
    assertThat(host.ran).containsAll(backlog);
  }

  /** Wake-ups alone must do it, so the clock never moves and the timer never helps. */
  @Test
  void randomLockSetsNeverConflictAndAlwaysFinish() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      ScriptedHost host = new ScriptedHost(new Limits(4, 3, 100, 1000, Duration.ofMinutes(15)));
      for (int i = 0; i < 30; i++) {
        Lock[] locks =
            IntStream.range(0, 5)
                .filter(_ -> random.nextInt(3) == 0)
                .mapToObj(name -> new Lock("lock " + name, random.nextBoolean()))
                .toArray(Lock[]::new);
        host.submit("tenant " + random.nextInt(3), "wait", locks);
      }
      while (!host.ledger.unfinished().isEmpty()) {
        if (random.nextInt(10) == 0) {
          host.takeOver();
        }
        host.settle();
        List<Procedure<ScriptedHost.TestStep>> all = List.copyOf(host.ledger.unfinished());
        List<Procedure<ScriptedHost.TestStep>> running =
            all.stream()
                .filter(p -> "the test".equals(host.progress(p.id()).waitingFor()))
                .toList();
        assertThat(running).as("seed %d", seed).isNotEmpty().hasSizeLessThanOrEqualTo(4);
        List<Lock> held = running.stream().flatMap(p -> p.locks().stream()).toList();
        for (Lock lock : held.stream().filter(Lock::exclusive).toList()) {
          assertThat(held)
              .as("seed %d", seed)
              .filteredOn(l -> l.name().equals(lock.name()))
              .hasSize(1);
        }
        List<Procedure<ScriptedHost.TestStep>> victims = random.nextBoolean() ? running : all;
        host.executor.cancel(victims.get(random.nextInt(victims.size())).id());
      }
    }
  }
}
