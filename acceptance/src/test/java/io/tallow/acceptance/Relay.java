package io.tallow.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallow.client.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Stands before a server that the test started, to hold some of its requests or take it away. */
public final class Relay implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final int port = Ports.freeRange(1);
  private final int serverPort;
  private final List<Socket> sockets = new ArrayList<>();
  private ServerSocket listener;
  private String holdAt;
  private int held;
  private volatile UnaryOperator<String> rewriteRequests = UnaryOperator.identity();
  private volatile UnaryOperator<String> rewriteReplies = UnaryOperator.identity();

  public Relay(URI server) throws IOException {
    serverPort = server.getPort();
    mend();
  }

  public String url() {
    return "http://127.0.0.1:" + port;
  }

  /** Requests that have this text go no further until {@link #release}. */
  public synchronized void holdAt(String text) {
    holdAt = text;
    held = 0;
  }

  /** Changes each piece that the server sends, read as one character a byte. */
  public void rewriteReplies(UnaryOperator<String> rewrite) {
    rewriteReplies = rewrite;
  }

  /** The same for what the server is sent. */
  public void rewriteRequests(UnaryOperator<String> rewrite) {
    rewriteRequests = rewrite;
  }

  public synchronized int held() {
    return held;
  }

  public synchronized void release() {
    holdAt = null;
    notifyAll();
  }

  /** Breaks every connection, and refuses new ones. */
  public synchronized void cut() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    sockets.clear();
  }

  public synchronized void mend() throws IOException {
    if (listener == null || listener.isClosed()) {
      var opened = new ServerSocket(port, 50, LOOPBACK);
      listener = opened;
      Thread.startVirtualThread(() -> accept(opened));
    }
  }

  @Override
  public void close() throws IOException {
    cut();
    release();
  }

  private void accept(ServerSocket from) {
    try {
      while (true) {
        connect(from.accept());
      }
    } catch (IOException _) {
      // It was cut.
    }
  }

  private synchronized void connect(Socket caller) throws IOException {
    var server = new Socket(LOOPBACK, serverPort);
    sockets.addAll(List.of(caller, server));
    Thread.startVirtualThread(() -> pass(caller, server, true));
    Thread.startVirtualThread(() -> pass(server, caller, false));
  }

  private void pass(Socket from, Socket to, boolean areRequests) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        String piece = new String(buffer, 0, length, ISO_8859_1);
        if (areRequests) {
          awaitRelease(piece);
          piece = rewriteRequests.apply(piece);
        } else {
          piece = rewriteReplies.apply(piece);
        }
        to.getOutputStream().write(piece.getBytes(ISO_8859_1));
      }
    } catch (IOException | InterruptedException _) {
      // One side has hung up.
    }
  }

  private synchronized void awaitRelease(String bytes) throws InterruptedException {
    if (holdAt != null && bytes.contains(holdAt)) {
      held++;
      while (holdAt != null) {
        wait();
      }
    }
  }
}
