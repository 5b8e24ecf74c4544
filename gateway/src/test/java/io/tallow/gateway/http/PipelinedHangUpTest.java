package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.query.Resources;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A hang-up can wait behind the next request. Only bytes sent to the client bring it out. */
class PipelinedHangUpTest {
  private static final String HEAD = "POST /write HTTP/1.1\r\nContent-Length: 4\r\n\r\n";

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final List<String> begun = new ArrayList<>();
  private final CompletableFuture<Response> longStatement = new CompletableFuture<>();
  private final EmbeddedChannel channel = connect();

  @Test
  void aSlowRequestWithAnotherBehindItWaitsForAReset() {
    exchange(HEAD + "fi", 2000);

    assertThat(exchange("rs" + HEAD, 400)).isEqualTo("H");
    assertThat(begun).isEmpty();

    channel.close();
    world.runFor(Duration.ofSeconds(1));
    assertThat(begun).isEmpty();
  }

  @Test
  void itWaitsAsLongAsItTookToArrive() {
    exchange(HEAD + "fi", 5000);
    exchange("rs" + HEAD, 4900);
    assertThat(begun).isEmpty();
    exchange("", 200);
    assertThat(begun).containsExactly("firs");
  }

  @Test
  void aClientThatIsThereGetsTheUsualReplies() {
    String usual = exchange(HEAD + "zero", 10);
    assertThat(usual).startsWith("HTTP/1.1 204");

    String replies =
        exchange(HEAD + "fi", 2000)
            + exchange("rs" + HEAD + "se", 2000)
            + exchange("co" + HEAD + "last", 2000);

    assertThat(replies).isEqualTo(usual.repeat(3));
    assertThat(begun).containsExactly("zero", "firs", "seco", "last");
  }

  @Test
  void noOtherRequestWaits() {
    exchange(HEAD + "al", 2000);
    exchange("on", 10);
    exchange(HEAD + "fast" + HEAD + "next", 10);

    assertThat(begun).containsExactly("alon", "fast", "next");
  }

  @Test
  void aLongStatementWithABacklogBehindItIsProbed() {
    exchange(HEAD + "long" + (HEAD + "next").repeat(10_000), 5000);

    assertThat(exchange("", 5000)).isNotEmpty();
  }

  @Test
  void theProbesBecomeTheReplyOrInterimOnes() {
    String usual = exchange(HEAD + "zero", 10);
    exchange(HEAD + "long" + HEAD + "next", 10);

    String replies = eachSecond(25);
    loop.execute(() -> longStatement.complete(Response.noContent()));

    assertThat(replies + exchange("", 10) + eachSecond(3))
        .isEqualTo("HTTP/1.1 102 Processing\r\n\r\n".repeat(2) + usual.repeat(2));
  }

  @Test
  void anOldClientGetsNoInterimReply() {
    exchange(HEAD.replace("1.1", "1.0") + "long" + HEAD, 10);

    assertThat(eachSecond(25)).isEqualTo("HTTP/1.1 ");
  }

  @Test
  void aLongStatementAloneIsNotProbed() {
    exchange(HEAD + "long", 10);

    assertThat(eachSecond(25)).isEmpty();
  }

  @Test
  void aBodyMustArriveWithinAMinute() {
    exchange(HEAD + "ha", 55_000);
    assertThat(channel.isOpen()).isTrue();

    exchange("l", 15_000);

    assertThat(channel.isOpen()).isFalse();
    assertThat(begun).isEmpty();
  }

  @Test
  void onlyIdleTimeCountsTowardsClosingAConnection() {
    exchange(HEAD + "long", 600_000);
    loop.execute(() -> longStatement.complete(Response.noContent()));
    assertThat(exchange("", 295_000)).startsWith("HTTP/1.1 204");
    assertThat(channel.isOpen()).isTrue();

    exchange("", 15_000);

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aClientThatAsksIsToldWhenToSendItsBody() {
    String asking = HEAD.replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n");

    assertThat(exchange(asking, 10)).isEqualTo("HTTP/1.1 100 Continue\r\n\r\n");
    assertThat(exchange("body", 10)).startsWith("HTTP/1.1 204");
  }

  @Test
  void theReplyToHeadEndsWithItsHeaders() {
    assertThat(exchange("HEAD /nowhere HTTP/1.1\r\n\r\n" + HEAD + "next", 10))
        .matches("(?s)HTTP/1.1 404 .*content-length: [1-9]\\d*\r\n\r\nHTTP/1.1 204 .*");
  }

  private String eachSecond(int seconds) {
    return Stream.generate(() -> exchange("", 1000)).limit(seconds).collect(joining());
  }

  /** Gives what the client is sent in the time after these bytes. */
  private String exchange(String bytes, int millis) {
    loop.execute(() -> channel.writeInbound(Unpooled.copiedBuffer(bytes, UTF_8)));
    world.runFor(Duration.ofMillis(millis));
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    var sent = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      sent.append(part.toString(UTF_8));
      part.release();
    }
    return sent.toString();
  }

  private CompletableFuture<Response> write(HttpCall call) {
    if (!call.hasEnded() && call.job().heldUpNanos() < Door.LONGEST_WAIT.toNanos()) {
      begun.add(call.text());
    }
    return call.text().equals("long") ? longStatement : completedFuture(Response.noContent());
  }

  private EmbeddedChannel connect() {
    var memory = new MemoryBudget("memory", 64 << 20, ErrorCode.OVERLOADED);
    var endpoints = new Endpoints();
    endpoints.add(new Endpoint("POST", "/write", Endpoint.Kind.DATA, 100, _ -> {}, this::write));
    var connected =
        new EmbeddedChannel(
            new HttpServer(
                loop,
                new Resources(new Door(loop, 1), new SharedWorkers(loop, 1), memory, memory),
                memory,
                endpoints,
                new BrowserGuard(false),
                new Authenticator(new CatalogMirror(loop, null), null),
                null));
    connected.freezeTime();
    return connected;
  }
}
