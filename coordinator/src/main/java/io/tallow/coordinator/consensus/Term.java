package io.tallow.coordinator.consensus;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One spell as leader. What is scheduled or asked through it is dropped when it ends, so that no
 * late timer or reply acts for a deposed leader.
 */
public final class Term {
  /** Hears how a call ended: with a reply, or else with a failure. */
  public interface Callback<R> {
    void ended(@Nullable R reply, @Nullable Throwable failure);
  }

  private final Environment environment;
  private final Runnable restart;
  private boolean over;

  public Term(Environment environment, Runnable restart) {
    this.environment = environment;
    this.restart = restart;
  }

  public Environment environment() {
    return environment;
  }

  public long nanoTime() {
    return environment.loop().nanoTime();
  }

  public RandomGenerator random() {
    return environment.loop().random();
  }

  public void soon(Runnable task) {
    environment.loop().execute(() -> run(task));
  }

  public Loop.Timer schedule(Duration delay, Runnable task) {
    return environment.loop().schedule(delay, () -> run(task));
  }

  public void every(Duration period, Runnable task) {
    schedule(
        period,
        () -> {
          every(period, task);
          task.run();
        });
  }

  public <R> void call(Address to, Request<R> request, Duration timeout, Callback<R> callback) {
    call(destination(to), request, timeout, callback);
  }

  /** For a caller that makes thousands of calls a second. */
  public Destination destination(Address node) {
    return environment.network().destination(node);
  }

  /** The callback runs as a task of its own, so that the network never meets what it throws. */
  public <R> void call(Destination to, Request<R> request, Duration timeout, Callback<R> callback) {
    long now = nanoTime();
    to.send(
        request,
        now,
        Destination.deadline(now, timeout),
        new Destination.Receiver<R>() {
          @Override
          public void answered(R reply) {
            soon(() -> callback.ended(reply, null));
          }

          @Override
          public void failed(Throwable failure) {
            soon(() -> callback.ended(null, failure));
          }
        });
  }

  public void end() {
    over = true;
  }

  public boolean isOver() {
    return over;
  }

  /** Ends the term at once, and has the leader start again from the committed state. */
  public void abort() {
    if (!over) {
      over = true;
      environment.loop().schedule(Duration.ofSeconds(1), restart);
    }
  }

  private void run(Runnable task) {
    if (!over) {
      task.run();
    }
  }
}
