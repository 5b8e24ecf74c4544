package io.tallow.wire.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a loop's sockets the same few buffers again and again. Most are released within the turn
 * that took them, and Netty's own allocator costs a tenth of a small message. Larger buffers, and
 * those beyond the few, still come from there.
 */
final class LoopBuffers extends AbstractByteBufAllocator {
  static final int BYTES = 64 << 10;
  private static final int MOST = 8;

  private final EventLoop loop;

  /** This list holds one reference to each, so a buffer with no other is free. */
  private final List<ByteBuf> own = new ArrayList<>(MOST);

  LoopBuffers(EventLoop loop) {
    super(true);
    this.loop = loop;
    loop.terminationFuture().addListener(_ -> own.forEach(ByteBuf::release));
  }

  @Override
  protected ByteBuf newDirectBuffer(int bytes, int mostBytes) {
    if (bytes <= BYTES && mostBytes == Integer.MAX_VALUE && loop.inEventLoop()) {
      for (int i = 0; i < MOST; i++) {
        if (i == own.size()) {
          own.add(Unpooled.directBuffer(BYTES));
        }
        ByteBuf buffer = own.get(i);
        if (buffer.refCnt() == 1) {
          // Its last user may have made it grow.
          return buffer.clear().capacity(BYTES).retain();
        }
      }
    }
    return ByteBufAllocator.DEFAULT.directBuffer(bytes, mostBytes);
  }

  @Override
  protected ByteBuf newHeapBuffer(int bytes, int mostBytes) {
    return ByteBufAllocator.DEFAULT.heapBuffer(bytes, mostBytes);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
