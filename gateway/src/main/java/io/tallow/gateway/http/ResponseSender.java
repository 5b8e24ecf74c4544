package io.tallow.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.tallow.gateway.connection.Holding;
import io.tallow.model.memory.MemoryBudget;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes replies, and charges for what the socket does not take at once. A long one is fetched a
 * piece at a time, as the client takes it.
 */
final class ResponseSender {
  private static final Duration READ_LIMIT = Duration.ofSeconds(60);
  private static final int FREE_BYTES = 4 << 10;

  private final Channel channel;
  private final Watchdog watchdog;
  private final Holding holding;
  private @Nullable CompletableFuture<?> endOfOtherCharge;
  private long unsentBytes;

  ResponseSender(Channel channel, Watchdog watchdog, MemoryBudget buffers) {
    this.channel = channel;
    this.watchdog = watchdog;
    this.holding = new Holding(buffers, channel, FREE_BYTES);
  }

  void chargeTo(String tenant) {
    holding.chargeTo(tenant);
  }

  /** Charges for the next reply ahead of sending it, or throws. */
  void reserve(Response response) {
    holding.hold(response.content().remaining());
  }

  /** Says for how long the next reply's maker pays for it, if at all. */
  void leaveChargeUntil(@Nullable CompletableFuture<?> end) {
    endOfOtherCharge = end;
    if (end != null) {
      end.thenRun(this::charge);
    }
  }

  private void charge() {
    boolean paid = endOfOtherCharge != null && !endOfOtherCharge.isDone();
    holding.holdOrClose(paid ? 0 : unsentBytes);
  }

  /** Without {@code chunked}, a long reply ends with its connection. */
  void send(Response response, boolean keepAlive, boolean chunked, Runnable done) {
    var status = HttpResponseStatus.valueOf(response.status());
    ByteBuf content = Unpooled.wrappedBuffer(response.content());
    Response.Rest rest = response.rest();
    HttpResponse head =
        rest == null
            ? new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content)
            : new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
    response.headers().forEach(head.headers()::set);
    head.headers()
        .set(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    if (response.status() != HttpResponseStatus.NO_CONTENT.code()) {
      head.headers().set("X-Content-Type-Options", "nosniff");
    }
    if (rest == null) {
      HttpUtil.setContentLength(head, content.readableBytes());
      write((HttpContent) head, done);
    } else {
      HttpUtil.setTransferEncodingChunked(head, chunked);
      channel.write(head);
      write(new DefaultHttpContent(content), () -> sendRest(rest, done));
    }
  }

  private void sendRest(Response.Rest rest, Runnable done) {
    watchdog.pause();
    rest.next()
        .whenCompleteAsync(
            (piece, failure) -> {
              if (failure != null) {
                // The status has gone out. Breaking off is the one sign that no client can miss.
                write(chunk(Response.of(failure, false).content()), channel::close);
              } else if (piece.isPresent()) {
                write(chunk(piece.get()), () -> sendRest(rest, done));
              } else {
                write(LastHttpContent.EMPTY_LAST_CONTENT, done);
              }
            },
            channel.eventLoop());
  }

  private static HttpContent chunk(ByteBuffer content) {
    return new DefaultHttpContent(Unpooled.wrappedBuffer(content));
  }

  private void write(HttpContent message, Runnable then) {
    watchdog.closeAfter(READ_LIMIT);
    unsentBytes = message.content().readableBytes();
    ChannelFuture sending = channel.writeAndFlush(message);
    if (!sending.isDone()) {
      charge();
    }
    sending.addListener(written -> {
      unsentBytes = 0;
      charge();
      if (written.isSuccess()) {
        then.run();
      } else {
        channel.close();
      }
    });
  }
}
