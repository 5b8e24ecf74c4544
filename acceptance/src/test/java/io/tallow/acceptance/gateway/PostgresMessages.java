package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.TallowClient;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** PostgreSQL's protocol by hand, since no driver lets a test choose where its cancel goes. */
public final class PostgresMessages {
  private static final int CANCEL_REQUEST = 80877102;

  private PostgresMessages() {}

  public static Socket postgresPortOf(TallowClient gateway) throws IOException {
    return new Socket(gateway.url().getHost(), gateway.url().getPort() + 1);
  }

  public static void send(Socket socket, String type, byte[] body) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeBytes(type);
    out.writeInt(Integer.BYTES + body.length);
    out.write(body);
  }

  /** Gives the next message that has one of these types. */
  public static byte[] readUntil(Socket socket, String types) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    while (true) {
      int type = in.readByte();
      byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
      if (types.indexOf(type) >= 0) {
        return body;
      }
    }
  }

  /** Returns once the gateway has dealt with it. */
  static void cancelAt(TallowClient gateway, byte[] key) throws IOException {
    try (Socket socket = postgresPortOf(gateway)) {
      send(socket, "", ByteBuffer.allocate(12).putInt(CANCEL_REQUEST).put(key).array());
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }
}
