package io.tallow.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private final ConnectionLimiter places = new ConnectionLimiter(4);

  private record Client(Channel channel, ConnectionLimiter.Place place) {
    boolean isOpen() {
      return channel.isOpen();
    }
  }

  private Client connect() {
    var channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    return new Client(channel, places.enter(channel));
  }

  private Client logIn(String tenant) {
    Client client = connect();
    client.place().takeFor(tenant);
    return client;
  }

  @Test
  void aTenantWithEveryPlaceYieldsItsLongestUnusedUntilItHasHalf() {
    List<Client> greedy = Stream.generate(() -> logIn("greedy")).limit(4).toList();
    assertThatThrownBy(() -> logIn("greedy")).hasMessageContaining("too many clients");
    greedy.getFirst().place().noteUse();

    logIn("polite");
    logIn("polite");

    assertThat(greedy).map(Client::isOpen).containsExactly(true, false, false, true);
    assertThatThrownBy(() -> logIn("polite")).hasMessageContaining("too many clients");
    greedy.getFirst().channel().close();
    assertThat(logIn("polite").isOpen()).isTrue();
  }

  @Test
  void clientsWithoutATokenPushOutOnlyEachOther() {
    Client tenant = logIn("north");
    List<Client> strangers = Stream.generate(this::connect).limit(1000).toList();

    assertThat(strangers).filteredOn(Client::isOpen).hasSizeLessThan(300);
    assertThat(tenant.isOpen()).isTrue();
    assertThat(logIn("south").isOpen()).isTrue();
  }
}
