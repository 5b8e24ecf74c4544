package io.tallow.wire.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.tallow.wire.layout.Sink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a connection read and write its socket without its channel's pipeline.
 *
 * <p>A node gets a message every few milliseconds, and by then the code and data that it needs have
 * left the processor's caches. A channel's allocator, reference counts, pipeline and queue then
 * cost as much as the system call. So this class hears of each event first. The channel still
 * connects, closes, reports errors, and carries whatever one system call does not. It carries
 * everything where there is no epoll.
 */
public final class DirectSocket implements EpollIoHandle {
  /** The most that one system call moves. */
  public static final int BYTES = 64 << 10;

  private static final int READS_IN_A_ROW = 16;

  /** Takes a socket's bytes ahead of its channel. */
  public interface Reader {
    /**
     * The most to read next, apart from the rest of a TLS record. Zero leaves the next bytes to the
     * channel.
     */
    int wantedBytes();

    /** The array is used again once this returns. */
    void take(byte[] bytes, int length);
  }

  /** All sockets of a loop share these, so that they stay in the caches. */
  static final class Buffers implements Sink.Target {
    private static final int CAPACITY = BYTES + 2 * DirectTls.LONGEST_RECORD;

    /** Bytes as the socket carries them. */
    final ByteBuffer wire = ByteBuffer.allocateDirect(CAPACITY);

    /** Finding a buffer's address in native code takes two calls back into the JVM. */
    final long wireAddress = Buffer.memoryAddress(wire);

    final ByteBuffer decrypted = ByteBuffer.allocateDirect(CAPACITY);
    final byte[] received = new byte[CAPACITY];
    private ByteBuffer filling = wire;

    @Override
    public void write(byte[] bytes, int offset, int length) {
      filling.put(bytes, offset, length);
    }
  }

  private final Poller poller;
  private final Buffers buffers;
  private final EpollIoHandle ofChannel;
  private final Socket socket;
  private @Nullable Reader reader;
  private @Nullable Channel channel;
  private @Nullable DirectTls tls;

  DirectSocket(Poller poller, Buffers buffers, EpollIoHandle ofChannel, Socket socket) {
    this.poller = poller;
    this.buffers = buffers;
    this.ofChannel = ofChannel;
    this.socket = socket;
  }

  /**
   * Gives a channel's socket, or null if only the channel can use it. Call it on its loop. A TLS
   * handler must be in the pipeline already, behind a {@link TlsRecordBounds}.
   */
  public static @Nullable DirectSocket attach(Channel channel, Reader reader) {
    DirectSocket direct = channel instanceof UnixChannel unix ? Poller.socketOf(unix.fd()) : null;
    if (direct != null) {
      direct.reader = reader;
      direct.channel = channel;
      boolean isPlain = channel.pipeline().get(SslHandler.class) == null;
      direct.tls = isPlain ? null : new DirectTls(channel.pipeline());
    }
    return direct;
  }

  /** Whether bytes that are sent now would overtake some that were given to the channel. */
  public boolean channelHoldsBytes() {
    ChannelOutboundBuffer queue = requireNonNull(channel).unsafe().outboundBuffer();
    return queue == null || queue.totalPendingWriteBytes() > 0;
  }

  /**
   * Sends at most {@link #BYTES}. Gives null if the socket took them all. Otherwise the channel has
   * the rest, and the future ends when that is sent.
   */
  public @Nullable ChannelFuture send(byte[] before, ByteBuffer content, byte[] after) {
    startFilling().put(before).put(content.duplicate()).put(after);
    return sendFilled();
  }

  @Nullable ChannelFuture send(List<Sink> frames) {
    startFilling();
    for (int i = 0; i < frames.size(); i++) {
      frames.get(i).copyTo(buffers);
    }
    return sendFilled();
  }

  private ByteBuffer startFilling() {
    buffers.filling = tls == null ? buffers.wire : buffers.decrypted;
    return buffers.filling.clear();
  }

  private @Nullable ChannelFuture sendFilled() {
    ByteBuffer wire = buffers.wire;
    int sent = 0;
    try {
      if (tls != null) {
        tls.encrypt(buffers.decrypted.flip(), wire.clear());
      }
      // The number of a closed socket may already be another's. TLS sends records of its own.
      if (socket.isOpen() && (tls == null || !channelHoldsBytes())) {
        sent = socket.sendAddress(buffers.wireAddress, 0, wire.position());
      }
    } catch (IOException broken) {
      // Not at once, since closing ends calls, and their senders may be in the middle of a step.
      requireNonNull(channel).eventLoop().execute(channel::close);
      return channel.newFailedFuture(broken);
    }
    return sent == wire.position() ? null : sendThroughChannel(wire.flip().position(sent));
  }

  private ChannelFuture sendThroughChannel(ByteBuffer rest) {
    Channel to = requireNonNull(channel);
    ChannelOutboundInvoker pastTls = to.pipeline().context(SslHandler.class);
    return (pastTls == null ? to : pastTls).writeAndFlush(copyOf(rest));
  }

  private ByteBuf copyOf(ByteBuffer bytes) {
    int length = bytes.remaining();
    return requireNonNull(channel).alloc().ioBuffer(length, length).writeBytes(bytes);
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    boolean isOnlyReadable = ((EpollIoEvent) event).ops().value() == Native.EPOLLIN;
    if (reader == null || !isOnlyReadable || !readsAll(reader)) {
      ofChannel.handle(registration, event);
    }
  }

  /** Gives false if the channel has more to read, or the connection's end to find. */
  private boolean readsAll(Reader into) {
    try {
      for (int reads = 0; reads < READS_IN_A_ROW && socket.isOpen(); reads++) {
        int wanted = tls == null || tls.mayRead() ? Math.min(into.wantedBytes(), BYTES) : 0;
        if (wanted == 0) {
          // TLS asks its channel for the rest of a record even while reading is off.
          return tls == null && !requireNonNull(channel).config().isAutoRead();
        }
        int length = socket.recvAddress(buffers.wireAddress, 0, wanted);
        if (length > 0 && tls != null) {
          takeRecords(tls, into, length == wanted ? finishRecord(length) : length);
        } else if (length > 0) {
          take(buffers.wire, into, length);
        }
        if (length < wanted) {
          return length >= 0;
        }
      }
      return true;
    } catch (IOException | RuntimeException | Error failure) {
      requireNonNull(channel).pipeline().fireExceptionCaught(failure);
      return true;
    }
  }

  private void take(ByteBuffer plain, Reader into, int length) {
    plain.clear().get(buffers.received, 0, length);
    into.take(buffers.received, length);
  }

  /** Reads on to the end of the record that a full read has cut, and gives the new length. */
  private int finishRecord(int length) throws IOException {
    ByteBuffer wire = buffers.wire.clear();
    int start = DirectTls.endOfWholeRecords(wire, length);
    int end =
        Math.min(DirectTls.endOfRecord(wire, start, length), length + DirectTls.LONGEST_RECORD);
    return start == length
        ? length
        : length + Math.max(0, socket.recvAddress(buffers.wireAddress, length, end));
  }

  private void takeRecords(DirectTls session, Reader into, int length) throws IOException {
    ByteBuffer wire = buffers.wire.clear();
    int whole = DirectTls.endOfWholeRecords(wire, length);
    boolean isOpen = session.decrypt(wire.limit(whole), buffers.decrypted.clear());
    if (isOpen && whole < length) {
      // Part of a record gives the reader nothing yet, so it can go first.
      requireNonNull(channel).pipeline().fireChannelRead(copyOf(wire.limit(length)));
    }
    if (buffers.decrypted.position() > 0 && socket.isOpen()) {
      take(buffers.decrypted, into, buffers.decrypted.position());
    }
    if (!isOpen) {
      requireNonNull(channel).close();
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void registered() {
    poller.add(this);
    ofChannel.registered();
  }

  @Override
  public void unregistered() {
    poller.remove(this);
    ofChannel.unregistered();
  }

  @Override
  public void close() throws Exception {
    ofChannel.close();
  }
}
