package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.Done;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * The secrets by which PostgreSQL drivers cancel their sessions' statements. They do so on a new
 * connection, which a load balancer may send to any gateway. Use it on the loop.
 */
public final class SessionKeys {
  /** A cancel needs no token, so strangers must not be able to keep all gateways busy. */
  private static final int MOST_PASSED_ON = 32;

  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Runnable> cancellers = new HashMap<>();
  private final LongFunction<CompletableFuture<?>> tellOthers;
  private int beingPassedOn;

  public SessionKeys(LongFunction<CompletableFuture<?>> tellOthers) {
    this.tellOthers = tellOthers;
  }

  public long add(Runnable cancel) {
    long key = random.nextLong() & Long.MAX_VALUE;
    cancellers.put(key, cancel);
    return key;
  }

  public void remove(long key) {
    cancellers.remove(key);
  }

  public CompletableFuture<?> cancel(long key) {
    if (cancellers.containsKey(key) || beingPassedOn == MOST_PASSED_ON) {
      return completedFuture(cancelHere(key));
    }
    beingPassedOn++;
    return tellOthers.apply(key).whenComplete((_, _) -> beingPassedOn--);
  }

  Done cancelHere(long key) {
    Runnable cancel = cancellers.get(key);
    if (cancel != null) {
      cancel.run();
    }
    return Done.DONE;
  }
}
