package io.tallow.check.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.hostile.Hoards.Hoard;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sends one database's requests on several connections. It leaves many replies unread and many
 * requests unfinished. The seed decides what each connection sends, but not the order between them.
 */
public final class HostileTenant {
  private static final int CONNECTIONS = 6;

  /** These send only statements and do not wait long, so that many shapes are tried. */
  private static final int HASTY_CONNECTIONS = 2;

  private static final Duration HOARDING = Duration.ofMillis(700);
  private static final int MOST_AT_ONCE = 300;
  private static final int LONGEST_WAIT_MILLIS = 5000;
  private static final int LONGEST_MESSAGE = 4 << 20;

  private final List<URI> gateways;
  private final String database;
  private final Consumer<String> log;
  private final Consumer<String> fault;
  private final Map<String, LongAdder> outcomes = new ConcurrentSkipListMap<>();

  /** {@code log} hears of each request before it is sent, and {@code fault} of each 500. */
  public HostileTenant(
      List<URI> gateways, String database, Consumer<String> log, Consumer<String> fault) {
    this.gateways = gateways;
    this.database = database;
    this.log = log;
    this.fault = fault;
  }

  /** Returns how many requests ended in each way. */
  public Map<String, LongAdder> run(long seed, Duration length) throws IOException {
    var random = new SplittableRandom(seed);
    var first = new Dice(random.split());
    Shot rows = new Writes(first).firstRows();
    TallowClient.retrying(
            () -> new TallowClient(gateways.getFirst()).write(database, "ns", rows.body()))
        .orThrow();
    long end = System.nanoTime() + length.toNanos();
    Parallel.forEach(
        IntStream.rangeClosed(0, CONNECTIONS)
            .mapToObj(i -> Map.entry(i, new Dice(random.split())))
            .toList(),
        CONNECTIONS + 1,
        connection -> {
          while (System.nanoTime() - end < 0) {
            if (connection.getKey() < HASTY_CONNECTIONS) {
              ask(connection.getValue());
            } else if (connection.getKey() < CONNECTIONS) {
              act(connection.getValue());
            } else {
              for (Hoard hoard : Hoards.of(database)) {
                hoard(connection.getValue().oneOf(gateways), hoard);
              }
            }
          }
        });
    return outcomes;
  }

  private void ask(Dice dice) throws IOException {
    Shot shot = new Statements(dice).next();
    URI gateway = dice.oneOf(gateways);
    int waitMillis = dice.large(LONGEST_WAIT_MILLIS / 10);
    log.accept(describe(shot));
    count(
        dice.oneIn(3)
            ? exchangeAsPostgres(gateway, shot, waitMillis, dice)
            : exchange(gateway, shot, waitMillis),
        1);
  }

  private void act(Dice dice) throws IOException {
    URI gateway = dice.oneOf(gateways);
    int waitMillis = dice.large(LONGEST_WAIT_MILLIS);
    int kind = dice.random().nextInt(20);
    if (kind == 0) {
      int length = dice.around(LONGEST_MESSAGE);
      int count = dice.large(MOST_AT_ONCE);
      log.accept(count + " PostgreSQL messages of " + length + " bytes, half sent");
      crowd(
          gateway,
          gateway.getPort() + 1,
          count,
          waitMillis,
          socket -> beginQuery(socket, length).write(new byte[length / 2]));
      return;
    }
    Shot shot =
        kind == 1
            ? new Shot("upkeep", dice.oneOf("/admin/flush", "/admin/compact"), null, new byte[0])
            : kind < 8
                ? new Writes(dice).next()
                : kind < 17 ? new Statements(dice).next() : new InfluxQlStatements(dice).next();
    if (dice.oneIn(5)) {
      int count = dice.large(Math.min(MOST_AT_ONCE, 1 + (200 << 20) / (1 + shot.body().length)));
      int bytes = dice.oneIn(4) ? shot.body().length / 2 : shot.body().length;
      log.accept(count + " unread, " + bytes + " bytes of " + describe(shot));
      crowd(gateway, gateway.getPort(), count, waitMillis, socket -> send(socket, shot, bytes));
    } else {
      log.accept(describe(shot));
      count(exchange(gateway, shot, waitMillis), 1);
    }
  }

  /** A gateway may stop reading at any byte, so no write here waits for it. */
  private void hoard(URI gateway, Hoard hoard) throws IOException {
    log.accept(hoard.connections() + " connections with unread " + hoard.shape());
    var address =
        new InetSocketAddress(gateway.getHost(), gateway.getPort() + (hoard.isPostgres() ? 1 : 0));
    Map<SocketChannel, ByteBuffer> unsent = new LinkedHashMap<>();
    byte[] login = hoard.isPostgres() ? startup() : new byte[0];
    ByteBuffer bytes =
        ByteBuffer.allocate(login.length + hoard.bytes().length)
            .put(login)
            .put(hoard.bytes())
            .flip();
    try {
      while (unsent.size() < hoard.connections()) {
        SocketChannel socket = SocketChannel.open();
        unsent.put(socket, bytes.duplicate());
        socket.setOption(StandardSocketOptions.SO_RCVBUF, 2048).connect(address);
        socket.configureBlocking(false);
      }
      for (long end = System.nanoTime() + HOARDING.toNanos(); System.nanoTime() - end < 0; ) {
        unsent.forEach(HostileTenant::offer);
        Pause.sleep(HOARDING.dividedBy(20));
      }
    } finally {
      for (SocketChannel socket : unsent.keySet()) {
        socket.close();
      }
    }
    count("left", hoard.connections());
  }

  private static void offer(SocketChannel socket, ByteBuffer bytes) {
    try {
      socket.write(bytes);
    } catch (IOException _) {
      // The gateway may hang up on what it has no room for.
      bytes.position(bytes.limit());
    }
  }

  private static String describe(Shot shot) {
    return shot.path() + ", " + shot.body().length + " bytes: " + shot.shape();
  }

  private void count(String outcome, int requests) {
    outcomes.computeIfAbsent(outcome, _ -> new LongAdder()).add(requests);
  }

  /** Reads the reply for a while, and then hangs up. */
  private String exchange(URI gateway, Shot shot, int waitMillis) throws IOException {
    try (var socket = new Socket(gateway.getHost(), gateway.getPort())) {
      try {
        send(socket, shot, shot.body().length);
        socket.setSoTimeout(waitMillis);
        long end = System.nanoTime() + Duration.ofMillis(waitMillis).toNanos();
        InputStream reply = socket.getInputStream();
        String head = new String(reply.readNBytes(700), UTF_8);
        String status = head.length() < 12 ? "left" : head.substring(9, 12);
        log.accept(
            status
                + " to "
                + describe(shot)
                + " -> "
                + head.substring(head.indexOf("\r\n\r\n") + 1)
                    .strip()
                    .lines()
                    .findFirst()
                    .orElse(""));
        if (status.equals("500")) {
          fault.accept(describe(shot) + " got " + head);
        }
        byte[] rest = new byte[1 << 16];
        while (System.nanoTime() - end < 0 && reply.read(rest) >= 0) {}
        return status;
      } catch (IOException _) {
        return "left";
      }
    }
  }

  private void send(Socket socket, Shot shot, int bytes) throws IOException {
    String head =
        "POST %s?db=%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n"
            .formatted(
                shot.path(),
                database,
                shot.body().length,
                shot.encoding() == null ? "" : "Content-Encoding: " + shot.encoding() + "\r\n");
    socket.getOutputStream().write(head.getBytes(UTF_8));
    socket.getOutputStream().write(shot.body(), 0, bytes);
  }

  /** An internal error counts as a 500. */
  private String exchangeAsPostgres(URI gateway, Shot shot, int waitMillis, Dice dice)
      throws IOException {
    try (var socket = new Socket(gateway.getHost(), gateway.getPort() + 1)) {
      try {
        DataOutputStream out = beginQuery(socket, Integer.BYTES + shot.body().length + 1);
        out.write(shot.body());
        out.writeByte(0);
        socket.setSoTimeout(waitMillis);
        long end = System.nanoTime() + Duration.ofMillis(waitMillis).toNanos();
        var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        while (System.nanoTime() - end < 0) {
          byte kind = in.readByte();
          byte[] message = in.readNBytes(in.readInt() - Integer.BYTES);
          if (kind == 'E' && new String(message, UTF_8).contains("\0CXX000")) {
            fault.accept(describe(shot) + " got " + new String(message, UTF_8));
          }
          if (kind == 'G') {
            copyIn(out, dice);
          }
          if (kind == 'Z') {
            return "postgres";
          }
        }
        return "left";
      } catch (IOException _) {
        return "left";
      }
    }
  }

  /** Sends rows for the columns (time, farm, unit, s), or one that never ends. */
  private static void copyIn(DataOutputStream out, Dice dice) throws IOException {
    String row =
        "2026-01-01\tf7\tu\t" + "x".repeat(dice.upTo(100_000)) + (dice.oneIn(3) ? "" : "\n");
    byte[] rows = row.repeat(1 + dice.large(LONGEST_MESSAGE) / row.length()).getBytes(UTF_8);
    for (int left = dice.upTo(20); left > 0; left--) {
      out.writeByte('d');
      out.writeInt(Integer.BYTES + rows.length);
      out.write(rows);
    }
    out.writeByte('c');
    out.writeInt(Integer.BYTES);
  }

  private byte[] startup() {
    byte[] body = ("\0\3\0\0user\0hostile\0database\0" + database + "\0\0").getBytes(UTF_8);
    int length = Integer.BYTES + body.length;
    return ByteBuffer.allocate(length).putInt(length).put(body).array();
  }

  private DataOutputStream beginQuery(Socket socket, int length) throws IOException {
    socket.setTcpNoDelay(true);
    var out = new DataOutputStream(socket.getOutputStream());
    out.write(startup());
    socket.setSoTimeout(LONGEST_WAIT_MILLIS);
    var in = new DataInputStream(socket.getInputStream());
    for (byte kind = 0; kind != 'Z'; in.skipNBytes(in.readInt() - Integer.BYTES)) {
      kind = in.readByte();
    }
    out.writeByte('Q');
    out.writeInt(length);
    return out;
  }

  /** Opens many connections, sends on each, and closes them all after a while. */
  private void crowd(
      URI gateway, int port, int count, int waitMillis, Parallel.Action<Socket> sender)
      throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < count) {
        sockets.add(new Socket(gateway.getHost(), port));
        try {
          sender.apply(sockets.getLast());
        } catch (IOException _) {
          // The gateway may hang up on what it has no room for.
        }
      }
      Pause.sleep(Duration.ofMillis(waitMillis / 2));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    count("left", count);
  }
}
