package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tallow.wire.SharedReply;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.layout.Sink;
import io.tallow.wire.runtime.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Keeps the encoded form of a node's latest shared replies. Use it on the node's loop. */
final class SharedReplies {
  private static final int KEPT = 8;

  /** From here on, a copy for each connection would cost more than one native buffer. */
  private static final int LARGE_BYTES = 256 << 10;

  private record Encoding(SharedReply reply, CompletableFuture<ByteBuffer> bytes) {}

  private final Loop loop;
  private final Deque<Encoding> latest = new ArrayDeque<>();

  SharedReplies(Loop loop) {
    this.loop = loop;
  }

  /** Gives a view of the reply's bytes, on the loop. */
  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost as much as encoding them.
  CompletableFuture<ByteBuf> encode(SharedReply reply) {
    Encoding encoding =
        latest.stream().filter(kept -> kept.reply() == reply).findAny().orElse(null);
    if (encoding == null) {
      var bytes = CompletableFuture.supplyAsync(() -> bytesOf(reply), loop.workers());
      encoding = new Encoding(reply, loop.adopt(bytes));
      latest.addFirst(encoding);
      if (latest.size() > KEPT) {
        latest.removeLast();
      }
    }
    return encoding.bytes().thenApply(Unpooled::wrappedBuffer);
  }

  private static ByteBuffer bytesOf(SharedReply reply) {
    Sink sink = Layout.of(reply.getClass()).encode(reply);
    int size = Math.toIntExact(sink.totalBytes());
    ByteBuffer bytes =
        size < LARGE_BYTES ? ByteBuffer.allocate(size) : ByteBuffer.allocateDirect(size);
    sink.copyTo(bytes::put);
    return bytes.flip();
  }
}
