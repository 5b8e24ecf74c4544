package io.tallow.wire.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The part of a loop's turn in which it waits for its sockets. It wraps Netty's own poller, to put
 * a {@link DirectSocket} before each channel, and to end the wait when one of the {@link Timers} is
 * due.
 */
final class Poller implements IoHandler, IoHandlerContext {
  private static final ThreadLocal<Poller> OF_LOOP = new ThreadLocal<>();

  private final IoHandler library;
  private final Timers timers;
  private final Executor tasks;
  private final IdentityHashMap<FileDescriptor, DirectSocket> sockets = new IdentityHashMap<>();
  private final ArrayDeque<Runnable> afterPoll;
  private DirectSocket.@Nullable Buffers buffers;
  private @Nullable IoHandlerContext loop;

  /** The tasks in {@code afterPoll} when a poll begins are run once it has ended. */
  Poller(IoHandler library, Executor tasks, Timers timers, ArrayDeque<Runnable> afterPoll) {
    this.library = library;
    this.tasks = tasks;
    this.timers = timers;
    this.afterPoll = afterPoll;
  }

  /** Call it on the socket's loop. */
  static @Nullable DirectSocket socketOf(FileDescriptor descriptor) {
    return OF_LOOP.get().sockets.get(descriptor);
  }

  void add(DirectSocket socket) {
    sockets.put(socket.fd(), socket);
  }

  void remove(DirectSocket socket) {
    sockets.remove(socket.fd(), socket);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (handle instanceof EpollIoHandle epoll && epoll.fd() instanceof Socket socket) {
      buffers = buffers == null ? new DirectSocket.Buffers() : buffers;
      return library.register(new DirectSocket(this, buffers, epoll, socket));
    }
    return library.register(handle);
  }

  @Override
  public int run(IoHandlerContext context) {
    loop = context;
    int waiting = afterPoll.size();
    int events = library.run(this);
    timers.passDueTo(tasks, System.nanoTime());
    for (; waiting > 0; waiting--) {
      tasks.execute(afterPoll.remove());
    }

    return events;
  }

  @Override
  public boolean canBlock() {
    return afterPoll.isEmpty() && requireNonNull(loop).canBlock();
  }

  @Override
  public long delayNanos(long now) {
    return Math.min(timers.nanosUntilNext(now), requireNonNull(loop).delayNanos(now));
  }

  /** The library uses this only to see whether the wait's end has changed. */
  @Override
  public long deadlineNanos() {
    long ofLibrary = requireNonNull(loop).deadlineNanos();
    if (timers.isEmpty()) {
      return ofLibrary;
    }
    long now = System.nanoTime();
    return now + delayNanos(now);
  }

  @Override
  public void initialize() {
    OF_LOOP.set(this);
    library.initialize();
  }

  @Override
  public void prepareToDestroy() {
    library.prepareToDestroy();
  }

  @Override
  public void destroy() {
    library.destroy();
  }

  @Override
  public void wakeup() {
    library.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return library.isCompatible(type);
  }
}
