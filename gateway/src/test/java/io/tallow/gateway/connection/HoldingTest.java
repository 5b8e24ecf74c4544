package io.tallow.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HoldingTest {
  @Test
  void aClosedConnectionIsChargedUntilTheLoopLetsGoOfIt() {
    var budget = new MemoryBudget("buffers", 1000, ErrorCode.LIMIT_EXCEEDED);
    var channel = new EmbeddedChannel();
    new Holding(budget, channel, 100).hold(300);
    var heldAtClose = new AtomicLong();
    channel.closeFuture().addListener(_ -> heldAtClose.set(budget.held()));

    channel.close();

    assertThat(heldAtClose).hasValue(200);
    assertThat(budget.held()).isZero();
  }
}
