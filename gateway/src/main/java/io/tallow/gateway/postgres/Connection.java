package io.tallow.gateway.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.tallow.gateway.connection.ConnectionLimiter;
import io.tallow.gateway.connection.Holding;
import io.tallow.gateway.connection.Intake;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Hands a client's messages to its stage one at a time, and only while the client reads the
 * replies. It charges for what piles up in either direction.
 */
final class Connection extends ChannelInboundHandlerAdapter implements Intake.Reader {
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** Short messages are many times as large once they are decoded. */
  private static final int DECODED_AT_ONCE_BYTES = 512;

  private static final int FREE_UNSENT_BYTES = 16 << 10;

  private final Channel channel;
  private final MessageDecoder decoder;
  private final ConnectionLimiter.Place place;
  private final Intake intake;
  private final Holding unsent;
  private final Deque<Message> waiting = new ArrayDeque<>();
  private Stage stage;
  private boolean busy;

  Connection(
      Channel channel,
      MessageDecoder decoder,
      ConnectionLimiter.Place place,
      MemoryBudget buffers,
      Function<Connection, Stage> first) {
    this.decoder = decoder;
    this.channel = channel;
    this.place = place;
    this.intake = new Intake(channel, buffers, READ_AHEAD_BYTES, this);
    this.unsent = new Holding(buffers, channel, FREE_UNSENT_BYTES);
    this.stage = first.apply(this);
    channel
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(FREE_UNSENT_BYTES / 2, FREE_UNSENT_BYTES));
  }

  Intake intake() {
    return intake;
  }

  ConnectionLimiter.Place place() {
    return place;
  }

  /** From now on, all that the connection holds is charged to the tenant of this account. */
  void loggedIn(Reservation memory) {
    place.watch(memory, () -> stage.bytesOfWaitingCopy(), this::breakOff);
    intake.chargeTo(memory.tenant());
    unsent.chargeTo(memory.tenant());
  }

  @Override
  public int wanted(ByteBuf arrived) {
    int unfinished = decoder.missingBytes();
    if (unfinished > 0) {
      return unfinished;
    }
    return waiting.isEmpty() ? DECODED_AT_ONCE_BYTES : 0;
  }

  @Override
  public long paidFor() {
    return decoder.missingBytes();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    place.noteUse();
    waiting.add((Message) read);
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.eventLoop().execute(this::advance);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure.getCause() instanceof TallowException refusal) {
      breakOff(refusal);
    } else {
      channel.close();
    }
  }

  /** Nothing more may begin, or the stage's account would be wrong. */
  private void breakOff(TallowException reason) {
    waiting.clear();
    end(stage.lastError(reason));
  }

  private void end(TallowException reason) {
    new Replies(channel).fatal(reason);
    chargeUnsent();
  }

  private void chargeUnsent() {
    unsent.holdOrClose(channel.isOpen() ? channel.bytesBeforeWritable() : 0);
  }

  private void advance() {
    while (!busy && !waiting.isEmpty() && channel.isWritable()) {
      Message message = waiting.remove();
      busy = true;
      CompletableFuture<Stage> handled =
          CompletableFuture.completedFuture(message)
              .thenCompose(next -> stage.handle(next).thenApply(Stage.class::cast));
      boolean later = !handled.isDone();
      handled.whenComplete((next, failure) -> {
        if (failure != null) {
          end(TallowException.of(failure));
          return;
        }
        decoder.handled(message);
        place.noteMessageHandled(next.preparedBytes());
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
    chargeUnsent();
    intake.feed();
  }
}
