package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkTest {
  private final List<byte[]> received = new ArrayList<>();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new Link() {
            @Override
            void receive(ChannelHandlerContext context, Frame frame) {
              received.add(frame.whole());
            }
          });

  @Test
  void framesSurviveAnyCutAndEveryPieceIsReleased() {
    var random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    ByteBuf stream = Unpooled.buffer();
    for (int i = 0; i < 2000; i++) {
      byte[] frame = new byte[random.nextInt(1 << random.nextInt(9))];
      random.nextBytes(frame);
      sent.add(frame);
      stream.writeInt(frame.length).writeBytes(frame);
    }
    List<ByteBuf> pieces = new ArrayList<>();
    while (stream.isReadable()) {
      int length = 1 + random.nextInt(1 << random.nextInt(9));
      pieces.add(stream.readBytes(Math.min(length, stream.readableBytes())));
      channel.writeInbound(pieces.getLast());
    }
    assertThat(received).containsExactlyElementsOf(sent);
    assertThat(pieces).allMatch(piece -> piece.refCnt() == 0);
  }

  @Test
  void aClosedConnectionLetsGoOfHalfAFrame() {
    ByteBuf half = Unpooled.buffer().writeInt(100).writeLong(0);
    channel.writeInbound(half);
    channel.finish();
    assertThat(received).isEmpty();
    assertThat(half.refCnt()).isZero();
  }

  @Test
  void aFrameOverTheLimitIsRefusedByItsLength() {
    assertThatThrownBy(() -> channel.writeInbound(Unpooled.buffer().writeInt(-1)))
        .isInstanceOf(TooLongFrameException.class);
  }

  @Test
  void aLoopReusesABufferOnlyOnceItIsReleased() {
    try (var loop = new NettyLoop("test")) {
      Runnable check =
          () -> {
            List<ByteBuf> held =
                IntStream.range(0, 20)
                    .mapToObj(i -> loop.buffers.ioBuffer(4).writeInt(i).retainedSlice())
                    .toList();
            for (int i = 0; i < held.size(); i++) {
              assertThat(held.get(i).readInt()).isEqualTo(i);
              held.get(i).release(2);
            }
            ByteBuf again = loop.buffers.ioBuffer(4);
            assertThat(again).isSameAs(held.getFirst().unwrap());
            assertThat(again.isReadable()).isFalse();
          };
      CompletableFuture.runAsync(check, loop).join();
    }
  }
}
