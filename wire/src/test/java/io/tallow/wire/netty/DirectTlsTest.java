package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.layout.Sink;
import io.tallow.wire.runtime.Stamp;
import java.io.DataInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK's TLS talks to a link that sends each frame back. */
class DirectTlsTest {
  private static final Layout BYTES = Layout.of(byte[].class);
  private static SslContext serverSide;

  private final NettyLoop loop = new NettyLoop("echo");
  private final Random random = new Random(1);
  private final AtomicInteger readsOfPipeline = new AtomicInteger();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private boolean cutsRecords;

  @BeforeAll
  @SuppressWarnings("deprecation") // Its successor is in another library.
  static void makeCertificate() throws Exception {
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate("localhost", "EC", 256);
    serverSide = SslContextBuilder.forServer(certificate.key(), certificate.cert()).build();
    certificate.delete();
  }

  @AfterEach
  void stop() {
    loop.close();
  }

  @Test
  void wholeRecordsPassThePipelineBy() throws Exception {
    Assumptions.assumeTrue(Epoll.isAvailable());
    try (SSLSocket client = connect("TLSv1.3")) {
      exchange(client, List.of(frame(10)));
      int afterHandshake = readsOfPipeline.get();
      for (int i = 0; i < 20; i++) {
        exchange(client, List.of(frame(1000)));
      }
      assertThat(readsOfPipeline).hasValue(afterHandshake);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void framesSurviveCutRecordsNewKeysAndAFullSocket(String protocol) throws Exception {
    try (SSLSocket client = connect(protocol)) {
      for (int round = 0; round < 60; round++) {
        cutsRecords = random.nextBoolean();
        if (protocol.equals("TLSv1.3") && round % 5 == 4) {
          // In this version, that only changes the keys of both sides.
          client.startHandshake();
        }
        exchange(
            client,
            Stream.generate(() -> frame(random.nextInt(1 << random.nextInt(19))))
                .limit(5)
                .toList());
      }
      cutsRecords = false;
      exchange(client, Stream.generate(() -> frame(9000)).limit(200).toList());
      client.shutdownOutput();
      assertThat(closed).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  private byte[] frame(int length) {
    byte[] content = new byte[length];
    random.nextBytes(content);
    return content;
  }

  /** Reads no reply until all frames are sent. */
  private static void exchange(SSLSocket client, List<byte[]> frames) throws IOException {
    for (byte[] frame : frames) {
      client
          .getOutputStream()
          .write(ByteBuffer.allocate(4 + frame.length).putInt(frame.length).put(frame).array());
    }
    var replies = new DataInputStream(client.getInputStream());
    for (byte[] frame : frames) {
      byte[] reply = replies.readNBytes(replies.readInt());
      assertThat(BYTES.decode((start, length) -> Arrays.copyOfRange(reply, start, start + length)))
          .isEqualTo(frame);
    }
  }

  private SSLSocket connect(String protocol) throws Exception {
    var plain =
        new Socket() {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new CuttingStream(super.getOutputStream());
          }
        };
    plain.setTcpNoDelay(true);
    plain.setSoTimeout(30_000);
    plain.setReceiveBufferSize(128 << 10);
    plain.connect(listen().localAddress());
    SSLContext context = SSLContext.getInstance(protocol);
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    return (SSLSocket) context.getSocketFactory().createSocket(plain, "localhost", 0, true);
  }

  private Channel listen() {
    return Sockets.server(loop)
        .childOption(ChannelOption.SO_SNDBUF, 128 << 10)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new CountedReads(), serverSide.newHandler(channel.alloc()), new Echo());
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .syncUninterruptibly()
        .channel();
  }

  private final class CuttingStream extends FilterOutputStream {
    CuttingStream(OutputStream socket) {
      super(socket);
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
      int first = cutsRecords ? random.nextInt(Math.min(length, 1 << random.nextInt(15))) : 0;
      if (first > 0) {
        out.write(bytes, start, first);
        LockSupport.parkNanos(200_000);
      }
      out.write(bytes, start + first, length - first);
    }
  }

  private final class CountedReads extends TlsRecordBounds {
    @Override
    protected void counted(ChannelHandlerContext context, boolean hasFinishedRecord) {
      readsOfPipeline.incrementAndGet();
    }
  }

  private final class Echo extends Link {
    private boolean usesSocket;

    @Override
    void receive(ChannelHandlerContext context, Frame frame) {
      if (!usesSocket) {
        usesSocket = true;
        // Its frames have no call ids, and so no stamps.
        useSocket(new Hello(new VersionRange(5, 5), "one", true), new Stamp());
      }
      Sink reply = BYTES.encode(frame.whole(), Integer.BYTES);
      reply.fill(0, Integer.BYTES, reply.totalBytes() - Integer.BYTES);
      send(reply);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closed.complete(true);
    }
  }
}
