package io.tallow.gateway.http;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Closes a connection whose client is too slow. Moving the limit schedules nothing. */
final class Watchdog {
  private static final long CHECK_SECONDS = 5;

  private final Channel channel;
  private long deadline;
  private boolean paused;

  Watchdog(Channel channel) {
    this.channel = channel;
    var checks =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::check, CHECK_SECONDS, CHECK_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> checks.cancel(false));
  }

  void closeAfter(Duration limit) {
    deadline = System.nanoTime() + limit.toNanos();
    paused = false;
  }

  /** Stops the clock while it is the client that waits. */
  void pause() {
    paused = true;
  }

  private void check() {
    if (!paused && System.nanoTime() - deadline > 0) {
      channel.close();
    }
  }
}
