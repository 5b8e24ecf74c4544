package io.tallow.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tallow.model.memory.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a protocol's decoder, and hands it bytes only as it can use them. The rest stay
 * undecoded and are charged, or stay in the socket, where TCP holds the client back.
 */
public final class Intake extends ChannelInboundHandlerAdapter {
  /** So much of the reading ahead needs no room in the budget. */
  private static final int FREE_PART_AHEAD = 16;

  /** The protocol's side. */
  public interface Reader {
    /** Says how many of these bytes the decoder should get now. 0 holds them back. */
    int wanted(ByteBuf arrived);

    /** The bytes to come for which memory is reserved, and which may thus be read in bulk. */
    long paidFor();
  }

  private final Channel channel;
  private final Reader reader;
  private final int readAheadBytes;
  private final Holding holding;
  private final Deque<ByteBuf> arrived = new ArrayDeque<>(2);
  private @Nullable ChannelHandlerContext context;
  private long heldBytes;
  private boolean feeding;

  /** Reading ahead, while there is room for it, shows a hang-up behind what has to wait. */
  public Intake(Channel channel, MemoryBudget buffers, int readAheadBytes, Reader reader) {
    this.channel = channel;
    this.reader = reader;
    this.readAheadBytes = readAheadBytes;
    holding =
        new Holding(buffers, channel, ReadSizes.UNPAID_BYTES + readAheadBytes / FREE_PART_AHEAD);
    channel.config().setRecvByteBufAllocator(new ReadSizes(reader::paidFor));
  }

  public void chargeTo(String tenant) {
    holding.chargeTo(tenant);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext from, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (!bytes.isReadable() || !channel.isOpen()) {
      bytes.release();
      return;
    }
    arrived.add(bytes);
    heldBytes += bytes.capacity();
    feed();
  }

  /** A decoder that hears this without having made a message asks the socket for more. */
  @Override
  public void channelReadComplete(ChannelHandlerContext from) {
    if (channel.config().isAutoRead()) {
      from.fireChannelReadComplete();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext from) {
    arrived.forEach(ByteBuf::release);
    arrived.clear();
    context = null;
  }

  /** Call it whenever the reader may want more. */
  public void feed() {
    if (feeding) {
      return;
    }
    feeding = true;
    for (int count;
        context != null
            && channel.isOpen()
            && !arrived.isEmpty()
            && (count = reader.wanted(arrived.element())) > 0; ) {
      context.fireChannelRead(take(count));
    }
    feeding = false;
    boolean readsAhead =
        heldBytes < readAheadBytes && holding.tryHold(heldBytes + ReadSizes.UNPAID_BYTES);
    if (!readsAhead) {
      holding.holdOrClose(heldBytes);
    }
    channel.config().setAutoRead(arrived.isEmpty() || readsAhead);
  }

  private ByteBuf take(int count) {
    ByteBuf first = arrived.element();
    if (count < first.readableBytes()) {
      return first.readRetainedSlice(count);
    }
    heldBytes -= first.capacity();
    return arrived.remove();
  }
}
