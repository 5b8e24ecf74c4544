package io.tallow.gateway.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundInvoker;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's hang-up waits behind all that it has sent, which can be megabytes, and its changes
 * would go on meanwhile (S9). Its machine answers any bytes with a reset, which does not wait. It
 * stands before TLS, since a slow link can take long over one record.
 */
final class HangUpProbe extends ChannelInboundHandlerAdapter {
  private static final int PERIOD_MILLIS = 100;

  /** Users see notices, so those are rarer. */
  private static final int PERIODS_PER_NOTICE = 10;

  /** What a connection is doing. */
  enum Work {
    NONE,
    STATEMENT,
    BATCH,
    SMALL_COPY,
    LARGE_COPY
  }

  private final Channel channel;
  private final ChannelOutboundInvoker out;
  private final Supplier<Work> doing;

  /** Never held back. */
  private final Replies replies;

  private @Nullable ChannelFuture last;
  private boolean scheduled;
  private boolean streaming;

  /** Bytes have come in this period, and since the last message was taken up. */
  private boolean arriving;

  private int periodsToNotice;

  /** Since a small COPY's data began. Most end before they would need a notice. */
  private long periodsOfData;

  /** {@code out} lies past the {@link EarlyReplyGate}, which must not delay a probe. */
  HangUpProbe(Channel channel, ChannelOutboundInvoker out, Supplier<Work> doing) {
    this.out = out;
    this.channel = channel;
    this.doing = doing;
    this.replies = new Replies(channel, out);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    arriving |= ((ByteBuf) bytes).isReadable();
    schedule();
    context.fireChannelRead(bytes);
  }

  /** {@code moreFollows} is false for a message after which a client may wait for replies. */
  void noteMessage(boolean moreFollows) {
    streaming = moreFollows;
    arriving = false;
    periodsOfData = moreFollows ? periodsOfData : 0;
    schedule();
  }

  /** Call it as a part of a batch or a COPY is stored, which no reply has preceded. */
  void send() {
    // A client that leaves bytes unread resets as it hangs up, and more could fill the buffers.
    if (last != null && !last.isDone()) {
      return;
    }
    Work work = doing.get();
    if (work == Work.SMALL_COPY || work == Work.LARGE_COPY) {
      // During a COPY, lib/pq takes no other message.
      replies.info("COPY is under way");
      periodsToNotice = PERIODS_PER_NOTICE;
    } else {
      replies.parameterStatus("server_encoding", "UTF8");
    }
    last = out.writeAndFlush(Unpooled.EMPTY_BUFFER);
    channel.flush();
  }

  private void schedule() {
    if (!scheduled && channel.isOpen()) {
      scheduled = true;
      var _ = channel.eventLoop().schedule(this::endPeriod, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void endPeriod() {
    scheduled = false;
    Work work = doing.get();
    boolean behind = !channel.config().isAutoRead();
    boolean sending = behind || arriving || streaming;
    periodsOfData =
        work == Work.SMALL_COPY && (sending || periodsOfData > 0) ? periodsOfData + 1 : 0;
    periodsToNotice = Math.max(0, periodsToNotice - 1);
    boolean due =
        switch (work) {
          case NONE -> arriving || streaming;
          case STATEMENT -> arriving || behind;
          case BATCH -> sending;
          case SMALL_COPY -> sending && periodsToNotice == 0 && periodsOfData >= PERIODS_PER_NOTICE;
          case LARGE_COPY -> sending && periodsToNotice == 0;
        };
    streaming = false;
    arriving = false;
    if (due) {
      send();
    }
    if (work != Work.NONE) {
      schedule();
    }
  }
}
