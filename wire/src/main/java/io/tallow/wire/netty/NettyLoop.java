package io.tallow.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallow.wire.runtime.CoreTimes;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop on the thread that also runs the node's sockets, so a message crosses no thread. */
public final class NettyLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

  /**
   * Puts the ticks halfway between the wall clock's tenths of a second. A host's processes then
   * share them, and they miss the burst of writes that collectors send on the whole second.
   */
  private static final long TICK_SHIFT =
      System.currentTimeMillis() * 1_000_000 - System.nanoTime() + TICK.toNanos() / 2;

  private final EventLoop eventLoop;
  final LoopBuffers buffers;
  private @Nullable CompletableFuture<?> steadyClock;
  private final RandomGenerator random = new SplittableRandom();

  private final OtherLoad otherLoad = new OtherLoad(Pools.WORKER_TIME);
  final Timers timers = new Timers();
  private final ArrayDeque<Runnable> afterPoll = new ArrayDeque<>();
  private final boolean mayBlock;
  private final List<NettyLoop> dependents = new CopyOnWriteArrayList<>();

  public NettyLoop(String name) {
    this(name, false);
  }

  private NettyLoop(String name, boolean mayBlock) {
    this.mayBlock = mayBlock;
    var threads = new DefaultThreadFactory(name, true);
    IoHandlerFactory pollers =
        thread -> new Poller(Sockets.ioHandlers().newHandler(thread), thread, timers, afterPoll);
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
    var timer = new Scheduled(task);
    long deadline = Destination.deadline(nanoTime(), delay.isNegative() ? Duration.ZERO : delay);
    if (eventLoop.inEventLoop()) {
      timers.add(timer, deadline);
    } else {
      // A node is put together on the thread that starts it.
      execute(() -> timers.add(timer, deadline));
    }
    return timer;
  }

  private final class Scheduled extends Timers.Entry implements Timer {
    private @Nullable Runnable task;

    Scheduled(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        runLogged(task);
      }
    }

    @Override
    public void cancel() {
      task = null;
      if (eventLoop.inEventLoop()) {
        timers.remove(this);
      }
    }
  }

  @Override
  public Timer scheduleOnTick(Duration delay, Runnable task) {
    long tick = TICK.toNanos();
    long latest = delay.toNanos() + tick / 2;
    return schedule(
        Duration.ofNanos(latest - Math.floorMod(nanoTime() + TICK_SHIFT + latest, tick)), task);
  }

  @Override
  public void afterPoll(Runnable task) {
    afterPoll.add(new Scheduled(task));
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long steadyNanos() {
    return SteadyClock.nanos();
  }

  @Override
  public CompletableFuture<?> prepareSteadyClock() {
    if (steadyClock == null) {
      steadyClock = offload(SteadyClock::nanos);
    }
    return steadyClock;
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
  public double loadBesideWorkers() {
    return otherLoad.sinceLastCall();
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
    return closingWithThis(new NettyLoop(name, true));
  }

  /** Starts a loop that is closed along with this one. */
  public NettyLoop newLoop(String name) {
    return closingWithThis(new NettyLoop(name));
  }

  private NettyLoop closingWithThis(NettyLoop started) {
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

  static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      LOG.error("a task failed", failure);
    }
  }
}
