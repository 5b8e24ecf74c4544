package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Database;
import io.tallow.wire.Address;
import io.tallow.wire.Probe;
import io.tallow.wire.Token;
import io.tallow.wire.netty.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

class GatewayHttpTest extends GatewayOnPorts {
  @Test
  void takesPlainGzippedAndChunkedLines() throws Exception {
    start(null, 1024L * MEBIBYTE);
    byte[] twoMembers =
        ByteBuffer.allocate(gzip("m v=2 2\n").length * 2)
            .put(gzip("m v=2 2\n"))
            .put(gzip("m v=3 3\n"))
            .array();

    assertThat(post("/write?db=north&rp=autogen", text("")).statusCode()).isEqualTo(204);
    assertThat(post("/write?db=north&rp=default", text("")).statusCode()).isEqualTo(204);
    var traced = post("/write?db=north&rp=", text("m v=1 1"), "Tallow-Trace", "regions");
    post("/api/v2/write?org=x&bucket=north", chunked(twoMembers), "Content-Encoding", "gzip");
    post("/write?db=north&precision=us", chunked("m v=4 4\n".repeat(100_000).getBytes(UTF_8)));

    assertThat(traced.statusCode()).isEqualTo(204);
    assertThat(traced.headers().firstValue("Tallow-Regions").orElseThrow()).matches("\\d+:1");
    assertThat(storage.firstValues()).isEqualTo(Map.of(1L, 1.0, 2L, 2.0, 3L, 3.0, 4000L, 4.0));
  }

  @Test
  void aWriteWhoseClientLeftWhileTheGatewayWasPausedIsNotStored() throws Exception {
    start(null, 1024L * MEBIBYTE);
    var leaver = new Socket(InetAddress.getLoopbackAddress(), port);
    String head = "POST /write?db=north HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7\r\n\r\n";
    leaver.getOutputStream().write((head + "m v=0 1").getBytes(UTF_8));
    readThrough(leaver, "\r\n\r\n");

    sendAndLeaveDuringAPause(leaver, (head + "m v=1 1").getBytes(UTF_8));
  }

  @Test
  void anInsertWhoseClientLeftWhileTheGatewayWasPausedIsNotStored() throws Exception {
    start(null, 1024L * MEBIBYTE);
    post("/write?db=north", text("m v=0 1"));
    var leaver = new Socket(InetAddress.getLoopbackAddress(), postgresPort);
    leaver.getOutputStream().write(sized("", "\0\3\0\0user\0anyone\0database\0north\0\0"));
    readThrough(leaver, "Z\0\0\0\5I");

    sendAndLeaveDuringAPause(
        leaver, sized("Q", "INSERT INTO m (time, v) VALUES ('2000-01-01', 1)\0"));
  }

  @Test
  void aWriteWhoseClientLeftJustBeforeItCouldBeSentIsNotStored() throws Exception {
    start(null, 1024L * MEBIBYTE);
    post("/write?db=north", text("m v=0 1"));
    var region = coordinator.routes().getFirst();
    onLoop(() -> coordinator.assign(region, 1, null));
    Thread.sleep(100);
    var leaver = new Socket(InetAddress.getLoopbackAddress(), port);
    leaver.getOutputStream().write(writeOf("m v=1 1"));
    Thread.sleep(300);

    onLoop(() -> {
      assertThatNoException().isThrownBy(leaver::close);
      coordinator.assign(region, 2, region.owner());
    });
    post("/write?db=north", text("m v=2 2"));

    assertThat(storage.firstValues()).isEqualTo(Map.of(1L, 0.0, 2L, 2.0));
  }

  /** A proxy or a full socket can hide that a client has given up. */
  @Test
  void nothingThatWasSentDuringALongStallIsRun() throws Exception {
    start(null, 1024L * MEBIBYTE);
    var known = new Socket(InetAddress.getLoopbackAddress(), port);
    known.getOutputStream().write(writeOf("m v=0 1"));
    readThrough(known, "\r\n\r\n");
    var driver = new Socket(InetAddress.getLoopbackAddress(), postgresPort);
    driver.getOutputStream().write(sized("", "\0\3\0\0user\0anyone\0database\0north\0\0"));
    readThrough(driver, "Z\0\0\0\5I");
    var newcomer = new Socket();

    onLoop(() ->
        assertThatNoException()
            .isThrownBy(() -> {
              known.getOutputStream().write(writeOf("m v=1 1"));
              newcomer.connect(known.getRemoteSocketAddress());
              newcomer.getOutputStream().write(writeOf("m v=1 3"));
              driver
                  .getOutputStream()
                  .write(sized("Q", "INSERT INTO m (time, v) VALUES ('2000-01-01', 1)\0"));
              Thread.sleep(Router.PATIENCE);
            }));

    for (Socket socket : List.of(known, newcomer, driver)) {
      assertThatThrownBy(() -> readThrough(socket, "\n"))
          .isInstanceOfAny(IOException.class, AssertionError.class);
      assertThat(storage.firstValues()).isEqualTo(Map.of(1L, 0.0));
      socket.close();
    }
  }

  private static byte[] writeOf(String line) {
    String head = "POST /write?db=north HTTP/1.1\r\nHost: localhost\r\nContent-Length: ";
    return (head + line.length() + "\r\n\r\n" + line).getBytes(UTF_8);
  }

  private void sendAndLeaveDuringAPause(Socket leaver, byte[] request) throws Exception {
    onLoop(() -> {
      try (leaver) {
        leaver.getOutputStream().write(request);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    });
    post("/write?db=north", text("m v=2 2"));

    assertThat(storage.firstValues()).isEqualTo(Map.of(1L, 0.0, 2L, 2.0));
  }

  @Test
  void aLoaderSeesADatabaseThatTheMirrorHasNotHeardOf() throws Exception {
    start(null, 1024L * MEBIBYTE);
    assertThat(post("/query?q=show+databases", text("")).body()).contains("north");

    onLoop(() -> {
      coordinator.stopFeed();
      coordinator.addDatabase("east", Database.Options.DEFAULT);
    });

    assertThat(post("/query?q=show+databases", text("")).body()).contains("east");
  }

  @Test
  void aReusedBufferLeavesNothingOfEarlierRequests() throws Exception {
    start(null, 1024L * MEBIBYTE);
    for (int lines = 3000; lines > 2900; lines -= 7) {
      storage.stored.clear();
      String value = lines + ".5";
      String body =
          IntStream.range(0, lines)
              .mapToObj(time -> "m v=" + value + " " + time)
              .collect(Collectors.joining("\n"));
      var reply =
          lines % 2 == 0
              ? post("/write?db=north", text(body))
              : post("/write?db=north", chunked(gzip(body)), "Content-Encoding", "gzip");

      assertThat(reply.statusCode()).isEqualTo(204);
      assertThat(storage.firstValues().values()).hasSize(lines).containsOnly(Double.valueOf(value));
    }
  }

  @Test
  void namesTheCauseOfEachRefusal() throws Exception {
    start(null, 1024L * MEBIBYTE);

    assertError(post("/write?db=absent", text("m v=1")), 404, "database not found");
    assertError(post("/write", text("m v=1")), 400, "'db' is missing");
    assertError(post("/write?db=north&rp=weekly", text("m v=1")), 404, "north/weekly");
    assertError(post("/write?db=north&precision=days", text("m v=1")), 400, "precision");
    assertError(post("/write?db=north", text("m v=1\nm v=")), 400, "line 2");
    assertError(post("/write?db=north", text("m v=1"), "Content-Encoding", "gzip"), 400, "gzip");
    assertError(post("/write?db=north", text("m v=1"), "Content-Encoding", "br"), 415, "gzip");
    assertError(post("/api/v1/write?db=north", text("\5rubbish")), 400, "snappy");
    assertError(
        post("/api/v1/write?db=north", text(""), "Content-Encoding", "zstd"), 415, "snappy");
    assertError(post("/ping", text("")), 405, "GET");
    assertError(post("/nowhere", text("x")), 404, "no endpoint");
    assertThat(raw("POST /write?db=%zz HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .contains(" 400 ", "escape");
    assertThat(raw("rubbish\r\n\r\n")).contains(" 400 ", "malformed HTTP");
  }

  @Test
  void linesThatTheFramingHidesAreNotAcknowledged() throws Exception {
    start(null, 1024L * MEBIBYTE);
    byte[] member = gzip("m v=1 1\n");
    byte[] secondCutShort =
        ByteBuffer.allocate(member.length + 6).put(member).put(member, 0, 6).array();

    assertError(
        post("/write?db=north", chunked(secondCutShort), "Content-Encoding", "gzip"), 400, "gzip");
    assertThat(raw("POST /write?db=north HTTP/1.0\r\n\r\nm v=1 1\n"))
        .contains(" 400 ", "Content-Length");
    assertThat(storage.received).isEmpty();
  }

  @Test
  void takesGzipMembersThatEndAnywhereInTheReadersBuffer() throws Exception {
    start(null, 1024L * MEBIBYTE);
    var members = new ByteArrayOutputStream();
    for (int time = 0; time < 20_000; time++) {
      members.write(gzip("m v=1 " + time + "\n"));
    }

    var reply = post("/write?db=north", chunked(members.toByteArray()), "Content-Encoding", "gzip");
    assertThat(reply.statusCode()).isEqualTo(204);
    assertThat(storage.firstValues()).hasSize(20_000);
  }

  @Test
  void aLongReplyToHttp10IsNotChunked() throws Exception {
    start(null, 1024L * MEBIBYTE);
    String text = "x".repeat(300_000);
    String statement =
        "SELECT a, a, a, a, a FROM (SELECT '" + text + "' AS a FROM information_schema.schemata) t";
    String head = "POST /sql HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: ";

    assertThat(raw(head + statement.length() + "\r\n\r\n" + statement).replace(text, "x"))
        .doesNotContain("chunked")
        .contains("\r\n\r\n{")
        .endsWith("\"x\"]]}\n");
  }

  @Test
  void echoedTextCannotSteerTelegraf() throws Exception {
    start(null, 1024L * MEBIBYTE);
    var reply = post("/write?db=north", text("m database\\ not\\ found=x"));

    assertError(reply, 400, "database-not-found");
  }

  @Test
  void refusesBodiesPastTheLimitHoweverTheyArrive() throws Exception {
    start(null, 1024L * MEBIBYTE);
    byte[] large = new byte[32 * MEBIBYTE + 1];

    assertError(post("/write?db=north", BodyPublishers.ofByteArray(large)), 413, "limit");
    assertError(post("/write?db=north", chunked(large)), 413, "limit");
    assertError(
        post(
            "/write?db=north",
            chunked(gzip("\n".repeat(large.length))),
            "Content-Encoding",
            "gzip"),
        413,
        "limit");
    assertError(post("/api/v1/write?db=north", chunked(Snappy.compress(large))), 413, "limit");
    assertThat(
            raw(
                "POST /write?db=north HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(post("/write?db=north", text("m v=1")).statusCode()).isEqualTo(204);
  }

  @Test
  void overloadSlowsOnlyTheTenantThatCausesItAndPasses() throws Exception {
    start(null, 32 * MEBIBYTE);
    String lines = "m v=1 1\n".repeat(MEBIBYTE / 8);
    try (Socket unfinished = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head =
          "POST /write?db=north HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4000000\r\n\r\n";
      unfinished.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(unfinished.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");

      var refused = post("/write?db=north", text(lines));
      assertError(refused, 503, "memory for request bodies");
      assertThat(refused.headers().firstValue("Retry-After").orElseThrow()).isIn("1", "2");
      assertThat(post("/write?db=south", text(lines.replace("m", "s"))).statusCode())
          .isEqualTo(204);

      unfinished.shutdownOutput();
      unfinished.getInputStream().readAllBytes();
    }
    assertThat(post("/write?db=north", text(lines)).statusCode()).isEqualTo(204);
  }

  @Test
  void drainingAnswersWhatIsInFlight() throws Exception {
    start(null, 1024L * MEBIBYTE);
    try (Socket sending = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head =
          "POST /write?db=north HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n";
      sending.getOutputStream().write(head.getBytes(UTF_8));
      sending.getInputStream().readNBytes(1);
      post("/write?db=north", text("m v=1"));

      CompletableFuture<?> drained = gateway.drain();
      onLoop(() -> assertThat(drained).isNotDone());
      try (Socket balancer = new Socket(InetAddress.getLoopbackAddress(), port)) {
        balancer.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(balancer.getInputStream().readAllBytes()).asString().contains(" 503 ");
      }
      sending.getOutputStream().write("m v=2".getBytes(UTF_8));

      assertThat(sending.getInputStream().readAllBytes())
          .asString()
          .contains(" 204 ", "connection: close");
      drained.get(30, TimeUnit.SECONDS);
    }
  }

  @Test
  void aGatewayThatShouldStandAsideFailsItsHealthCheckAndStillServes() throws Exception {
    start(null, 1024L * MEBIBYTE);
    post("/write?db=north", text("m v=1"));
    var standAside = new AtomicBoolean(true);
    onLoop(() -> keepProbing(() -> new Probe.Advice(standAside.get(), List.of(), List.of())));
    awaitHealth(" 503 ");

    assertThat(raw("POST /write?db=north HTTP/1.1\r\nContent-Length: 5\r\n\r\nm v=2"))
        .contains(" 204 ", "connection: close");
    standAside.set(false);
    awaitHealth(" 200 ");
  }

  @Test
  void aCrowdedGatewayLetsAClientGoAndStaysHealthy() throws Exception {
    start(null, 1024L * MEBIBYTE);
    var crowded = new Probe.Advice(false, List.of(), List.of(), false, true);
    onLoop(() -> keepProbing(() -> crowded));

    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (post("/write?db=north", text("m v=1")).headers().firstValue("connection").isEmpty()) {
      assertThat(System.nanoTime()).as("a connection is closed").isLessThan(end);
    }
    assertThat(raw("GET /health HTTP/1.1\r\nConnection: close\r\n\r\n")).contains(" 200 ");
  }

  private void keepProbing(Supplier<Probe.Advice> advice) {
    var probe = new Probe(new Address(Transport.IN_PROCESS, 1), 10, 0, 0, 0, advice.get());
    leader
        .call(new Address(Transport.IN_PROCESS, 3), probe, Duration.ofMinutes(1))
        .thenRun(() -> keepProbing(advice));
  }

  private void awaitHealth(String status) throws IOException {
    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!raw("GET /health HTTP/1.1\r\nConnection: close\r\n\r\n").contains(status)) {
      assertThat(System.nanoTime()).as("/health answers" + status).isLessThan(end);
    }
  }

  @Test
  void aBusyLoopAcceptsAllWaitingConnectionsAtOnce() throws Exception {
    start(null, 1024L * MEBIBYTE);
    Semaphore turns = new Semaphore(0);
    Semaphore stalled = new Semaphore(0);
    loop.execute(() -> stallEachTurn(turns, stalled));
    stalled.acquire();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < 100; i++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      // The last is accepted last. Only it asks, since a turn answers for 2 ms by the wall clock.
      sockets.getLast().setSoTimeout(20_000);
      sockets.getLast().getOutputStream().write("GET /ping HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      turns.release(10);

      assertThat(sockets.getLast().getInputStream().read()).isEqualTo('H');
    } finally {
      turns.release(Integer.MAX_VALUE / 2);
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void stallEachTurn(Semaphore turns, Semaphore stalled) {
    stalled.release();
    turns.acquireUninterruptibly();

    loop.schedule(Duration.ZERO, () -> stallEachTurn(turns, stalled));
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    start(null, 1024L * MEBIBYTE);
    String write = "POST /write?db=%s HTTP/1.1\r\nContent-Length: 5\r\n\r\nm v=1";
    String replies =
        raw(
            write.formatted("north")
                + write.formatted("")
                + "HEAD /ping HTTP/1.1\r\nConnection: close\r\n\r\n");

    assertThat(
            Pattern.compile("HTTP/1.1 (\\d+)")
                .matcher(replies)
                .results()
                .map(found -> found.group(1)))
        .containsExactly("204", "400", "204");
  }

  @Test
  void keepsOtherOriginsAndReboundNamesOut() throws Exception {
    start(null, 1024L * MEBIBYTE);

    assertError(
        post("/write?db=north", text("m v=1"), "Origin", "http://site.example"), 403, "origins");
    assertError(
        post("/write?db=north", text("m v=1"), "Origin", "http://127.0.0.1:1"), 403, "origins");
    assertError(post("/write?db=north", text("m v=1"), "Origin", "null"), 403, "origins");
    assertError(
        post("/write?db=north", text("m v=1"), "Sec-Fetch-Site", "cross-site"), 403, "origins");
    assertThat(
            raw(
                "GET /admin/tokens HTTP/1.1\r\nHost: 127.0.0.1.site.example\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
    assertThat(storage.received).isEmpty();
    assertThat(
            post("/write?db=north", text("m v=1"), "Origin", "http://127.0.0.1:" + port)
                .statusCode())
        .isEqualTo(204);
  }

  @Test
  void findsATokenWhereverCollectorsPutItEvenIfItIsNewerThanTheMirror() throws Exception {
    start("root-secret", 1024L * MEBIBYTE);
    assertError(post("/write?db=north", text("m v=1")), 401, "required");
    assertError(post("/write?db=north&p=secret", text("m v=1")), 401, "not valid");
    onLoop(coordinator::stopFeed);
    onLoop(() -> coordinator.addToken("secret", north.id(), Token.Right.WRITE));

    String basic = "Basic " + Base64.getEncoder().encodeToString("user:secret".getBytes(UTF_8));
    for (String header : List.of("Bearer secret", "Token secret", "Token user:secret", basic)) {
      assertThat(post("/write?db=north", text("m v=1"), "Authorization", header).statusCode())
          .isEqualTo(204);
    }
    assertThat(post("/query?p=secret", text("q=CREATE+DATABASE+%22north%22")).statusCode())
        .isEqualTo(200);
    assertError(post("/query?p=secret", text("q=CREATE+DATABASE+%22south%22")), 403, "may not");
    assertError(post("/write?db=south&p=secret", text("m v=1")), 403, "may not");
    assertError(
        post("/api/v2/write?db=north&bucket=south&p=secret", text("m v=1")), 403, "may not");
  }

  @Test
  void aSlowWriteDoesNotReachALaterDatabaseOfTheSameName() throws Exception {
    start("root-secret", 1024L * MEBIBYTE);
    onLoop(() -> coordinator.addToken("secret", north.id(), Token.Right.WRITE));
    try (Socket sending = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head =
          """
          POST /write?db=north&p=secret HTTP/1.1\r
          Connection: close\r
          Expect: 100-continue\r
          Content-Length: 5\r
          \r
          """;
      sending.getOutputStream().write(head.getBytes(UTF_8));
      sending.getInputStream().readNBytes(1);
      onLoop(() -> coordinator.replace(north));
      post("/write?db=north&p=root-secret", text("m v=1 1"));

      sending.getOutputStream().write("m v=2".getBytes(UTF_8));

      assertThat(sending.getInputStream().readAllBytes()).asString().contains(" 401 ");
      assertThat(storage.firstValues()).containsOnlyKeys(1L);
    }
  }

  /** The acceptance tests take their list of endpoints from the manual. */
  @Test
  void everyEndpointButTheConsolesFilesIsInTheManual() throws Exception {
    start(null, MEBIBYTE);
    String manual = Files.readString(Path.of("../docs/reference/http.md"));

    for (Endpoint endpoint : gateway.endpoints.all()) {
      if (endpoint.needsCredentials() || !endpoint.path().startsWith("/console/")) {
        assertThat(manual)
            .containsPattern("`" + endpoint.method() + " " + endpoint.path() + "[`?\\[]");
      }
    }
  }

  private static BodyPublisher chunked(byte[] body) {
    return BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body));
  }

  private static byte[] gzip(String text) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var stream = new GZIPOutputStream(packed)) {
      stream.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
