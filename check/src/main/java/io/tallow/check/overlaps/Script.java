package io.tallow.check.overlaps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.check.overlaps.Rig.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;

/** The steps in which an {@link Overlap} is told, and the violations that they find. */
final class Script {
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final Rig rig;
  final List<String> violations = new ArrayList<>();

  /** A statement has no known outcome or missed its moment, so the run cannot be judged. */
  static final class Undecided extends IOException {
    private static final long serialVersionUID = 1;

    Undecided(Answer answer) {
      this(answer.error());
    }

    Undecided(String reason) {
      super(reason);
    }
  }

  interface Condition {
    boolean holds() throws IOException;
  }

  Script(Rig rig) {
    this.rig = rig;
  }

  /** Each must succeed. */
  void run(String... statements) throws IOException {
    for (String statement : statements) {
      rows(statement);
    }
  }

  void run(Rig.Connection connection, String... statements) throws IOException {
    for (String statement : statements) {
      requireSuccess(statement, connection.send(statement));
    }
  }

  String rows(String query) throws IOException {
    Answer answer = await(rig.start(0, query));
    requireSuccess(query, answer);
    return answer.rows().toString();
  }

  private static void requireSuccess(String statement, Answer answer) throws IOException {
    if (!decided(answer).succeeded()) {
      throw new IOException(statement + " failed: " + answer.error());
    }
  }

  static Answer decided(Answer answer) throws Undecided {
    if (answer.isUndecided()) {
      throw new Undecided(answer);
    }
    return answer;
  }

  /**
   * Sends numbered statements through the second gateway, until one fails or the result is closed.
   */
  Closeable stream(IntFunction<String> statements) {
    var isOver = new AtomicBoolean();
    CompletableFuture<Answer> last = streamFrom(0, statements, isOver);
    return () -> {
      isOver.set(true);
      requireSuccess("a streamed statement", await(last));
    };
  }

  private CompletableFuture<Answer> streamFrom(
      int number, IntFunction<String> statements, AtomicBoolean isOver) {
    return rig.start(1, statements.apply(number))
        .thenCompose(answer ->
            isOver.get() || !answer.succeeded()
                ? completedFuture(answer)
                : streamFrom(number + 1, statements, isOver));
  }

  /** The step must be held already. */
  CompletableFuture<Answer> startUpTo(String step, String statements) throws IOException {
    return awaitStep(step, rig.start(0, statements));
  }

  CompletableFuture<Answer> awaitStep(String step, CompletableFuture<Answer> answer)
      throws IOException {
    if (!waitUpTo(PATIENCE, () -> answer.isDone() || rig.isAnyHeldAt(step)) || answer.isDone()) {
      throw new IOException("it never reached " + step + ": " + decided(await(answer)));
    }
    return answer;
  }

  /** For a step at which only a fault keeps a procedure, and not for long. */
  void awaitUnheld(String step) throws IOException {
    if (!waitUpTo(Duration.ofSeconds(2), () -> rig.isAnyAt(step))) {
      throw new Undecided("it was never seen at " + step);
    }
  }

  Answer await(CompletableFuture<Answer> answer) throws IOException {
    if (!waitUpTo(PATIENCE, answer::isDone)) {
      throw new IOException("a statement got no answer");
    }
    return answer.join();
  }

  boolean waitUpTo(Duration limit, Condition condition) throws IOException {
    for (long left = limit.dividedBy(POLL); !condition.holds(); left--) {
      if (left == 0) {
        return false;
      }
      rig.sleep(POLL);
    }
    return true;
  }

  void expect(String found, String... allowed) {
    if (!List.of(allowed).contains(found)) {
      violations.add("found `%s`, and not `%s`".formatted(found, String.join("` or `", allowed)));
    }
  }
}
