package io.tallow.gateway.postgres;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's hang-up waits behind all that it has sent, which can be megabytes, and its changes
 * would go on meanwhile (S9). Its machine answers any bytes with a reset, which does not wait.
 */
final class HangUpProbe {
  private static final int PERIOD_MILLIS = 100;

  /** Users see notices, so those are rarer. */
  private static final int PERIODS_PER_NOTICE = 10;

  /** What a connection is doing. */
  enum Work {
    NONE,
    STATEMENT,
    BATCH,
    LARGE_COPY
  }

  private final Channel channel;
  private final Supplier<Work> doing;

  /** Never held back. */
  private final Replies replies;

  private @Nullable ChannelFuture last;
  private boolean scheduled;
  private boolean streaming;
  private int periodsToNotice;

  HangUpProbe(Channel channel, Supplier<Work> doing) {
    this.channel = channel;
    this.doing = doing;
    this.replies = new Replies(channel);
  }

  /** {@code moreFollows} is false for a message after which a client may wait for replies. */
  void noteMessage(boolean moreFollows) {
    streaming = moreFollows;
    schedule();
  }

  /** Call it as a part of a batch or a COPY is stored, which no reply has preceded. */
  void send() {
    // A client that leaves bytes unread resets as it hangs up, and more could fill the buffers.
    if (last != null && !last.isDone()) {
      return;
    }
    if (doing.get() == Work.LARGE_COPY) {
      // During a COPY, lib/pq takes no other message.
      replies.info("COPY is under way");
      periodsToNotice = PERIODS_PER_NOTICE;
    } else {
      replies.parameterStatus("server_encoding", "UTF8");
    }
    last = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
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
    periodsToNotice = Math.max(0, periodsToNotice - 1);
    boolean due =
        switch (work) {
          case NONE -> false;
          case STATEMENT -> behind;
          case BATCH -> behind || streaming;
          case LARGE_COPY -> (behind || streaming) && periodsToNotice == 0;
        };
    streaming = false;
    if (due) {
      send();
    }
    if (work != Work.NONE) {
      schedule();
    }
  }
}
