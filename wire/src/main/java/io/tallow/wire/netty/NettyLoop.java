package io.tallow.wire.netty;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallow.wire.runtime.CoreTimes;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop on the thread that also runs the node's sockets, so a message crosses no thread. */
public final class NettyLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

  private final EventLoop eventLoop;
  final LoopBuffers buffers;
  private final RandomGenerator random = new SplittableRandom();

  private final boolean mayBlock;
  private final List<NettyLoop> dependents = new CopyOnWriteArrayList<>();

  public NettyLoop(String name) {
    this(name, false);
  }

  private NettyLoop(String name, boolean mayBlock) {
    this.mayBlock = mayBlock;
    var threads = new DefaultThreadFactory(name, true);
    IoHandlerFactory pollers = thread -> new PlainSockets(Sockets.ioHandlers().newHandler(thread));
    eventLoop = new MultiThreadIoEventLoopGroup(1, threads, pollers).next();
    buffers = new LoopBuffers(eventLoop);
  }

  /** Returns the event loop, on which a gateway also runs its clients' sockets. */
  public EventLoop eventLoop() {
    return eventLoop;
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException closed) {
      LOG.debug("dropped a task of a closed loop", closed);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Costs.TIMERS.increment();
    Future<?> scheduled =
        eventLoop.schedule(() -> runLogged(task), NANOSECONDS.convert(delay), NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  /** The processes of a host share one monotonic clock. */
  @Override
  public Timer scheduleOnTick(Duration delay, Runnable task) {
    long tick = TICK.toNanos();
    long latest = delay.toNanos() + tick / 2;
    return schedule(Duration.ofNanos(latest - Math.floorMod(nanoTime() + latest, tick)), task);
  }

  /** Netty looks for due timers once in a turn: after its poll, and before any task. */
  @Override
  public void afterPoll(Runnable task) {
    execute(() -> eventLoop.schedule(() -> runLogged(task), 0, NANOSECONDS));
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public CoreTimes coreTimes() {
    return LinuxCoreTimes.read();
  }

  @Override
  public Executor workers() {
    return Pools.WORKERS;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(Callable<T> work) {
    return runOn(Pools.BLOCKING, work);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offloadAt(
      String place, Callable<T> work) {
    return runOn(Pools.of(place), work);
  }

  @Override
  public Loop newBlockingLoop(String name) {
    var started = new NettyLoop(name, true);
    dependents.add(started);
    return started;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> block(Callable<T> work) {
    try {
      return mayBlock ? CompletableFuture.completedFuture(work.call()) : offload(work);
    } catch (Exception | Error failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> runOn(Executor pool, Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pool.execute(() -> {
      try {
        T value = work.call();
        execute(() -> result.complete(value));
      } catch (Exception | Error failure) {
        execute(() -> result.completeExceptionally(failure));
      }
    });
    return result;
  }

  /** Stops the thread and closes its sockets. */
  @Override
  public void close() {
    dependents.forEach(NettyLoop::close);
    var stopped = eventLoop.parent().shutdownGracefully(0, 1, SECONDS);
    if (!eventLoop.inEventLoop()) {
      stopped.awaitUninterruptibly();
    }
  }

  /** Netty would keep the failure of a scheduled task in a future that nobody reads. */
  static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      LOG.error("a task failed", failure);
    }
  }
}
