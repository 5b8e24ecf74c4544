package io.tallow.check.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.bench.data.LineBuffer;
import io.tallow.client.Reply;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;

/** A running database that holds one data set. Closing it stops it. */
interface Database extends AutoCloseable {
  Duration TIMEOUT = Duration.ofMinutes(3);

  /** Sends line protocol, and returns when it is acknowledged. */
  void write(LineBuffer lines) throws IOException;

  /** Returns when queries see every acknowledged row. */
  void awaitVisible() throws IOException;

  Reply ask(Question question) throws IOException;

  Points read(Question question, Reply answer) throws IOException;

  /** Brings the data to its final form, and returns the bytes of one copy, without logs. */
  long compact() throws IOException;

  /** The processor time that its processes have used. */
  double cpuSeconds() throws IOException;

  @Override
  void close() throws IOException;

  static URI loopback(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }

  static String encode(String parameter) {
    return URLEncoder.encode(parameter, UTF_8);
  }
}
