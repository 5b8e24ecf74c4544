package io.tallow.wire.simulated;

import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** One life of a machine's process. Its tasks wait while it is paused and vanish when it ends. */
final class SimulatedProcess implements Loop, Network {
  private final Machine machine;
  private final World world;
  private final List<Runnable> held = new ArrayList<>();
  private final Set<Runnable> connectionBreaks = new LinkedHashSet<>();
  private Handler handler;
  private boolean paused;
  private boolean ended;

  SimulatedProcess(Machine machine) {
    this.machine = machine;
    this.world = machine.world;
  }

  void run(Runnable task) {
    if (ended) {
      return;
    }
    if (paused) {
      held.add(task);
    } else {
      task.run();
    }
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    held.forEach(this::execute);
    held.clear();
  }

  void end(boolean breakConnections) {
    ended = true;
    if (breakConnections) {
      List.copyOf(connectionBreaks).forEach(Runnable::run);
    }
  }

  @Override
  public void execute(Runnable task) {
    world.at(world.nanoTime(), () -> run(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    // The task may be held by a pause when it is cancelled.
    boolean[] cancelled = {false};
    Runnable unlessCancelled =
        () -> {
          if (!cancelled[0]) {
            task.run();
          }
        };
    Timer event = world.schedule(delay, () -> run(unlessCancelled));
    return () -> {
      cancelled[0] = true;
      event.cancel();
    };
  }

  @Override
  public long nanoTime() {
    return world.nanoTime();
  }

  @Override
  public long wallNanos() {
    return world.wallNanos() + machine.clockOffsetNanos;
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  @Override
  public Executor workers() {
    return task -> within(500_000, task);
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    within(
        machine.maxDiskNanos / 2,
        () -> {
          try {
            T value = work.call();
            within(machine.maxDiskNanos / 2, () -> result.complete(value));
          } catch (Exception failure) {
            execute(() -> result.completeExceptionally(failure));
          }
        });
    return result;
  }

  private void within(long nanos, Runnable task) {
    world.at(world.nanoTime() + world.random().nextLong(nanos + 1), () -> run(task));
  }

  @Override
  public void serve(Handler handler) {
    this.handler = handler;
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Call<R> call = new Call<>(to, request);
    Timer expiry =
        schedule(
            timeout,
            () -> call.reply.completeExceptionally(call.failure(CallFailure.Kind.TIMED_OUT)));
    call.reply.whenComplete((_, _) -> expiry.cancel());
    if (!ended && world.links().carries(request)) {
      if (world.links().breaksConnection()) {
        // The caller hears of the break at once, while its request is still on its way.
        call.respond(null, call.failure(CallFailure.Kind.LOST));
        world.links().sendLate(machine.address(), to, call::arrive);
      } else {
        world.links().send(machine.address(), to, call::arrive);
      }
    }
    return call.reply;
  }

  private final class Call<R> {
    final Address to;
    final Request<R> request;
    final CompletableFuture<R> reply = new CompletableFuture<>();
    boolean arrived;
    boolean refused;

    Call(Address to, Request<R> request) {
      this.to = to;
      this.request = request;
    }

    CallFailure failure(CallFailure.Kind kind) {
      return new CallFailure(kind, to);
    }

    void arrive() {
      Machine target = world.machineAt(to);
      if (refused || target == null || !target.isPowered()) {
        return;
      }
      // A real connection delivers a request once, so only repeatable ones are repeated.
      if (arrived && request instanceof StorageRequest.Write) {
        return;
      }
      SimulatedProcess server = target.process();
      if (server == null || server.handler == null) {
        refused = !arrived;
        respond(null, failure(arrived ? CallFailure.Kind.LOST : CallFailure.Kind.REFUSED));
        return;
      }
      arrived = true;
      Runnable broken = () -> respond(null, failure(CallFailure.Kind.LOST));
      server.connectionBreaks.add(broken);
      server.run(() -> handle(server, broken));
    }

    void handle(SimulatedProcess server, Runnable broken) {
      CompletableFuture<?> answer;
      try {
        answer = server.handler.handle(request);
      } catch (TallowException refusal) {
        answer = CompletableFuture.failedFuture(refusal);
      }
      CompletableFuture<?> work = answer;
      if (request.cancellable()) {
        reply.whenComplete((_, _) -> {
          if (!work.isDone()) {
            world.links().send(machine.address(), to, () -> server.run(() -> work.cancel(false)));
          }
        });
      }
      answer.whenComplete((value, failure) -> {
        server.connectionBreaks.remove(broken);
        if (!server.ended && !work.isCancelled()) {
          world.links().observe(to, request, value, failure);
          respond(value, failure == null ? null : TallowException.of(failure));
        }
      });
    }

    @SuppressWarnings("unchecked")
    void respond(Object value, RuntimeException failure) {
      Runnable complete =
          failure == null
              ? () -> reply.complete((R) value)
              : () -> reply.completeExceptionally(failure);
      world.links().send(to, machine.address(), () -> run(complete));
    }
  }
}
