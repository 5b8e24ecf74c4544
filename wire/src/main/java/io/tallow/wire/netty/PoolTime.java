package io.tallow.wire.netty;

import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadFactory;

/** Adds up the processor time of a pool's threads, which come and go. It is thread-safe. */
final class PoolTime {
  private final Set<Thread> alive = new HashSet<>();
  private long ofEndedThreads;

  ThreadFactory counting(ThreadFactory factory) {
    return work ->
        factory.newThread(() -> {
          begin();
          try {
            work.run();
          } finally {
            end();
          }
        });
  }

  synchronized long nanos() {
    return ofEndedThreads + alive.stream().mapToLong(PoolTime::nanosOf).sum();
  }

  private synchronized void begin() {
    alive.add(Thread.currentThread());
  }

  private synchronized void end() {
    alive.remove(Thread.currentThread());
    ofEndedThreads += nanosOf(Thread.currentThread());
  }

  private static long nanosOf(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }
}
