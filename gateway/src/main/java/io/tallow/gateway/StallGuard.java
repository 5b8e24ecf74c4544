package io.tallow.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes all clients' connections after a stall that outlasts a request's patience. Their clients
 * may have given up and corrected what they had sent, and a proxy or a full socket hides that (S9).
 * Use it on the loop.
 */
final class StallGuard {
  private static final Logger LOG = LoggerFactory.getLogger(StallGuard.class);
  private static final Duration TICK = Duration.ofMillis(100);

  private final Loop loop;
  private final Set<Channel> clients = new LinkedHashSet<>();
  private long lastTick;

  StallGuard(Loop loop) {
    this.loop = loop;
  }

  void start() {
    lastTick = loop.nanoTime();
    tick();
  }

  /** Gives a handler that watches each new connection, and then lets the protocol set it up. */
  ChannelHandler guarding(ChannelHandler protocol) {
    return new ChannelInitializer<Channel>() {
      @Override
      protected void initChannel(Channel channel) {
        clients.add(channel);
        channel.closeFuture().addListener(_ -> clients.remove(channel));
        channel.pipeline().addLast(protocol);
      }
    };
  }

  private void tick() {
    // First, so that after any stall a tick is overdue, and runs before what waits for a poll.
    loop.schedule(TICK, this::tick);
    long now = loop.nanoTime();
    Duration gap = Duration.ofNanos(now - lastTick);
    lastTick = now;
    if (gap.compareTo(Router.PATIENCE) >= 0) {
      LOG.warn("Stalled for {} ms; closing the connections of all clients", gap.toMillis());
      closeAll();
      // Those who connected during the stall may not have been accepted yet.
      loop.afterPoll(this::closeAll);
    }
  }

  private void closeAll() {
    List.copyOf(clients).forEach(Channel::close);
  }
}
