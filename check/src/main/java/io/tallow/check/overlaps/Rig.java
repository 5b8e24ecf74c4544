package io.tallow.check.overlaps;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One database of a real or simulated cluster with two gateways, and the means to disturb it. */
public interface Rig {
  /** The state is {@link #OK} or an SQLSTATE. */
  record Answer(String state, String error, List<? extends List<?>> rows) {
    public static final String OK = "ok";

    public boolean succeeded() {
      return state.equals(OK);
    }

    /** These classes are lost connections, overload and time-outs. */
    boolean isUndecided() {
      return state.matches("(08|53|57|58)...");
    }
  }

  /** Statements that share a session. */
  interface Connection extends Closeable {
    Answer send(String statement);

    @Override
    default void close() throws IOException {}
  }

  String database();

  /** Sends statements once, as one transaction with no idempotency key. Gateways count from 0. */
  default CompletableFuture<Answer> start(int gateway, String statements) {
    return start(gateway, statements, Duration.ZERO);
  }

  /** The same under a session's {@code statement_timeout}, unless that is zero. */
  CompletableFuture<Answer> start(int gateway, String statements, Duration timeout);

  /** Sends statements once, as one HTTP request under an idempotency key. */
  CompletableFuture<Answer> startUnderKey(int gateway, String statements, String key);

  Connection connect(int gateway) throws IOException;

  void sleep(Duration time) throws IOException;

  /** Procedures stop before this step until the result is closed. */
  Closeable hold(String step) throws IOException;

  boolean isAnyHeldAt(String step) throws IOException;

  /** Whether a procedure is at this step, held or not. The first gateway may be paused. */
  boolean isAnyAt(String step) throws IOException;

  Closeable stallDisks() throws IOException;

  Closeable stallOwners() throws IOException;

  Closeable stallCoordinators() throws IOException;

  Closeable pause(int gateway) throws IOException;

  /** Cuts a gateway from the other nodes, but not from its clients. */
  Closeable isolate(int gateway) throws IOException;

  /** Makes a gateway's messages reach some owners well after others. */
  Closeable delayUnevenly(int gateway) throws IOException;

  /** Sets the clocks of all nodes back by five minutes. */
  Closeable setClocksBack() throws IOException;

  /** Gives one of the table's regions another owner. */
  void moveARegion(String table) throws IOException;

  /** Has the owners flush the table, and seal the buckets that have expired. */
  void compact(String table) throws IOException;
}
