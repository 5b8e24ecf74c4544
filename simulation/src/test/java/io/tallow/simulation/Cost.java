package io.tallow.simulation;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The processor time of warm work, in rough proportion to a profile of the reference load. Tasks,
 * wake-ups and messages are charged by the simulated process itself.
 */
enum Cost {
  NEW_CONNECTION(60),
  HTTP_REQUEST(80),
  HTTP_REPLY(60),
  /** A row stands for what a collector gathers in a second. */
  PARSE_ROW(120),
  APPLY_ROW(60),
  PLAN_STATEMENT(500),
  SCAN(400),
  SCAN_REGION(300),
  /** The first scan of a region after it opens builds its summaries. */
  SUMMARIZE_REGION(10_000),
  OPEN_REGION(10_000),
  REWRITE_REGION(10_000);

  /** BoringSSL does it, so it is never cold. */
  static final long TLS_HANDSHAKE_NANOS = 300_000;

  private static final long PIECE_NANOS = 500_000;

  /** The size of a fleet's row in a batch. */
  private static final int ROW_BYTES = 40;

  private final long nanos;

  Cost(long micros) {
    nanos = micros * 1000;
  }

  static int rowsIn(byte[] batch) {
    return Math.max(1, batch.length / ROW_BYTES);
  }

  /** Charges the task that is running. */
  void spend(World world, int times) {
    world.spend(this, times * nanos);
  }

  /** Works in short turns, one after another, and asks {@code check} before each. */
  CompletableFuture<?> spendInTurns(World world, int times, Executor turns, Runnable check) {
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (long left = times * nanos; left > 0; left -= PIECE_NANOS) {
      long piece = Math.min(left, PIECE_NANOS);
      done =
          done.thenRunAsync(
              () -> {
                check.run();
                world.spend(this, piece);
              },
              turns);
    }
    return done;
  }

  CompletableFuture<?> spendOnWorkers(World world, int times, Loop loop) {
    return loop.adopt(spendInTurns(world, times, loop.workers(), () -> {}));
  }
}
