package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.gateway.query.SessionKeys;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.pgcatalog.PgType;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The protocol's corners that well-behaved drivers never reach. */
class PostgresServerTest {
  private static final byte[] STARTUP = untyped(196_608, "user", "anyone", "");
  private static final byte[] LOGIN = join(STARTUP, message('p', "secret"));

  private final EmptyCluster cluster = new EmptyCluster();
  private final MemoryBudget buffers =
      new MemoryBudget("buffers", 64 << 20, ErrorCode.LIMIT_EXCEEDED);
  private final PostgresServer server =
      new PostgresServer(
          new SqlEngine(SqlLimits.DEFAULT),
          token ->
              "secret".equals(token)
                  ? CompletableFuture.completedFuture(cluster)
                  : CompletableFuture.failedFuture(
                      new TallowException(ErrorCode.UNAUTHENTICATED, "bad token")),
          true,
          new SessionKeys(CompletableFuture::completedFuture),
          buffers,
          null);
  private EmbeddedChannel channel = connect();
  private String lastError = "";

  @Test
  void nothingRunsWithoutTheToken() {
    assertThat(exchange(STARTUP, message('p', "guess"), message('Q', "SELECT 1")))
        .isEqualTo("R E28P01");
    assertThat(channel.isOpen()).isFalse();
    channel = connect();
    assertThat(exchange(STARTUP, message('Q', "SELECT 1"))).isEqualTo("R E28P01");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void otherProtocolsAndHugeMessagesEndTheConnection() {
    assertThat(exchange("POST /sql HTTP/1.1\r\n\r\n".getBytes(UTF_8))).isEqualTo("E08P01");
    assertThat(channel.isOpen()).isFalse();
    channel = connect();
    exchange(LOGIN);
    assertThat(exchange(new byte[] {'Q', 0x7f, 0, 0, 0})).isEqualTo("E08P01");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void messagesBehindUnreadRepliesAreChargedAndLaterAnswered() {
    exchange(LOGIN);
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    byte[] query = message('Q', "SELECT '" + "x".repeat(8000) + "'");
    int sent = 0;
    for (; channel.config().isAutoRead(); sent++) {
      channel.writeInbound(Unpooled.wrappedBuffer(query));
    }
    assertThat(buffers.held()).isGreaterThan(sent * 8000L - (64 << 10)).isPositive();

    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);

    assertThat(exchange().split(" ")).filteredOn("D"::equals).hasSize(sent);
    assertThat(buffers.held()).isZero();
  }

  @Test
  void bytesSentAheadOfATlsHandshakeAreRefused() {
    assertThat(exchange(untyped(80_877_103), LOGIN)).isEqualTo("E08P01");
  }

  @Test
  void anErrorSkipsTheRestOfItsBatchOnly() {
    exchange(LOGIN);
    assertThat(
            exchange(
                extended("SELECT 1 / 0"),
                extended("SELECT 2"),
                message('S'),
                extended("SELECT 3"),
                message('S')))
        .isEqualTo("1 2 E22012 Z 1 2 D C Z");
    assertThat(exchange(message('Q', "SELECT 1; SELECT nothing; SELECT 3")))
        .isEqualTo("T D C E42703 Z");
  }

  @Test
  void aPortalIsSuspendedAndLastsUntilSync() {
    exchange(LOGIN);
    byte[] twoRows = message('E', "", 2);
    assertThat(
            exchange(
                parse("", "SELECT * FROM system.numbers"),
                bind(""),
                twoRows,
                twoRows,
                twoRows,
                message('S')))
        .isEqualTo("1 2 D D s D D s D C Z");
    assertThat(exchange(twoRows, message('S'))).isEqualTo("E42704 Z");
  }

  @Test
  void onlyAResultWithRowsLeftHoldsAnything() {
    exchange(LOGIN, message('Q', "BEGIN"), parse("all", "SELECT * FROM system.numbers"));
    byte[] halfRead = join(bind("all"), message('E', "", 2), message('S'));
    for (byte[] ending :
        List.of(
            message('E', "", 0),
            message('C', new byte[] {'P'}, ""),
            bind("all"),
            message('Q', "SELECT * FROM system.numbers"),
            message('Q', "COMMIT; BEGIN"),
            join(extended("INSERT INTO t VALUES (1)"), parse("", "SELEC")),
            message('Q', "SELECT 1 / 0"))) {
      exchange(message('Q', "ROLLBACK; BEGIN"), halfRead);
      assertThat(cluster.running).hasSize(1);
      exchange(ending, message('S'));
      assertThat(cluster.running).isEmpty();
    }
    exchange(message('Q', "ROLLBACK; BEGIN"), message('D', new byte[] {'S'}, "all"), halfRead);
    exchange(
        parse("one", "INSERT INTO t VALUES (1)"),
        message('B', "p", "one", (short) 0, (short) 0, (short) 0),
        message('E', "p", 0));
    assertThat(cluster.running).as("a waiting INSERT is no statement yet").hasSize(1);
    channel.close();
    assertThat(cluster.running).isEmpty();
  }

  @Test
  void anInsertIsNotAcknowledgedBeforeItIsStored() {
    exchange(LOGIN);
    exchange(extended("INSERT INTO north.t VALUES (1)"), parse("later", "SELECT 1"));
    channel.flush();
    assertThat(exchange(message('H'))).isEqualTo("1 2 E3D000");
    assertThat(exchange(message('S'), parse("later", "SELECT 1"), message('S'))).isEqualTo("Z 1 Z");
  }

  @Test
  void aRefusedChangeIsNotSaidToHaveTakenEffect() {
    exchange(LOGIN, message('Q', "CREATE DATABASE refused"));
    assertThat(lastError).contains("stays empty").doesNotContain("effect");

    assertThat(exchange(message('Q', "CREATE DATABASE unanswered"))).isEqualTo("E57P03 Z");
    assertThat(exchange(message('Q', "BEGIN; CREATE DATABASE unanswered"))).isEqualTo("C E25001 Z");
    assertThat(exchange(message('Q', "ROLLBACK"))).isEqualTo("C Z");
  }

  @Test
  void aBatchIsChargedUntilItsSync() {
    exchange(
        LOGIN, parse("", "INSERT INTO north.t VALUES ('" + "x".repeat(1000) + "')"), message('S'));
    long before = cluster.memory.held();
    byte[] insert = join(bind(""), message('E', "", 0));
    exchange(Collections.nCopies(100, insert).toArray(byte[][]::new));
    assertThat(cluster.memory.held()).isGreaterThan(before + 100_000);
    exchange(message('S'));
    assertThat(cluster.memory.held()).isEqualTo(before);

    assertThat(
            exchange(join(Collections.nCopies(900, insert).toArray(byte[][]::new)), message('S')))
        .endsWith("E53000 Z");
    assertThat(lastError).contains("no INSERT that was waiting in this batch was stored");
  }

  @Test
  void aMessageThatFindsNoMemoryFailsAlone() {
    exchange(LOGIN, parse("", "SELECT $1"), message('S'));
    long before = cluster.memory.held();
    String text = "SELECT '" + "x".repeat(2 << 20) + "'";
    byte[] query = message('Q', text);
    byte[] value = text.getBytes(UTF_8);
    byte[] bind = message('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0);

    assertThat(exchange(query, message('Q', "SELECT 1"))).isEqualTo("E53000 Z T D C Z");
    assertThat(exchange(parse("", "SELECT $1"), bind, message('E', "", 0), bind, message('S')))
        .isEqualTo("1 E53000 Z");
    assertThat(cluster.memory.held()).isEqualTo(before);
    assertThat(exchange(Arrays.copyOf(query, 100))).isEqualTo("E53000 Z");
    assertThat(exchange(Arrays.copyOfRange(query, 100, query.length))).isEmpty();
    assertThat(exchange(extended("INSERT INTO north.t VALUES (1)"), extended(text), message('S')))
        .endsWith("E53000 Z");
    assertThat(lastError).contains("no INSERT that was waiting in this batch was stored");
    assertThat(exchange(message('Q', "SELECT 1"))).isEqualTo("T D C Z");
  }

  @Test
  void aBatchThatEndsWithAFlushIsNoLongerCharged() {
    exchange(LOGIN, parse("", "INSERT INTO north.t VALUES ($1)"), message('S'));
    long before = cluster.memory.held();
    byte[] value = "x".repeat(1000).getBytes(UTF_8);
    byte[] insert =
        join(
            message('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0),
            message('E', "", 0));
    exchange(Collections.nCopies(100, insert).toArray(byte[][]::new));
    assertThat(cluster.memory.held()).isGreaterThan(before + 1_000_000);

    exchange(message('H'));

    assertThat(cluster.memory.held()).isEqualTo(before);
  }

  @Test
  void aBatchAmongManyStatementsIsChargedUntilItsSync() {
    exchange(LOGIN, parse("", "INSERT INTO north.t VALUES ('" + "x".repeat(1000) + "')"));
    for (int i = 0; i < 1000; i++) {
      exchange(parse("s" + i, "SELECT 1"));
    }
    exchange(message('S'));
    long before = cluster.memory.held();
    exchange(Collections.nCopies(200, join(bind(""), message('E', "", 0))).toArray(byte[][]::new));
    assertThat(cluster.memory.held()).isGreaterThan(before + 2_000_000);

    exchange(message('S'));

    assertThat(cluster.memory.held()).isLessThan(before + 64 * 1000);
  }

  @Test
  void aBatchIsProbedOnlyWhileItGrows() {
    exchange(LOGIN, extended("INSERT INTO north.t VALUES (1)"));
    assertThat(afterAWhile()).isEqualTo("1 2 S");
    assertThat(afterAWhile()).isEmpty();
    exchange(bind(""), message('E', "", 0));
    assertThat(afterAWhile()).isEqualTo("S");
    assertThat(exchange(message('S'))).isEqualTo("E3D000 Z");
    assertThat(afterAWhile()).isEmpty();
  }

  @Test
  void aSlowStatementIsProbedOnlyWithABacklogBehindIt() {
    exchange(LOGIN, message('Q', "CREATE DATABASE slow"));
    assertThat(afterAWhile()).isEmpty();
    exchange(Collections.nCopies(5000, message('Q', "SELECT 1")).toArray(byte[][]::new));
    assertThat(afterAWhile()).isEqualTo("S");
    assertThat(afterAWhile()).isEqualTo("S");
  }

  /** On a slow link, a hang-up can wait behind such a message for as long as it takes to arrive. */
  @Test
  void aClientIsProbedWhileALargeMessageArrives() {
    exchange(LOGIN);
    byte[] insert = message('Q', "INSERT INTO north.t VALUES ('" + "x".repeat(200_000) + "')");

    exchange(Arrays.copyOf(insert, 100_000));

    assertThat(afterAWhile()).isEqualTo("S");
    assertThat(afterAWhile()).as("nothing more has come").isEmpty();
    exchange(Arrays.copyOfRange(insert, 100_000, 150_000));
    assertThat(afterAWhile()).isEqualTo("S");
    assertThat(exchange(Arrays.copyOfRange(insert, 150_000, insert.length))).endsWith("Z");
    assertThat(afterAWhile()).isEmpty();
  }

  @Test
  void aSlowStatementIsProbedWhileMoreArrivesBehindIt() {
    exchange(LOGIN, message('Q', "CREATE DATABASE slow"), message('Q', "SELECT 1"));
    assertThat(afterAWhile()).isEmpty();
    exchange(message('Q', "SELECT 2"));
    assertThat(afterAWhile()).isEqualTo("S");
    assertThat(afterAWhile()).isEmpty();
  }

  @Test
  void statementsWhoseRepliesWaitForASyncAreProbed() {
    exchange(LOGIN);
    assertThat(exchange(extended("SET application_name = 'x'"))).isEmpty();
    assertThat(afterAWhile()).isEqualTo("1 2 C S");
  }

  @Test
  void probesDoNotPileUpForAClientThatOnlyWrites() {
    exchange(LOGIN, extended("INSERT INTO north.t VALUES (1)"));
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext fullSocket) {}
            });
    for (int i = 0; i < 1000; i++) {
      exchange(bind(""), message('E', "", 0));
      afterAWhile();
    }
    assertThat(channel.isWritable()).isTrue();
    channel.pipeline().removeFirst();
    assertThat(exchange(message('S'))).isEqualTo("1 2 S E3D000 Z");
  }

  @Test
  void closingAConnectionFreesItsWaitingBatch() {
    exchange(
        LOGIN, parse("", "INSERT INTO north.t VALUES ('" + "x".repeat(1000) + "')"), message('S'));
    exchange(Collections.nCopies(100, join(bind(""), message('E', "", 0))).toArray(byte[][]::new));
    assertThat(cluster.memory.held()).isGreaterThan(100_000);

    channel.close();

    assertThat(cluster.memory.held()).isZero();
    assertThat(cluster.running).isEmpty();
  }

  @Test
  void deallocateForgetsAStatement() {
    exchange(LOGIN, parse("one", "SELECT 1"), message('S'));
    assertThat(exchange(parse("one", "SELECT 2"), message('S'))).isEqualTo("E42710 Z");
    assertThat(exchange(message('Q', "DEALLOCATE ALL"), bind("one"), message('S')))
        .isEqualTo("C Z E26000 Z");
  }

  @Test
  void messagesMayArriveAByteAtATime() {
    StringJoiner replies = new StringJoiner(" ");
    for (byte single : join(LOGIN, message('Q', "SELECT 'é'"))) {
      String reply = exchange(new byte[] {single});
      if (!reply.isEmpty()) {
        replies.add(reply);
      }
    }
    assertThat(replies.toString()).endsWith("Z T D C Z");
  }

  @Test
  void aClientThatDoesNotReadIsNotReadFrom() {
    exchange(LOGIN);
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    byte[][] queries = Collections.nCopies(5000, message('Q', "SELECT 1")).toArray(byte[][]::new);
    assertThat(exchange(queries)).isEmpty();
    assertThat(channel.config().isAutoRead()).isFalse();

    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    assertThat(exchange().split("Z", -1)).hasSize(5001);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void damagedMessagesNeverCauseAnInternalError() {
    Random random = new Random(1);
    List<PgType> types = List.of(PgType.values());
    for (int round = 0; round < 3000; round++) {
      PgType type = types.get(round % types.size());
      byte[] value = new byte[type.length > 0 && round % 4 > 0 ? type.length : random.nextInt(40)];
      random.nextBytes(value);
      byte[] batch =
          join(
              message('P', "", "SELECT $1", (short) 1, round % 3 == 0 ? type.arrayOid : type.oid),
              message(
                  'B',
                  "",
                  "",
                  (short) 1,
                  (short) 1,
                  (short) 1,
                  value.length,
                  value,
                  (short) 1,
                  (short) 1),
              message('D', new byte[] {'P'}, ""),
              message('E', "", 0),
              message('S'));
      for (int damage = random.nextInt(3); damage > 0; damage--) {
        batch[random.nextInt(batch.length)] = (byte) random.nextInt();
      }
      channel.finishAndReleaseAll();
      channel = connect();
      exchange(LOGIN);
      assertThat(exchange(batch)).as(HexFormat.of().formatHex(batch)).doesNotContain("EXX000");
    }
  }

  /** Its time stands still, so that no probe comes between the replies. */
  private EmbeddedChannel connect() {
    var connected = new EmbeddedChannel(server);
    connected.freezeTime();
    return connected;
  }

  private String afterAWhile() {
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    return exchange();
  }

  /** Sends bytes, and gives the type of each reply, with the SQLSTATE of errors. */
  private String exchange(byte[]... messages) {
    channel.writeInbound(Unpooled.wrappedBuffer(join(messages)));
    channel.runPendingTasks();
    ByteBuf replies = Unpooled.buffer();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      replies.writeBytes(part);
      part.release();
    }
    StringJoiner types = new StringJoiner(" ");
    while (replies.isReadable()) {
      char type = (char) replies.readByte();
      String body = replies.readCharSequence(replies.readInt() - 4, UTF_8).toString();
      lastError = type == 'E' ? body : lastError;
      types.add(type == 'E' ? "E" + body.split("\0", -1)[2].substring(1) : String.valueOf(type));
    }
    return types.toString();
  }

  private static byte[] extended(String sql) {
    return join(parse("", sql), bind(""), message('E', "", 0));
  }

  private static byte[] parse(String name, String sql) {
    return message('P', name, sql, (short) 0);
  }

  private static byte[] bind(String statement) {
    return message('B', "", statement, (short) 0, (short) 0, (short) 0);
  }

  private static byte[] message(char type, Object... fields) {
    return join(new byte[] {(byte) type}, untyped(fields));
  }

  private static byte[] untyped(Object... fields) {
    ByteBuf bytes = Unpooled.buffer().writeInt(0);
    for (Object field : fields) {
      switch (field) {
        case Integer number -> bytes.writeInt(number);
        case Short number -> bytes.writeShort(number);
        case byte[] raw -> bytes.writeBytes(raw);
        default -> bytes.writeBytes((field + "\0").getBytes(UTF_8));
      }
    }
    return ByteBufUtil.getBytes(bytes.setInt(0, bytes.writerIndex()));
  }

  private static byte[] join(byte[]... parts) {
    ByteBuf all = Unpooled.buffer();
    Stream.of(parts).forEach(all::writeBytes);
    return ByteBufUtil.getBytes(all);
  }
}
