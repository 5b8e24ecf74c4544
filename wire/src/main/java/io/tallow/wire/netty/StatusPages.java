package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tallow.wire.runtime.Loop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Serves a few read-only pages of text over HTTP, one request a connection. */
final class StatusPages extends SimpleChannelInboundHandler<HttpRequest> {
  private static final Duration CONNECTION_LIMIT = Duration.ofSeconds(30);

  private final Map<String, Callable<StatusPage>> pages;
  private final Loop loop;
  private final boolean localOnly;

  private StatusPages(Map<String, Callable<StatusPage>> pages, Loop loop, boolean localOnly) {
    this.localOnly = localOnly;
    this.pages = pages;
    this.loop = loop;
  }

  static void install(ChannelPipeline pipeline, Transport transport, Loop loop) {
    boolean localOnly =
        transport.credentials().isEmpty()
            && pipeline.channel().parent().localAddress() instanceof InetSocketAddress listener
            && listener.getAddress().isLoopbackAddress();
    pipeline.addLast(new HttpServerCodec(), new StatusPages(transport.pages(), loop, localOnly));
    Loop.Timer limit = loop.schedule(CONNECTION_LIMIT, pipeline::close);
    pipeline.channel().closeFuture().addListener(_ -> limit.cancel());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    context.channel().config().setAutoRead(false);
    if (localOnly && LoopbackHost.isForeign(request.headers().get(HttpHeaderNames.HOST))) {
      send(context, new StatusPage(403, "this port answers only as localhost or 127.0.0.1\n"));
      return;
    }
    render(new QueryStringDecoder(request.uri()).rawPath())
        .exceptionally(failure -> new StatusPage(500, failure + "\n"))
        .thenAccept(page -> send(context, page));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }

  private CompletableFuture<StatusPage> render(String path) {
    Callable<StatusPage> page = pages.get(path);
    if (page == null) {
      String known = String.join(" and ", new TreeSet<>(pages.keySet()));
      return CompletableFuture.completedFuture(
          new StatusPage(404, "this is a node's internal port; it serves " + known + "\n"));
    }
    return loop.offload(page);
  }

  private static void send(ChannelHandlerContext context, StatusPage page) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(page.status()),
            Unpooled.copiedBuffer(page.text(), UTF_8));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
        .set(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
