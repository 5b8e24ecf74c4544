package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Token;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever a client makes a gateway keep is charged, so that it cannot fill the heap. */
class TenantMemoryTest extends GatewayOnPorts {
  private static final int HEAP = 12 * MEBIBYTE;

  /** What a COPY reserves for a page, at its first byte. */
  private static final long LEAST_BYTES_OF_COPY = MEBIBYTE;

  /** A connection that takes no reply, as if its socket were full. Use it on the loop. */
  private final class Deaf extends ChannelOutboundHandlerAdapter {
    final EmbeddedChannel channel = new EmbeddedChannel(this, gateway.http());
    final ByteBuf sent;
    final StringBuilder replies = new StringBuilder();

    Deaf(String request) {
      sent = Unpooled.wrappedBuffer(request.getBytes(UTF_8));
      channel.writeInbound(sent);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      replies.append(((ByteBuf) message).toString(UTF_8));
      ((ByteBuf) message).release();
    }

    boolean isAnswered() {
      return !replies.isEmpty() || !channel.isOpen();
    }

    long kept() {
      // A connection stops reading while it holds a copy of bytes that it could not use yet.
      boolean holdsRequest = sent.refCnt() > 0 || !channel.config().isAutoRead();
      return channel.isOpen() ? replies.length() + (holdsRequest ? sent.writerIndex() : 0) : 0;
    }
  }

  private void startWithTokens() throws Exception {
    start("root", HEAP);
    onLoop(() -> coordinator.addToken("north", north.id(), Token.Right.ADMIN));
    assertThat(post("/write?db=north&p=north", text("m v=1 1")).statusCode()).isEqualTo(204);
  }

  private List<Deaf> crowd(int count, String request) {
    List<Deaf> crowd = new ArrayList<>();
    onLoop(() -> Stream.generate(() -> new Deaf(request)).limit(count).forEach(crowd::add));
    return crowd;
  }

  private void assertBounded(List<Deaf> crowd) throws Exception {
    onLoop(() -> assertThat(crowd.stream().mapToLong(Deaf::kept).sum()).isBetween(1L, HEAP / 4L));
    assertThat(post("/write?db=south&p=root", text("s v=1")).statusCode()).isEqualTo(204);
    onLoop(() -> crowd.forEach(deaf -> deaf.channel.close()));
    await(() -> held("connections") == 0);
  }

  private long held(String use) {
    return gateway.metrics().stream()
        .filter(metric -> metric.labels().equals(Map.of("for", use)))
        .mapToLong(metric -> (long) metric.value())
        .sum();
  }

  private void addTables(int count) {
    onLoop(() -> {
      for (int i = 0; i < count; i++) {
        coordinator.ensure(new SchemaChange.EnsureTable("north", "t" + i, List.of()));
      }
    });
  }

  @Test
  void unreadFilesOfTheConsole() throws Exception {
    startWithTokens();
    List<Deaf> crowd = crowd(300, "GET /console/uplot.js HTTP/1.1\r\n\r\n");
    await(() -> crowd.stream().allMatch(Deaf::isAnswered));

    assertBounded(crowd);
  }

  @Test
  void unreadCatalogs() throws Exception {
    startWithTokens();
    addTables(1000);
    List<Deaf> crowd = crowd(60, "GET /admin/catalog?db=north&p=north HTTP/1.1\r\n\r\n");
    await(() -> crowd.stream().allMatch(Deaf::isAnswered));

    assertThat(crowd).anyMatch(deaf -> deaf.replies.toString().contains(" 503 "));
    assertBounded(crowd);
  }

  @Test
  void bodiesThatWaitForRoom() throws Exception {
    startWithTokens();
    String head = "POST /write?db=north&p=north HTTP/1.1\r\nContent-Length: 200000\r\n\r\n";

    assertBounded(crowd(100, head + "#".repeat(100_000)));
  }

  @Test
  void headsThatNeverEnd() throws Exception {
    startWithTokens();
    List<Deaf> crowd = crowd(100, "GET /ping HTTP/1.1\r\n" + "a:b\r\n".repeat(3000));

    onLoop(() -> assertThat(crowd).filteredOn(deaf -> deaf.channel.isOpen()).hasSizeLessThan(10));
  }

  @Test
  void headsThatNeverEndLeaveRoomForOneWithAToken() throws Exception {
    startWithTokens();
    for (int lines : new int[] {500, 100, 40, 32, 30}) {
      crowd(130, "GET /ping HTTP/1.1\r\n" + "a: b\r\n".repeat(lines));
    }

    String reply =
        raw(
            "POST /write?db=north&p=north HTTP/1.1\r\nCookie: "
                + "x".repeat(8000)
                + "\r\nConnection: close\r\nContent-Length: 5\r\n\r\nm v=1");

    assertThat(reply).startsWith("HTTP/1.1 204");
  }

  @Test
  void aLongPipelineIsAnsweredWhole() throws Exception {
    startWithTokens();
    String write = "POST /write?db=north&p=north HTTP/1.1\r\n";
    String pair =
        (write + "Content-Length: 5\r\n\r\nm v=1")
            + (write + "Transfer-Encoding: chunked\r\n\r\n5\r\nm v=1\r\n0\r\nA: b\r\n\r\n");
    String ping = "GET /ping HTTP/1.1\r\n";
    String replies =
        raw(pair.repeat(100) + (ping + "\r\n").repeat(999) + ping + "Connection: close\r\n\r\n");

    assertThat(replies.lines().filter(line -> line.startsWith("HTTP/1.1 204"))).hasSize(1200);
  }

  @Test
  void theLeaderIsAskedForFewListingsAtOnce() throws Exception {
    start("root", 1024L * MEBIBYTE);
    onLoop(() -> coordinator.addToken("north", north.id(), Token.Right.READ));
    onLoop(() -> coordinator.listingGate = new CompletableFuture<>());
    var listings = manyAtOnce(12, "GET", "/admin/procedures?p=north");

    CompletableFuture.anyOf(listings.toArray(CompletableFuture[]::new)).get();

    onLoop(() -> assertThat(coordinator.listings).hasSizeBetween(1, 8));
  }

  @Test
  void flushesThatAreUnderWay() throws Exception {
    startWithTokens();
    addTables(200);
    storage.gate = new CompletableFuture<>();
    var flushes = manyAtOnce(12, "POST", "/admin/flush?db=north&p=north");

    await(() -> flushes.stream().anyMatch(CompletableFuture::isDone));
    onLoop(() -> storage.gate.complete(null));

    assertThat(flushes).map(flush -> flush.join().statusCode()).containsOnly(200, 503);
  }

  private List<CompletableFuture<HttpResponse<String>>> manyAtOnce(
      int count, String method, String target) {
    return Stream.generate(() -> sendAsync(method, target)).limit(count).toList();
  }

  @Test
  void cursorsThatWereReadToTheirEnd() throws Exception {
    startWithTokens();
    try (var session = new WireSession(postgresPort, "north", "north")) {
      session.run("BEGIN");
      String error = "";
      for (int i = 0; i < HEAP / 20_000 && error.isEmpty(); i++) {
        error =
            session.run("DECLARE c%d CURSOR FOR SELECT '%s'".formatted(i, "x".repeat(20_000)))
                + session.run("FETCH ALL FROM c" + i);
      }

      assertThat(error).contains("memory for request bodies");
      assertThat(session.run("ROLLBACK")).isEmpty();
      await(() -> held("bodies") == 0);
    }
  }

  @Test
  void portalsThatOutliveTheirStatements() throws Exception {
    startWithTokens();
    try (var session = new WireSession(postgresPort, "north", "north")) {
      session.run("BEGIN");
      String error = "";
      for (int i = 0; i < HEAP / 20_000 && error.isEmpty(); i++) {
        session.send("P", "\0SELECT '" + "x".repeat(20_000) + "'\0\0\0");
        session.send("B", "p" + i + "\0\0\0\0\0\0\0\0");
        session.send("E", "p" + i + "\0\0\0\0\0");
        session.send("S", "");
        error = session.readThrough('Z');
      }

      assertThat(error).contains("memory for request bodies");
    }
  }

  @Test
  void savepoints() throws Exception {
    startWithTokens();
    try (var session = new WireSession(postgresPort, "north", "north")) {
      assertThat(session.run("BEGIN;" + "SAVEPOINT s;".repeat(500))).isEmpty();

      await(() -> held("bodies") > 500 * 300);
      session.run("COMMIT");
      await(() -> held("bodies") == 0);
    }
  }

  @Test
  void idleSessionsOfOneTenantKeepNobodyOut() throws Exception {
    startWithTokens();
    List<WireSession> sessions = new ArrayList<>();
    try {
      while (sessions.size() < 2000) {
        sessions.add(new WireSession(postgresPort, "north", "north"));
      }
      sessions.add(new WireSession(postgresPort, "north", "root"));

      assertThat(sessions.getLast().run("SELECT 1")).isEmpty();
    } finally {
      for (WireSession session : sessions) {
        session.close();
      }
    }
  }

  private static String sortOf(int rows) {
    return "SELECT * FROM generate_series(1, " + rows + ") n ORDER BY n % 7";
  }

  @Test
  void aCancelledCursorGivesItsMemoryBack() throws Exception {
    startWithTokens();
    try (var session = new WireSession(postgresPort, "north", "north")) {
      assertThat(session.run("DECLARE c CURSOR WITH HOLD FOR " + sortOf(9000))).isEmpty();
      onLoop(() -> assertThat(held("queries")).isGreaterThan(200_000));
      post(
          "/sql?p=root",
          text("SELECT pg_cancel_backend(id) FROM system.queries WHERE statement LIKE 'DECL%'"));

      await(() -> held("queries") < 32 << 10);
      assertThat(session.run("FETCH 1 FROM c")).contains("canceling statement");
    }
  }

  @Test
  void idleCursorsOfManyTenantsLeaveRoomForOthers() throws Exception {
    startWithTokens();
    List<WireSession> sessions = new ArrayList<>();
    try {
      for (int tenant = 0; tenant < 8; tenant++) {
        sessions.add(sessionOfNewTenant("idle" + tenant));
        for (int i = 0; i < 15; i++) {
          sessions
              .getLast()
              .run("DECLARE c" + i + " CURSOR WITH HOLD FOR " + sortOf(9000 >> (i / 4)));
        }
      }

      await(() -> held("queries") <= HEAP / 3 * 4 / 5);
      assertThat(post("/sql?p=north", text(sortOf(4000))).statusCode()).isEqualTo(200);
    } finally {
      for (WireSession session : sessions) {
        session.close();
      }
    }
  }

  @Test
  void idlePreparedStatementsOfManyTenantsLeaveRoomForWrites() throws Exception {
    startWithTokens();
    List<WireSession> sessions = new ArrayList<>();
    try {
      for (int tenant = 0; tenant < 8; tenant++) {
        sessions.add(sessionOfNewTenant("idle" + tenant));
        prepareUntilRefused(sessions.getLast());
      }

      await(() -> held("bodies") <= HEAP / 3 * 3 / 4);
      assertThat(post("/write?db=north&p=north", text("m v=1 1\n".repeat(5000))).statusCode())
          .isEqualTo(204);
    } finally {
      for (WireSession session : sessions) {
        session.close();
      }
    }
  }

  /** A tenant's only COPY is within its share, so all are admitted in whatever order they come. */
  @Test
  void silentCopiesOfManyTenantsLeaveRoomForWrites() throws Exception {
    start("root", 10L * HEAP);
    long forBodies = 10L * HEAP / 3;
    long mostKept = forBodies * 3 / 4;
    long tenants = forBodies * 9 / 10 / LEAST_BYTES_OF_COPY;
    List<WireSession> sessions = new ArrayList<>();
    try {
      for (int tenant = 0; tenant < tenants; tenant++) {
        String name = "silent" + tenant;
        sessions.add(sessionOfNewTenant(name));
        assertThat(post("/write?p=root&db=" + name, text("m,k=a v=1")).statusCode()).isEqualTo(204);
        sessions.getLast().send("Q", "COPY m FROM STDIN\0");
        sessions.getLast().readThrough('G');
      }
      for (WireSession session : sessions) {
        session.send("d", "2");
      }

      long tooMany = tenants - mostKept / LEAST_BYTES_OF_COPY;
      await(() -> sessions.stream().filter(WireSession::hasUnread).count() >= tooMany);
      await(
          () -> held("bodies") <= mostKept && held("bodies") > mostKept - 2 * LEAST_BYTES_OF_COPY);

      for (WireSession session : sessions) {
        if (session.hasUnread()) {
          assertThat(session.readThrough('E')).contains("silent COPYs filled");
        }
      }
      assertThat(post("/write?db=north&p=root", text("m v=1 1\n".repeat(5000))).statusCode())
          .isEqualTo(204);
    } finally {
      for (WireSession session : sessions) {
        session.close();
      }
    }
  }

  @Test
  void headsThatArriveInOneTurnLeaveRoomForANewcomer() throws Exception {
    startWithTokens();
    List<Socket> sockets = new ArrayList<>();
    String ping = "GET /ping HTTP/1.1\r\n";
    try {
      while (sockets.size() < 500) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        sockets.getLast().setSoTimeout(60_000);
        send(sockets.getLast(), ping + "\r\n");
        readThrough(sockets.getLast(), "\r\n\r\n");
      }
      List<Socket> newcomers = sockets.subList(490, 500);
      String unfinished = ping + "a: b\r\n".repeat(600);
      String write =
          "POST /write?db=north&p=north HTTP/1.1\r\n"
              + "a: b\r\n".repeat(600)
              + "Content-Length: 5\r\n\r\nm v=1";

      onLoop(
          () -> sockets.forEach(each -> send(each, newcomers.contains(each) ? write : unfinished)));

      for (Socket newcomer : newcomers) {
        readThrough(newcomer, "HTTP/1.1 204");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    await(() -> held("connections") == 0);
  }

  private static void send(Socket socket, String text) {
    assertThatCode(() -> socket.getOutputStream().write(text.getBytes(UTF_8)))
        .doesNotThrowAnyException();
  }

  private static void prepareUntilRefused(WireSession session) throws IOException {
    String error = "";
    try {
      for (int i = 0; i < HEAP / 2000 && error.isEmpty(); i++) {
        session.send("P", "s" + i + "\0SELECT '" + "x".repeat(2000) + "'\0\0\0");
        session.send("S", "");
        error = session.readThrough('Z');
      }
      assertThat(error).contains("memory for request bodies");
    } catch (EOFException | SocketException _) {
      // The gateway may make room before this connection has gone idle.
    }
  }

  private WireSession sessionOfNewTenant(String name) throws IOException {
    onLoop(() -> {
      Database database = coordinator.addDatabase(name, Database.Options.DEFAULT);
      coordinator.addToken(name, database.id(), Token.Right.ADMIN);
    });
    return new WireSession(postgresPort, name, name);
  }
}
