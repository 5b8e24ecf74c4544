package io.tallow.wire.simulated;

import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.CoreTimes;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Network.Handler;
import io.tallow.wire.runtime.Stamp;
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
  /** Encoding or decoding a request or a reply, and its share of the system calls. */
  private static final long MESSAGE_NANOS = 45_000;

  private static final long BLOCKING_NANOS = 100_000;
  private static final int BLOCKING_THREADS = 64;

  final Code code = new Code();
  final Set<Runnable> connectionBreaks = new LinkedHashSet<>();
  private final Machine machine;
  private final World world;
  private final Stamp stamp;
  private final List<Runnable> held = new ArrayList<>();
  private final List<SimulatedProcess> otherLoops = new ArrayList<>();

  /** These are null on a machine without cores, where tasks take no time. */
  private final Threads loop;

  private final Threads workers;
  private final Threads blocking;
  private Handler handler;
  private boolean paused;
  private boolean ended;
  private long othersNanos;
  private long othersReadAt;

  SimulatedProcess(Machine machine) {
    this(machine, new Stamp());
  }

  private SimulatedProcess(Machine machine, Stamp stamp) {
    this.stamp = stamp;
    this.machine = machine;
    this.world = machine.world;
    Cores cores = machine.cores;
    loop = cores == null ? null : new Threads(this, world, cores, 1);
    workers = cores == null ? null : new Threads(this, world, cores, 2 * cores.count());
    blocking = cores == null ? null : new Threads(this, world, cores, BLOCKING_THREADS);
  }

  SimulatedProcess addLoop() {
    otherLoops.add(new SimulatedProcess(machine, stamp));
    return otherLoops.getLast();
  }

  void run(Runnable task) {
    run(loop, task);
  }

  private void run(Threads threads, Runnable task) {
    if (ended) {
      return;
    }
    if (threads != null) {
      threads.add(task);
    } else if (paused) {
      held.add(task);
    } else {
      task.run();
    }
  }

  boolean isPaused() {
    return paused;
  }

  boolean canRun() {
    return !paused && !ended;
  }

  void pause() {
    paused = true;
    otherLoops.forEach(SimulatedProcess::pause);
  }

  void resume() {
    paused = false;
    held.forEach(this::execute);
    held.clear();
    if (loop != null) {
      List.of(loop, workers, blocking).forEach(Threads::wake);
    }
    otherLoops.forEach(SimulatedProcess::resume);
  }

  void end(boolean breakConnections) {
    ended = true;
    otherLoops.forEach(other -> other.end(breakConnections));
    if (breakConnections) {
      List.copyOf(connectionBreaks).forEach(Runnable::run);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (loop == null) {
      world.at(world.nanoTime(), () -> run(task));
    } else {
      world.afterTask(() -> run(task));
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    machine.timers++;
    return after(delay, task);
  }

  private Timer after(Duration delay, Runnable task) {
    return new Alarm(nanoTime() + delay.toNanos(), task);
  }

  private final class Alarm implements Timer {
    private final long due;
    private final Runnable task;
    private Timer event;

    /** The task may be held by a pause when it is cancelled. */
    private boolean cancelled;

    Alarm(long due, Runnable task) {
      this.due = due;
      this.task = task;
      set();
    }

    private void set() {
      long wait = machine.monotonic.timeFor(due - nanoTime());
      event = world.at(world.taskTime() + wait, this::ring);
    }

    /** The clock may have slowed down meanwhile. */
    private void ring() {
      if (nanoTime() < due) {
        set();
        return;
      }
      run(() -> {
        if (!cancelled) {
          task.run();
        }
      });
    }

    @Override
    public void cancel() {
      cancelled = true;
      event.cancel();
    }
  }

  @Override
  public long nanoTime() {
    return world.taskTime() + machine.monotonic.leadAt(world.taskTime());
  }

  @Override
  public long steadyNanos() {
    return world.taskTime() + machine.steady.leadAt(world.taskTime());
  }

  @Override
  public long wallNanos() {
    return world.wallNanos()
        + machine.clockOffsetNanos
        + machine.monotonic.leadAt(world.taskTime());
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  @Override
  public CoreTimes coreTimes() {
    if (loop == null) {
      return CoreTimes.UNKNOWN;
    }
    long used = loop.ranNanos + workers.ranNanos + blocking.ranNanos;
    return new CoreTimes(loop.ranNanos, loop.waitedNanos, used / machine.cores.count());
  }

  @Override
  public double loadBesideWorkers() {
    if (workers == null) {
      return 0;
    }
    Cores cores = machine.cores;
    long others = (cores.usedNanos() - workers.ranNanos) / cores.count();
    double share = (others - othersNanos) / (world.nanoTime() - othersReadAt + 1.0);
    othersNanos = others;
    othersReadAt = world.nanoTime();
    return Math.clamp(share + cores.lostShare(), 0, 1);
  }

  @Override
  public Executor workers() {
    return task -> {
      machine.handOvers++;
      within(workers == null ? 500_000 : 0, workers, task);
    };
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    machine.handOvers++;
    within(
        machine.maxDiskNanos / 2,
        blocking,
        () -> {
          world.spend(work.getClass(), BLOCKING_NANOS);
          try {
            T value = work.call();
            within(machine.maxDiskNanos / 2, loop, () -> result.complete(value));
          } catch (Exception failure) {
            execute(() -> result.completeExceptionally(failure));
          }
        });
    return result;
  }

  @Override
  @SuppressWarnings("unchecked") // The mounts pass the result on.
  public <T> CompletableFuture<T> offloadAt(String place, Callable<T> work) {
    return machine
        .outsideAnswers
        .thenCompose(_ -> offload(() -> (T) machine.outside.apply(work).call()))
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof Machine.Hang
                ? new CompletableFuture<>()
                : CompletableFuture.failedFuture(failure))
        .thenCompose(result -> machine.outsideAnswers.thenApply(_ -> result));
  }

  private void within(long nanos, Threads threads, Runnable task) {
    world.afterTask(() ->
        world.at(world.nanoTime() + world.random().nextLong(nanos + 1), () -> run(threads, task)));
  }

  @Override
  public Stamp stamp() {
    return stamp;
  }

  @Override
  public void serve(Handler handler) {
    this.handler = handler;
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Call<R> call = new Call<>(to, request);
    machine.calls++;
    call.payForMessage();
    Timer expiry =
        after(
            timeout,
            () -> call.reply.completeExceptionally(call.failure(CallFailure.Kind.TIMED_OUT)));
    call.reply.whenComplete((_, _) -> expiry.cancel());
    if (!ended && world.links().carries(request)) {
      if (world.links().breaksConnection(request)) {
        // The caller hears of the break at once, while its request is still on its way.
        call.respond(null, call.failure(CallFailure.Kind.LOST));
        world.links().sendLate(machine.address(), to, call::arrive);
      } else {
        world.links().send(machine.address(), to, request, call::arrive);
      }
    }
    return call.reply;
  }

  /** A real connection delivers a request once. A batch with an id must not depend on that. */
  private static boolean mayArriveTwice(Request<?> request) {
    return switch (request) {
      case StorageRequest.Write write ->
          write.batches().stream().allMatch(batch -> batch.id() != null);
      case PeerRequest.Relay relay -> mayArriveTwice(relay.request());
      default -> request.repeatable();
    };
  }

  private final class Call<R> {
    final Address to;
    final Request<R> request;
    final CompletableFuture<R> reply = new CompletableFuture<>();
    final long sentStamp = world.links().stampsRequests ? stamp.index() : 0;
    boolean arrived;
    boolean refused;

    Call(Address to, Request<R> request) {
      this.to = to;
      this.request = request;
    }

    CallFailure failure(CallFailure.Kind kind) {
      return new CallFailure(kind, to);
    }

    void payForMessage() {
      world.spend(request.getClass(), MESSAGE_NANOS);
    }

    void arrive() {
      Machine target = world.machineAt(to);
      if (refused || target == null || !target.isPowered()) {
        return;
      }
      if (arrived && !mayArriveTwice(request)) {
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
      payForMessage();
      server.stamp.hear(sentStamp);
      world.links().arrivals.accept(request);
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
          payForMessage();
          world.links().observe(to, request, value, failure);
          respond(
              value, failure == null ? null : TallowException.of(failure), server.stamp.index());
        }
      });
    }

    void respond(Object value, RuntimeException failure) {
      respond(value, failure, 0);
    }

    @SuppressWarnings("unchecked")
    void respond(Object value, RuntimeException failure, long repliedStamp) {
      Runnable complete =
          () -> {
            stamp.hear(repliedStamp);
            payForMessage();
            var _ =
                failure == null ? reply.complete((R) value) : reply.completeExceptionally(failure);
          };
      world.links().sendReply(to, machine.address(), value, () -> run(complete));
    }
  }
}
