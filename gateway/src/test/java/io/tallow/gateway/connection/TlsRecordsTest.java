package io.tallow.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TlsRecordsTest {
  private static final byte[] RECORD =
      ByteBuffer.allocate(5 + 16_384).put(new byte[] {23, 3, 3, 64, 0}).array();

  private final MemoryBudget buffers = new MemoryBudget("buffers", 1 << 20, ErrorCode.OVERLOADED);
  private final ConnectionMemory accounts = new ConnectionMemory(buffers);

  @Test
  void aStalledRecordIsChargedUntilItEnds() {
    EmbeddedChannel channel = connect();
    send(channel, 0, RECORD.length);
    send(channel, 0, 4);
    send(channel, 4, 100);
    assertThat(buffers.held()).isZero();

    pass(channel);
    assertThat(buffers.held()).isGreaterThan(10_000);

    send(channel, 100, RECORD.length);
    assertThat(buffers.held()).isZero();
  }

  @Test
  void aStreamThatIsAlwaysInSomeRecordIsFree() {
    EmbeddedChannel channel = connect();
    send(channel, 0, 100);
    for (int record = 0; record < 10; record++) {
      channel.advanceTimeBy(600, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
      assertThat(buffers.held()).isZero();
      send(channel, 100, RECORD.length);
      send(channel, 0, 100);
    }
  }

  @Test
  void aClientThatTheGatewayHoldsBackIsFree() {
    EmbeddedChannel channel = connect();
    send(channel, 0, 100);
    channel.config().setAutoRead(false);

    pass(channel);

    assertThat(buffers.held()).isZero();
  }

  @Test
  void theOldestOfManyStrangersAreClosed() {
    List<EmbeddedChannel> crowd = Stream.generate(this::connect).limit(100).toList();
    crowd.forEach(channel -> send(channel, 0, RECORD.length - 1));

    crowd.forEach(TlsRecordsTest::pass);

    assertThat(crowd).filteredOn(EmbeddedChannel::isOpen).hasSizeLessThan(20);
    assertThat(crowd.getLast().isOpen()).isTrue();
  }

  private EmbeddedChannel connect() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    channel.pipeline().addLast(new TlsRecords(accounts.of(channel)));
    return channel;
  }

  private static void send(EmbeddedChannel channel, int from, int to) {
    channel.writeInbound(Unpooled.wrappedBuffer(RECORD, from, to - from));
  }

  private static void pass(EmbeddedChannel channel) {
    for (int second = 0; second < 2; second++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
  }
}
