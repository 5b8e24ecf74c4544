package io.tallow.gateway.postgres;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import java.util.concurrent.TimeUnit;

/**
 * A client that has heard of a TRUNCATE may write rows, which its commit must not remove. So no
 * reply leaves an implicit block until the tables that it empties or drops are watched.
 */
final class EarlyReplyGate extends ChannelOutboundHandlerAdapter {
  private static final int RETRY_MILLIS = 10;

  private final Session session;
  private boolean waiting;

  EarlyReplyGate(Session session) {
    this.session = session;
  }

  boolean isShut() {
    Transaction transaction = session.transaction();
    return transaction.state() == Transaction.State.IDLE
        && transaction.block().removesUnwatchedRows();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isShut()) {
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
