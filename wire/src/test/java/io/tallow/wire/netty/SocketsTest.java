package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import org.junit.jupiter.api.Test;

class SocketsTest {
  @Test
  void aConnectionWithoutPingsIsProbedEverySecond() throws Exception {
    assumeTrue(Epoll.isAvailable());
    try (var loop = new NettyLoop("test")) {
      assertThat(Sockets.client(loop, Traffic.BULK).config().options())
          .containsEntry(EpollChannelOption.TCP_KEEPIDLE, 1)
          .containsEntry(EpollChannelOption.TCP_KEEPINTVL, 1);
    }
  }
}
