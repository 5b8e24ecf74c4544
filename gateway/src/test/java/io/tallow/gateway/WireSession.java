package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A PostgreSQL session that sends single messages, and reads only when it is told to. */
final class WireSession implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private int rows;

  WireSession(int port, String database, String token) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    send("", "\0\3\0\0user\0anyone\0database\0" + database + "\0\0");
    send("p", token + "\0");
    readThrough('Z');
  }

  void send(String type, String body) throws IOException {
    socket.getOutputStream().write(GatewayOnPorts.sized(type, body));
  }

  /** Announces a message, and sends none of its body. */
  void sendHeader(char type, int length) throws IOException {
    socket.getOutputStream().write(ByteBuffer.allocate(5).put((byte) type).putInt(length).array());
  }

  /** Gives the statement's error, or an empty text. */
  String run(String statement) throws IOException {
    send("Q", statement + "\0");
    return readThrough('Z');
  }

  /** Reads up to a message of this type, and gives the errors on the way. */
  String readThrough(char last) throws IOException {
    var errors = new StringBuilder();
    rows = 0;
    for (int type = 0; type != last; ) {
      type = in.readByte();
      byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
      errors.append(type == 'E' ? new String(body, ISO_8859_1) : "");
      rows += type == 'D' ? 1 : 0;
    }
    return errors.toString();
  }

  boolean hasUnread() {
    try {
      return in.available() > 0;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** How many rows the last read met. */
  int rows() {
    return rows;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
