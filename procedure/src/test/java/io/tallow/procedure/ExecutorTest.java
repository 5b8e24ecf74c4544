package io.tallow.procedure;

import static io.tallow.procedure.ScriptedHost.done;
import static io.tallow.procedure.ScriptedHost.next;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.procedure.ScriptedHost.TestStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ExecutorTest {
  private final ScriptedHost host = new ScriptedHost(Limits.DEFAULT);

  @Test
  void aNewLeaderGoesOnAtTheLastCheckpoint() {
    host.script.put("one", () -> next(TestStep.committed("wait"), "first change"));
    long id = host.submit("a", "one");
    host.settle();

    host.takeOver();
    host.script.put("wait", () -> done("second change"));
    host.settle();

    assertThat(host.changes).containsExactly("first change", "second change");
    assertThat(host.status(id)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void aWaitEndsOnItsSignalOrElseOnTheTimer() {
    long signalled = host.submit("a", "wait");
    host.script.put("other", () -> new Outcome.Wait<>("other topic", "a signal that is lost"));
    long forgotten = host.submit("a", "other");
    host.settle();
    host.script.put("wait", () -> done());
    host.script.put("other", () -> done());

    host.executor.signal("topic");
    host.settle();
    assertThat(host.status(signalled)).isEqualTo(Status.SUCCEEDED);
    assertThat(host.progress(forgotten).waitingFor()).isEqualTo("a signal that is lost");

    host.pass(Duration.ofSeconds(1));
    assertThat(host.status(forgotten)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void callsAndResultsLeaveOnlyAfterTheCommit() {
    List<String> outside = new ArrayList<>();
    host.script.put(
        "call",
        () ->
            new Outcome.Call<>(
                "a node",
                () -> {
                  outside.add("call");
                  return CompletableFuture.completedFuture(() -> done());
                }));
    host.submit("a", "call");
    host.executor.whenFinished(host.submit("a", "done"), _ -> outside.add("result"));

    host.run();
    assertThat(outside).isEmpty();
    host.settle();
    assertThat(outside).containsExactly("call", "result");
  }

  @Test
  void anEndThatIsCertainIsReportedBeforeItCommits() {
    List<Long> told = new ArrayList<>();
    host.script.put("one", () -> next(TestStep.committed("wait")));
    long durable = host.submit("a", "one");
    long cancellable = host.submit("a", "wait");
    host.settle();
    long uncommitted = host.submit("a", "one");
    host.run();
    List.of(durable, cancellable, uncommitted)
        .forEach(id -> host.executor.whenFinished(id, result -> told.add(result.id())));

    host.script.put("wait", () -> done());
    host.executor.signal("topic");
    host.run();

    assertThat(told).containsExactly(durable);
    host.settle();
    assertThat(told).hasSize(3);
  }

  @Test
  void aFailedCallIsTriedAgainWithoutLimit() {
    int[] tries = {0};
    host.script.put(
        "call",
        () ->
            new Outcome.Call<>(
                "a node",
                () ->
                    ++tries[0] < 500
                        ? CompletableFuture.failedFuture(new IllegalStateException("no answer"))
                        : CompletableFuture.completedFuture(() -> done())));
    long id = host.submit(null, "call");

    host.pass(Duration.ofSeconds(10));
    assertThat(host.progress(id).error()).contains("no answer");
    host.pass(Duration.ofMinutes(9));
    assertThat(host.status(id)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void aReplyFromBeforeACancellationChangesNothing() {
    CompletableFuture<Supplier<Outcome<TestStep, String>>> reply = new CompletableFuture<>();
    host.script.put("one", () -> next(TestStep.reversible("call", "wait")));
    host.script.put("call", () -> new Outcome.Call<>("a node", () -> reply));
    long id = host.submit("a", "one");
    host.settle();

    assertThat(host.executor.cancel(id)).isTrue();
    reply.complete(() -> done("late change"));
    host.settle();

    assertThat(host.changes).isEmpty();
    assertThat(host.ledger.find(id).step().name()).isEqualTo("wait");
  }

  @Test
  void aFailureRollsBackBeforeTheCommitPointAndIsRetriedAfterIt() {
    host.script.put("early", () -> next(TestStep.reversible("fail", "undo"), "mark"));
    host.script.put("late", () -> next(TestStep.committed("fail")));
    host.script.put("fail", () -> new Outcome.Fail<>(new Failure("CODE", "it broke")));
    host.script.put("undo", () -> done("unmark"));
    long refused = host.submit("a", "fail");
    long early = host.submit("a", "early");
    long late = host.submit("a", "late");
    host.settle();

    assertThat(host.status(refused)).isEqualTo(Status.FAILED);
    assertThat(host.status(early)).isEqualTo(Status.ROLLED_BACK);
    assertThat(host.ledger.result(early).failure().message()).isEqualTo("it broke");
    assertThat(host.changes).containsExactly("mark", "unmark");
    assertThat(host.executor.cancel(late)).isFalse();

    host.script.put("fail", () -> done());
    host.pass(Duration.ofSeconds(2));
    assertThat(host.status(late)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void aStepThatThrowsFailsOnlyItsOwnProcedure() {
    long broken = host.submit("a", "not scripted");
    long sound = host.submit("a", "done");
    host.settle();

    assertThat(host.ledger.result(broken).failure().code()).isEqualTo(Failure.INTERNAL);
    assertThat(host.status(sound)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void aParentWaitsForItsChildrenWhereverTheLogIsCut() {
    Submission<TestStep> child = Submission.system("child", "", List.of(), TestStep.first("child"));
    host.script.put("child", () -> next(TestStep.committed("wait")));
    host.script.put(
        "parent",
        () -> new Outcome.Next<>(List.of(), TestStep.committed("done"), List.of(child, child)));
    long parent = host.submit("a", "parent");
    host.settle();
    assertThat(host.progress(parent).waitingFor()).isEqualTo("child procedure 2");
    int childrenSubmitted = 4;
    host.script.put("wait", () -> done());
    host.pass(Duration.ofSeconds(1));
    List<Event<TestStep>> whole = List.copyOf(host.log);

    for (int length = childrenSubmitted; length <= whole.size(); length++) {
      host.log.clear();
      host.log.addAll(whole.subList(0, length));
      host.takeOver();
      host.settle();
      assertThat(host.ledger.unfinished()).isEmpty();
      assertThat(host.ledger.results()).hasSize(3).first().matches(last -> last.id() == parent);
    }
  }

  @Test
  void aKeyFindsItsProcedureUntilTheResultExpires() {
    Submission<TestStep> keyed =
        new Submission<>("test", "", "a", "key", List.of(), TestStep.first("done"));
    long id = host.executor.submit(keyed);
    host.settle();
    host.takeOver();

    host.pass(Duration.ofMinutes(15));
    assertThat(host.executor.submit(keyed)).isEqualTo(id);
    host.pass(Duration.ofMinutes(1));
    assertThat(host.executor.submit(keyed)).isNotEqualTo(id);
  }

  @Test
  void aParkedProcedurePinsNothingOfThoseAfterIt() {
    long parked = host.submit("a", "wait");
    for (int i = 0; i < 100_000; i++) {
      host.submit("a", "done");
      host.settle();
    }
    host.pass(Duration.ofMinutes(16));

    assertThat(host.ledger.image().results()).isEmpty();
    assertThat(host.ledger.image().unfinished()).extracting(Procedure::id).containsExactly(parked);
  }

  @Test
  void holdsAndSuspensionsOutliveTheLeaderAndSpareTheClustersOwnWork() {
    host.executor.setHolds(List.of(new Hold("done", "a")));
    long held = host.submit("a", "done");
    long suspended = host.submit("a", "done");
    long otherTenant = host.submit("b", "done");
    long system = host.submit(null, "done");
    host.executor.suspend(suspended, true);
    host.takeOver();
    host.settle();
    assertThat(host.ran).containsExactly(system, otherTenant);

    host.executor.setHolds(List.of());
    host.settle();
    assertThat(host.status(held)).isEqualTo(Status.SUCCEEDED);
    assertThat(host.progress(suspended).waitingFor()).isEqualTo("operator (suspended)");

    host.executor.suspend(suspended, false);
    host.settle();
    assertThat(host.status(suspended)).isEqualTo(Status.SUCCEEDED);
  }
}
