package io.tallow.gateway.postgres;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tallow.model.TallowException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Hands a client's messages to its stage one at a time, and stops reading while they pile up. */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final int MOST_WAITING_BYTES = 256 << 10;
  private static final int BYTES_TO_HOLD_A_MESSAGE = 96;

  private final Channel channel;
  private final MessageDecoder decoder;
  private final Deque<Message> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private Stage stage;
  private boolean busy;

  Connection(Channel channel, MessageDecoder decoder, Stage first) {
    this.decoder = decoder;
    this.channel = channel;
    this.stage = first;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    Message message = (Message) read;
    waiting.add(message);
    waitingBytes += message.length() + BYTES_TO_HOLD_A_MESSAGE;
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.eventLoop().execute(this::advance);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure.getCause() instanceof TallowException refusal) {
      new Replies(channel).fatal(refusal);
    } else {
      channel.close();
    }
  }

  private void advance() {
    while (!busy && !waiting.isEmpty() && channel.isWritable()) {
      Message message = waiting.remove();
      waitingBytes -= message.length() + BYTES_TO_HOLD_A_MESSAGE;
      busy = true;
      CompletableFuture<Stage> handled =
          CompletableFuture.completedFuture(message)
              .thenCompose(next -> stage.handle(next).thenApply(Stage.class::cast));
      boolean later = !handled.isDone();
      handled.whenComplete((next, failure) -> {
        if (failure != null) {
          new Replies(channel).fatal(TallowException.of(failure));
          return;
        }
        decoder.handled(message);
        stage = next;
        busy = false;
        if (later) {
          advance();
        }
      });
    }
    if (!channel.isWritable()) {
      channel.flush();
    }
    channel.config().setAutoRead(waitingBytes < MOST_WAITING_BYTES);
  }
}
