package io.tallow.gateway.postgres;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client that has heard of a TRUNCATE may write rows, which its commit must not remove. So no
 * reply leaves an implicit block until the tables that it empties or drops are watched.
 */
final class EarlyReplyGate extends ChannelOutboundHandlerAdapter {
  private static final int RETRY_MILLIS = 10;

  private final Session session;
  private @Nullable PendingWriteQueue queue;
  private boolean waiting;

  EarlyReplyGate(Session session) {
    this.session = session;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    queue = new PendingWriteQueue(context);
  }

  private PendingWriteQueue held() {
    return Objects.requireNonNull(queue);
  }

  boolean isShut() {
    return session.transaction().removesUnwatchedRows();
  }

  /** Replies wait here, since the flush of a {@link HangUpProbe} sends all that has passed. */
  @Override
  public void write(ChannelHandlerContext context, Object reply, ChannelPromise promise) {
    if (context.channel().isOpen() && (!held().isEmpty() || isShut())) {
      held().add(reply, promise);
    } else {
      var _ = context.write(reply, promise);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    held().removeAndFailAll(new ClosedChannelException());
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (held().isEmpty() || !isShut()) {
      while (!held().isEmpty()) {
        var _ = held().removeAndWrite();
      }
      context.flush();
    } else if (!waiting) {
      waiting = true;
      Runnable retry =
          () -> {
            waiting = false;
            flush(context);
          };
      Backend own = session.forStatement("").backend();
      var _ =
          own.step(() -> session.transaction().block().watchRemovedRowsMeanwhile(own))
              .whenComplete((_, failure) -> {
                own.close();
                if (failure != null
                    && !TallowException.of(failure).code().isTemporary()
                    && isShut()) {
                  // As with a revoked token. Closing rolls the block back.
                  var _ = context.close();
                  return;
                }
                var _ = context.executor().schedule(retry, RETRY_MILLIS, TimeUnit.MILLISECONDS);
              });
    }
  }
}
