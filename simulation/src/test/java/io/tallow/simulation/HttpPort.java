package io.tallow.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.wire.Address;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Where clients reach the real HTTP server of one life of a gateway. */
final class HttpPort {
  private static final Address CLIENTS = new Address("clients", 1);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final UnpooledByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

  /** With status 0, the body says why there was no reply. */
  record Reply(int status, String head, String body) {
    static Reply none(String why) {
      return new Reply(0, "", why);
    }

    boolean succeeded() {
      return status / 100 == 2;
    }

    long number(String header, long absent) {
      int start = head.indexOf("\n" + header + ": ");
      return start < 0
          ? absent
          : Long.parseLong(head, start + header.length() + 3, head.indexOf('\r', start), 10);
    }
  }

  private final World world;
  private final Machine machine;
  private final Loop loop;
  private final ChannelHandler server;
  private final Set<Connection> connections = new LinkedHashSet<>();

  HttpPort(World world, Machine machine, Loop loop, ChannelHandler server) {
    this.world = world;
    this.machine = machine;
    this.loop = loop;
    this.server = server;
    machine.whenConnectionsBreak(() -> List.copyOf(connections).forEach(Connection::reset));
  }

  Connection connect() {
    return new Connection();
  }

  /** It carries one request at a time, and its client closes it after five seconds of waiting. */
  final class Connection {
    private final StringBuilder written = new StringBuilder();
    private EmbeddedChannel channel;
    private Consumer<Reply> waiting;
    private Loop.Timer timeout;
    private boolean open = true;

    private Connection() {
      connections.add(this);
    }

    boolean isOpenTo(HttpPort port) {
      return open && port == HttpPort.this;
    }

    void send(String method, String target, String body, Consumer<Reply> then) {
      waiting = then;
      timeout = world.schedule(TIMEOUT, () -> abandon("timed out"));
      String head = " HTTP/1.1\r\nHost: localhost\r\nContent-Length: ";
      byte[] bytes =
          (method + " " + target + head + body.length() + "\r\n\r\n" + body).getBytes(ISO_8859_1);
      toServer(() -> receive(bytes));
    }

    private void toServer(Runnable task) {
      world
          .links()
          .send(
              CLIENTS,
              machine.address(),
              () -> {
                if (machine.isRunning()) {
                  loop.execute(task);
                } else if (machine.isPowered()) {
                  reset();
                }
              });
    }

    private void receive(byte[] request) {
      if (channel == null) {
        accept();
      }
      if (channel.isOpen()) {
        Cost.HTTP_REQUEST.spend(world, 1);
        channel.writeInbound(Unpooled.wrappedBuffer(request));
      }
    }

    private void accept() {
      Cost.NEW_CONNECTION.spend(world, 1);
      world.spend(World.NATIVE_CODE, Cost.TLS_HANDSHAKE_NANOS);
      channel = new EmbeddedChannel();
      channel.freezeTime();
      channel.config().setAllocator(HEAP);
      channel.closeFuture().addListener(_ -> reset());
      channel
          .pipeline()
          .addLast(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext from, Object bytes, ChannelPromise sent) {
                  written.append(((ByteBuf) bytes).toString(ISO_8859_1));
                  ((ByteBuf) bytes).release();
                  replyIfWhole();
                  sent.setSuccess();
                }
              },
              server);
    }

    private void replyIfWhole() {
      int bodyStart = written.indexOf("\r\n\r\n") + 4;
      if (bodyStart < 4) {
        return;
      }
      Reply reply =
          new Reply(
              Integer.parseInt(written, 9, 12, 10),
              written.substring(0, bodyStart).toLowerCase(Locale.ROOT),
              written.substring(bodyStart));
      if (reply.body().length() == reply.number("content-length", 0)) {
        written.setLength(0);
        Cost.HTTP_REPLY.spend(world, 1);
        toClient(() -> {
          open &= !reply.head().contains("connection: close");
          end(reply);
        });
      }
    }

    private void reset() {
      connections.remove(this);
      toClient(() -> {
        open = false;
        end(Reply.none("connection broken"));
      });
    }

    private void abandon(String why) {
      open = false;
      toServer(() -> {
        if (channel != null) {
          channel.close();
        }
      });
      end(Reply.none(why));
    }

    private void toClient(Runnable arrival) {
      world.links().send(machine.address(), CLIENTS, arrival);
    }

    private void end(Reply reply) {
      Consumer<Reply> then = waiting;
      waiting = null;
      if (then != null) {
        timeout.cancel();
        then.accept(reply);
      }
    }
  }
}
