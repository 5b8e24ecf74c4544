package io.tallow.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.LongSupplier;

/** Has a channel read little at a time, unless memory is reserved for what is to come. */
public final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  public static final int UNPAID_BYTES = 4 << 10;
  public static final int LARGEST_BYTES = 256 << 10;
  private static final int READS_IN_A_ROW = 16;

  private final LongSupplier paidFor;

  public ReadSizes(LongSupplier paidFor) {
    super(READS_IN_A_ROW);
    this.paidFor = paidFor;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's own interface still returns this type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      // Without a bound, the loop's allocator gives a larger buffer than was asked for.
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return allocator.ioBuffer(guess(), guess());
      }

      @Override
      public int guess() {
        return Math.clamp(paidFor.getAsLong(), UNPAID_BYTES, LARGEST_BYTES);
      }
    };
  }
}
