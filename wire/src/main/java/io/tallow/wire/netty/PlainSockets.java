package io.tallow.wire.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.tallow.wire.layout.Sink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a connection read and write its socket without its channel's pipeline.
 *
 * <p>A node gets a message every few milliseconds, and by then the code and data that it needs have
 * left the processor's caches. A channel's allocator, reference counts, pipeline and queue then
 * cost as much as the system call. The channel still connects, closes, reports errors, and carries
 * whatever one system call does not. It carries everything under TLS, and where there is no epoll.
 */
public final class PlainSockets implements IoHandler {
  /** The most that one system call moves. */
  public static final int BYTES = 64 << 10;

  private static final int READS_IN_A_ROW = 16;
  private static final ThreadLocal<PlainSockets> OF_LOOP = new ThreadLocal<>();

  /** Takes a socket's bytes ahead of its channel. */
  public interface Reader {
    /** The most to read next. Zero leaves the next bytes to the channel. */
    int wantedBytes();

    /** The array is used again once this returns. */
    void take(byte[] bytes, int length);
  }

  private final IoHandler poller;
  private final IdentityHashMap<FileDescriptor, PlainSocket> sockets = new IdentityHashMap<>();

  /** All sockets of the loop share these, so that they stay in the caches. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);

  private final byte[] received = new byte[BYTES];
  private final Sink.Target toBuffer = buffer::put;

  PlainSockets(IoHandler poller) {
    this.poller = poller;
  }

  /** Gives a channel's socket, or null if only the channel can use it. Call it on its loop. */
  public static @Nullable PlainSocket attach(Channel channel, Reader reader) {
    PlainSocket socket =
        channel instanceof UnixChannel unix && channel.pipeline().get(SslHandler.class) == null
            ? OF_LOOP.get().sockets.get(unix.fd())
            : null;
    if (socket != null) {
      socket.reader = reader;
      socket.channel = channel;
    }
    return socket;
  }

  /** One socket. It hears of each event first, and passes on those that it does not deal with. */
  public final class PlainSocket implements EpollIoHandle {
    private final EpollIoHandle ofChannel;
    private final Socket socket;
    private @Nullable Reader reader;
    private @Nullable Channel channel;

    private PlainSocket(EpollIoHandle ofChannel, Socket socket) {
      this.ofChannel = ofChannel;
      this.socket = socket;
    }

    /** Whether bytes that are sent now would overtake some that were given to the channel. */
    public boolean channelHoldsBytes() {
      ChannelOutboundBuffer queue = requireNonNull(channel).unsafe().outboundBuffer();
      return queue == null || queue.totalPendingWriteBytes() > 0;
    }

    /**
     * Sends at most {@link #BYTES}. Gives what the socket did not take, in a buffer that is valid
     * until the loop next uses any socket.
     */
    public ByteBuffer send(byte[] before, ByteBuffer content, byte[] after) {
      buffer.clear().put(before).put(content.duplicate()).put(after);
      return sendBuffer();
    }

    ByteBuffer send(List<Sink> frames) {
      buffer.clear();
      for (int i = 0; i < frames.size(); i++) {
        frames.get(i).copyTo(toBuffer);
      }
      return sendBuffer();
    }

    private ByteBuffer sendBuffer() {
      buffer.flip();
      try {
        // The number of a closed socket may already be another's.
        return buffer.position(socket.isOpen() ? socket.send(buffer, 0, buffer.limit()) : 0);
      } catch (IOException _) {
        // The channel finds the connection broken too, and closes it.
        return buffer;
      }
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
          int wanted = Math.min(into.wantedBytes(), BYTES);
          if (wanted == 0) {
            return !requireNonNull(channel).config().isAutoRead();
          }
          int length = socket.recv(buffer.clear(), 0, wanted);
          if (length > 0) {
            buffer.get(0, received, 0, length);
            into.take(received, length);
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

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    @Override
    public void registered() {
      sockets.put(socket, this);
      ofChannel.registered();
    }

    @Override
    public void unregistered() {
      sockets.remove(socket, this);
      ofChannel.unregistered();
    }

    @Override
    public void close() throws Exception {
      ofChannel.close();
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return poller.register(
        handle instanceof EpollIoHandle epoll && epoll.fd() instanceof Socket socket
            ? new PlainSocket(epoll, socket)
            : handle);
  }

  @Override
  public void initialize() {
    OF_LOOP.set(this);
    poller.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return poller.run(context);
  }

  @Override
  public void prepareToDestroy() {
    poller.prepareToDestroy();
  }

  @Override
  public void destroy() {
    poller.destroy();
  }

  @Override
  public void wakeup() {
    poller.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return poller.isCompatible(type);
  }
}
