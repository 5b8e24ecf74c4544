package io.tallow.gateway.connection;

import io.netty.channel.ChannelHandlerContext;
import io.tallow.wire.netty.TlsRecordBounds;
import java.util.concurrent.TimeUnit;

/**
 * Stands before TLS, and charges for a record that its client leaves half sent, which the library
 * holds outside the heap. Any upload is nearly always within some record, so only one that stalls
 * counts.
 */
public final class TlsRecords extends TlsRecordBounds {
  private static final int STALLED_AFTER_SECONDS = 1;

  private final ConnectionMemory.Account account;
  private boolean watching;

  public TlsRecords(ConnectionMemory.Account account) {
    this.account = account;
  }

  @Override
  protected void counted(ChannelHandlerContext context, boolean hasFinishedRecord) {
    if (hasFinishedRecord) {
      account.holdRecordOrClose(0);
    }
    watch(context);
  }

  private void watch(ChannelHandlerContext context) {
    if (watching || unfinishedLength() == 0 || !context.channel().isOpen()) {
      return;
    }
    watching = true;
    long before = finishedRecords();
    var _ =
        context
            .executor()
            .schedule(() -> look(context, before), STALLED_AFTER_SECONDS, TimeUnit.SECONDS);
  }

  private void look(ChannelHandlerContext context, long finishedBefore) {
    watching = false;
    if (finishedRecords() == finishedBefore && context.channel().config().isAutoRead()) {
      account.holdRecordOrClose(unfinishedLength());
    } else {
      watch(context);
    }
  }
}
