package io.tallow.wire.netty;

import io.netty.channel.ChannelFuture;
import io.netty.util.internal.PlatformDependent;

/**
 * Bounds the direct memory of a node's replies that their callers have yet to read. Those who read
 * nothing get half of it between them, so the others are still answered. Use it on the node's loop.
 */
final class UnsentReplies {
  /** A refusal would be hardly smaller. */
  static final int FREE_BYTES = 1 << 10;

  static final long MOST_BYTES = PlatformDependent.maxDirectMemory() / 2;

  private final long mostBytes;
  private long totalBytes;

  UnsentReplies(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** One connection's part. */
  final class Share {
    private long bytes;

    boolean hasRoom() {
      return bytes == 0
          ? totalBytes < mostBytes
          : totalBytes < mostBytes / 2 && bytes < 3L * Sockets.MAX_QUEUED_BYTES;
    }

    void holdUntil(ChannelFuture sent, int size) {
      add(size);
      sent.addListener(_ -> add(-size));
    }

    private void add(int size) {
      bytes += size;
      totalBytes += size;
    }
  }
}
