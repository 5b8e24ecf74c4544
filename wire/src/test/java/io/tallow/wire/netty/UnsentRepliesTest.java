package io.tallow.wire.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.DiskRequest.GetObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Callers of a disk node that read none of its replies. */
class UnsentRepliesTest {
  private static final int MOST_BYTES = 1 << 20;
  private static final int READ_BYTES = 100_000;

  private final NettyLoop loop = new NettyLoop("test");
  private final Transport transport = new Transport(Optional.empty());
  private final NettyNetwork network =
      new NettyNetwork(transport, loop, FreePorts.next(), MOST_BYTES);
  private final List<Connection> connections = new ArrayList<>();
  private IntFunction<CompletableFuture<byte[]>> disk = bytes -> completedFuture(new byte[bytes]);

  private final class Connection extends EmbeddedChannel {
    long calls;
    boolean reads = true;

    Connection() {
      pipeline().addLast(new Inbound(transport, network));
      writeInbound(transport.hello(true).toFrame(alloc()));
      releaseOutbound();
      reads = false;
      connections.add(this);
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer unsent) throws Exception {
      if (reads) {
        super.doWrite(unsent);
      }
    }

    void ask(int bytes) {
      writeInbound(
          Frames.toBuffer(
              alloc(), Frames.request(calls++, new GetObject(1, new ObjectName(1, 1), 0, bytes))));
    }

    long unsentBytes() {
      return unsafe().outboundBuffer().totalPendingWriteBytes();
    }

    /** Gives the length of the next reply, or its error. */
    Object nextReply() {
      reads = true;
      flush();
      ByteBuf frame = readOutbound();
      try {
        Frame reply = new Frame(frame.skipBytes(Integer.BYTES).slice());
        return Frames.<byte[]>readReply(reply, GetObject.class).length;
      } catch (TallowException refusal) {
        return refusal.code().name();
      } finally {
        frame.release();
      }
    }
  }

  @BeforeEach
  void serve() {
    transport.join("one");
    network.serve(request -> disk.apply(((GetObject) request).length()));
  }

  @AfterEach
  void stop() {
    connections.forEach(Connection::finishAndReleaseAll);
    loop.close();
  }

  @Test
  void allTogetherHoldABoundedAmountUntilTheyClose() {
    for (int caller = 0; caller < 20; caller++) {
      askOften(new Connection());
    }
    assertThat(connections.stream().mapToLong(Connection::unsentBytes).sum())
        .isLessThan(MOST_BYTES + 2L * READ_BYTES);
    assertThat(replyToANewcomer(READ_BYTES)).isEqualTo("OVERLOADED");
    assertThat(replyToANewcomer(100)).isEqualTo(100);

    connections.forEach(Connection::close);
    assertThat(replyToANewcomer(2 * MOST_BYTES)).isEqualTo(2 * MOST_BYTES);
  }

  @Test
  void oneLeavesRoomForOthers() {
    askOften(new Connection());

    assertThat(replyToANewcomer(READ_BYTES)).isEqualTo(READ_BYTES);
  }

  @Test
  void aReadEndsWithItsConnection() {
    var read = new CompletableFuture<byte[]>();
    disk = _ -> read;
    Connection connection = new Connection();
    connection.ask(READ_BYTES);
    connection.close();

    assertThat(read).isCancelled();
  }

  private static void askOften(Connection connection) {
    for (int read = 0; read < 20; read++) {
      connection.ask(READ_BYTES);
    }
  }

  private Object replyToANewcomer(int bytes) {
    Connection connection = new Connection();
    connection.ask(bytes);
    return connection.nextReply();
  }
}
