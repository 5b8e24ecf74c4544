package io.tallow.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Reply;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;

/** A server that holds one data set. */
interface Database {
  Duration TIMEOUT = Duration.ofMinutes(3);

  Server server();

  Reply ask(Question question) throws IOException;

  Points read(Question question, Reply answer) throws IOException;

  /** Brings the data to its final form, and returns the bytes of one copy, without logs. */
  long compact() throws IOException;

  static URI loopback(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }

  static String encode(String parameter) {
    return URLEncoder.encode(parameter, UTF_8);
  }
}
