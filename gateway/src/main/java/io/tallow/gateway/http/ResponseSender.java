package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallow.gateway.connection.ConnectionMemory;
import io.tallow.wire.netty.DirectSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's replies, and charges for what the socket does not take at once. A long
 * reply is fetched a piece at a time, as the client takes it.
 */
final class ResponseSender {
  private static final Duration READ_LIMIT = Duration.ofSeconds(60);
  private static final String BEGINNING = "HTTP/1.1 ";
  private static final byte[] NOTHING = new byte[0];
  private static final byte[] LINE_END = {'\r', '\n'};
  private static final ByteBuffer NO_CONTENT = ByteBuffer.wrap(NOTHING);

  private final HttpConnection connection;
  private final Channel channel;
  private final @Nullable DirectSocket socket;
  private final ConnectionMemory.Account memory;
  private @Nullable CompletableFuture<?> endOfOtherCharge;
  private long unsentBytes;
  private int sentEarly;
  private boolean chunked;
  private boolean channelMayHoldBytes;
  private boolean resetsOnClose;

  ResponseSender(
      HttpConnection connection,
      Channel channel,
      @Nullable DirectSocket socket,
      ConnectionMemory.Account memory) {
    this.connection = connection;
    this.channel = channel;
    this.socket = socket;
    this.memory = memory;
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
    memory.holdReplyOrClose(paid ? 0 : unsentBytes);
  }

  void sendContinue() {
    sendInterim(BEGINNING + "100 Continue\r\n\r\n");
  }

  /**
   * Sends one of the next reply's first bytes ahead of the rest, since all replies begin alike. A
   * dead client's machine answers with a reset, and a live client sees nothing unusual. Once those
   * bytes are used up, they become an interim reply, and can be sent again.
   */
  void sendEarlyByte(boolean takesInterim) {
    if (sentEarly < BEGINNING.length()) {
      sendInterim(String.valueOf(BEGINNING.charAt(sentEarly++)));
    } else if (takesInterim) {
      sentEarly = 0;
      sendInterim("102 Processing\r\n\r\n");
    }
  }

  private void sendInterim(String text) {
    channelMayHoldBytes = true;
    channel.writeAndFlush(Unpooled.copiedBuffer(text, ISO_8859_1));
  }

  /** A long reply to HTTP/1.0 ends with its connection. */
  void send(Response response, RequestHead request, boolean keepAlive, Runnable done) {
    Response.Rest rest = response.rest();
    chunked = rest != null && !request.isOldVersion();
    String head = headOf(response, keepAlive);
    if (request.method().equals("HEAD")) {
      write(head, NO_CONTENT, done);
    } else {
      resetOnClose(rest != null && !chunked);
      write(head, response.content(), rest == null ? done : () -> sendRest(rest, done));
    }
  }

  private String headOf(Response response, boolean keepAlive) {
    var head = new StringBuilder(192).append(BEGINNING, sentEarly, BEGINNING.length());
    sentEarly = 0;
    int status = response.status();
    head.append(status).append(' ').append(HttpResponseStatus.valueOf(status).reasonPhrase());
    for (Map.Entry<String, String> header : response.headers().entrySet()) {
      head.append("\r\n").append(header.getKey()).append(": ");
      head.append(header.getValue().replace('\r', ' ').replace('\n', ' '));
    }
    head.append(keepAlive ? "\r\nconnection: keep-alive" : "\r\nconnection: close");
    if (status != HttpResponseStatus.NO_CONTENT.code()) {
      head.append("\r\nX-Content-Type-Options: nosniff");
      if (response.rest() == null) {
        head.append("\r\ncontent-length: ").append(response.content().remaining());
      } else if (chunked) {
        head.append("\r\ntransfer-encoding: chunked");
      }
    }
    return head.append("\r\n\r\n").toString();
  }

  private void sendRest(Response.Rest rest, Runnable done) {
    connection.pauseLimit();
    rest.next()
        .whenCompleteAsync(
            (piece, failure) -> {
              if (failure != null) {
                // The status has gone out. Breaking off is the one sign that no client can miss.
                write("", Response.of(failure, false).content(), this::breakOff);
              } else if (piece.isPresent()) {
                write("", piece.get(), () -> sendRest(rest, done));
              } else {
                resetOnClose(false);
                write(chunked ? "0\r\n\r\n" : "", NO_CONTENT, done);
              }
            },
            channel.eventLoop());
  }

  /** Without chunks, an orderly end marks a whole reply. The kernel also resets if we die. */
  private void resetOnClose(boolean wanted) {
    if (wanted != resetsOnClose && channel.isOpen()) {
      resetsOnClose = wanted;
      channel.config().setOption(ChannelOption.SO_LINGER, wanted ? 0 : -1);
    }
  }

  /** It passes by the handlers, since TLS would announce an orderly end. */
  private void breakOff() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = resetsOnClose && first != null ? first.close() : channel.close();
  }

  private void write(String text, ByteBuffer content, Runnable then) {
    // An empty chunk would end the reply.
    boolean isChunk = chunked && content.hasRemaining();
    String start = isChunk ? text + Integer.toHexString(content.remaining()) + "\r\n" : text;
    byte[] before = start.getBytes(ISO_8859_1);
    byte[] after = isChunk ? LINE_END : NOTHING;
    channelMayHoldBytes = socket != null && channelMayHoldBytes && socket.channelHoldsBytes();
    long bytes = (long) before.length + content.remaining() + after.length;
    ChannelFuture sending =
        socket == null || channelMayHoldBytes || bytes > DirectSocket.BYTES
            ? channel.writeAndFlush(
                Unpooled.wrappedBuffer(ByteBuffer.wrap(before), content, ByteBuffer.wrap(after)))
            : socket.send(before, content, after);
    if (sending == null) {
      charge();
      then.run();
    } else {
      await(sending, bytes, then);
    }
  }

  private void await(ChannelFuture sending, long bytes, Runnable then) {
    connection.closeAfter(READ_LIMIT);
    unsentBytes = bytes;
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
