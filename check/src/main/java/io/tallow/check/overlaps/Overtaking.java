package io.tallow.check.overlaps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.check.overlaps.Rig.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;

/**
 * One statement waits, while another client sends others in turn.
 *
 * @param outcomes the allowed ones. Each lists the statements' states, and then the query's rows.
 */
record Overtaking(
    String name,
    List<String> setup,
    String first,
    List<String> others,
    String query,
    List<String> outcomes) {
  /** The others may rightly wait for the first. No stall this short costs a node its lease. */
  private static final Duration HEAD_START = Duration.ofMillis(500);

  private static final Duration WAY_TO_THE_LOG = Duration.ofMillis(150);

  Overlap at(String step) {
    return new Overlap(
        name + ", at " + step,
        script -> {
          script.run(setup.toArray(String[]::new));
          List<CompletableFuture<Answer>> answers;
          try (Closeable _ = script.rig.hold(step)) {
            answers = overtake(script, script.startUpTo(step, first));
          }
          judge(script, answers);
        });
  }

  /** The first statement is a write, which stalled disks keep in the log. */
  Overlap inTheLog() {
    return new Overlap(
        name + ", in the log",
        script -> {
          script.run(setup.toArray(String[]::new));
          List<CompletableFuture<Answer>> answers;
          try (Closeable _ = script.rig.stallDisks()) {
            CompletableFuture<Answer> write = script.rig.start(0, first);
            script.rig.sleep(WAY_TO_THE_LOG);
            answers = overtake(script, write);
          }
          judge(script, answers);
        });
  }

  private List<CompletableFuture<Answer>> overtake(Script script, CompletableFuture<Answer> waiting)
      throws IOException {
    List<CompletableFuture<Answer>> answers = new ArrayList<>(List.of(waiting));
    CompletableFuture<?> previous = completedFuture(this);
    for (String other : others) {
      answers.add(previous.thenCompose(_ -> script.rig.start(1, other)));
      previous = answers.getLast();
    }
    script.waitUpTo(HEAD_START, previous::isDone);
    return answers;
  }

  private void judge(Script script, List<CompletableFuture<Answer>> answers) throws IOException {
    var found = new StringJoiner(" ");
    for (CompletableFuture<Answer> answer : answers) {
      found.add(Script.decided(script.await(answer)).state());
    }
    script.expect(found.add(script.rows(query)).toString(), outcomes.toArray(String[]::new));
  }
}
