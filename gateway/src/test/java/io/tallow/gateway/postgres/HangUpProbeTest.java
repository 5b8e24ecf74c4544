package io.tallow.gateway.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.gateway.postgres.HangUpProbe.Work;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Probes around a COPY that stores nothing before its end. */
class HangUpProbeTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private Work work = Work.SMALL_COPY;
  private final HangUpProbe probe = new HangUpProbe(channel, channel, () -> work);

  @BeforeEach
  void beginCopy() {
    channel.freezeTime();
    channel.pipeline().addFirst(probe);
    probe.noteMessage(false);
  }

  @Test
  void dataThatKeepsArrivingGetsANoticeEachSecond() {
    assertThat(probesIn(50, this::arrive)).isEqualTo("NNNNN");
    assertThat(probesIn(50, () -> {})).isEmpty();
  }

  @Test
  void shortCopiesGetNoneHoweverLateTheirDataBegins() {
    assertThat(probesIn(50, () -> {})).isEmpty();
    for (int copies = 0; copies < 5; copies++) {
      assertThat(probesIn(9, this::arrive)).isEmpty();
      probe.noteMessage(false);
    }
  }

  @Test
  void theNextStatementOfTheSameTextIsProbed() {
    assertThat(probesIn(5, () -> {})).isEmpty();
    work = Work.STATEMENT;
    channel.config().setAutoRead(false);
    assertThat(probesIn(3, () -> {})).isEqualTo("SSS");
  }

  private void arrive() {
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[100]));
  }

  private String probesIn(int periods, Runnable inEach) {
    for (int period = 0; period < periods; period++) {
      inEach.run();
      channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
    var types = new StringBuilder();
    for (ByteBuf sent = channel.readOutbound(); sent != null; sent = channel.readOutbound()) {
      types.append(sent.isReadable() ? Character.toString(sent.readByte()) : "");
      sent.release();
    }
    return types.toString();
  }
}
