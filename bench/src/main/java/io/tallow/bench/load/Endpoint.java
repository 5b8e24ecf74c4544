package io.tallow.bench.load;

import static java.util.Objects.requireNonNullElseGet;

import io.tallow.client.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/**
 * Keep-alive connections to one HTTP server. A request runs wholly on the caller's thread, because
 * the JDK's client passes it through a single selector thread, which would be measured too.
 */
public final class Endpoint implements AutoCloseable {
  public static final String REGIONS_HEADER = "Tallow-Regions";
  static final String RETRY_HEADER = "Retry-After";

  private static final Http1Config CONFIG = Http1Config.custom().setBufferSize(1 << 14).build();
  private static final HttpRequestExecutor EXECUTOR = new HttpRequestExecutor();
  private static final int FIRST_BUFFER_BYTES = 4 << 10;
  private static final int LARGEST_SPARE_BYTES = 4 << 20;
  private static final Queue<byte[]> SPARE_BUFFERS = new ArrayBlockingQueue<>(16);

  private final URI url;
  private final int timeoutMillis;
  private final @Nullable String token;
  private final @Nullable SSLContext tls;
  private final Deque<DefaultBHttpClientConnection> idle = new ConcurrentLinkedDeque<>();

  private volatile Runnable onFarewell = () -> {};

  public Endpoint(URI url, Duration timeout) {
    this(url, timeout, null, null);
  }

  public Endpoint(URI url, Duration timeout, @Nullable String token, @Nullable SSLContext tls) {
    if (url.getHost() == null || url.getPort() < 0) {
      throw new IllegalArgumentException(
          "'" + url + "' needs a host and a port, as in http://127.0.0.1:4000");
    }
    this.url = url;
    this.timeoutMillis = (int) timeout.toMillis();
    this.token = token;
    this.tls = tls;
  }

  /** Runs whenever the server ends a connection with its reply. */
  void onFarewell(Runnable listener) {
    onFarewell = listener;
  }

  public Reply post(Request request) throws IOException {
    return post(request, timeoutMillis);
  }

  /** Gives up after the usual time-out, or after this one if it is shorter. */
  Reply post(Request request, long mostMillis) throws IOException {
    var message = new BasicClassicHttpRequest("POST", request.target);
    request.headers.forEach(message::addHeader);
    message.addHeader("Content-Length", request.length);
    message.setEntity(new ByteArrayEntity(request.body, 0, request.length, null));
    return send(message, Math.clamp(mostMillis, 1, timeoutMillis));
  }

  public Reply get(String target) throws IOException {
    return send(new BasicClassicHttpRequest("GET", target), timeoutMillis);
  }

  private Reply send(BasicClassicHttpRequest message, int millis) throws IOException {
    message.addHeader("Host", url.getAuthority());
    if (token != null) {
      message.addHeader("Authorization", "Bearer " + token);
    }
    DefaultBHttpClientConnection reused = idle.pollFirst();
    DefaultBHttpClientConnection connection = reused != null ? reused : connect(millis);
    // A socket's time-out covers neither sending nor a reply that trickles in.
    var inTime =
        new CompletableFuture<Boolean>().completeOnTimeout(false, millis, TimeUnit.MILLISECONDS);
    var _ =
        inTime.thenAccept(ended -> {
          if (!ended) {
            Thread.startVirtualThread(() -> connection.close(CloseMode.IMMEDIATE));
          }
        });
    try {
      ClassicHttpResponse response =
          EXECUTOR.execute(message, connection, HttpCoreContext.create());
      Reply reply = read(response);
      if (!inTime.complete(true)) {
        return reply;
      }
      if (response.containsHeader("Connection")
          && response.getFirstHeader("Connection").getValue().equalsIgnoreCase("close")) {
        connection.close(CloseMode.IMMEDIATE);
        if (!reply.retryable()) {
          // It may be about to stop, which would leave the idle connections dead.
          close();
          onFarewell.run();
        }
      } else {
        idle.addFirst(connection);
      }
      return reply;
    } catch (IOException | HttpException failure) {
      connection.close(CloseMode.IMMEDIATE);
      if (!inTime.complete(true) || failure instanceof SocketTimeoutException) {
        throw new IOException("no reply from " + url + ": timed out", failure);
      }
      // The server has probably gone, and taken the idle connections with it.
      close();
      throw new IOException("no reply from " + url + ": " + failure.getMessage(), failure);
    }
  }

  private static Reply read(ClassicHttpResponse response) throws IOException {
    byte[] body =
        response.getEntity() == null ? new byte[0] : readAll(response.getEntity().getContent());
    var kept = new HashMap<String, List<String>>();
    for (String name : List.of(REGIONS_HEADER, RETRY_HEADER)) {
      Header header = response.getFirstHeader(name);
      if (header != null) {
        kept.put(name, List.of(header.getValue()));
      }
    }
    return new Reply(response.getCode(), HttpHeaders.of(kept, (_, _) -> true), body);
  }

  /**
   * Takes what the socket has in one go, whether or not the server states a length. Small reads
   * into a new buffer would add a tenth of a millisecond to every large answer.
   */
  private static byte[] readAll(InputStream content) throws IOException {
    byte[] buffer = requireNonNullElseGet(SPARE_BUFFERS.poll(), () -> new byte[FIRST_BUFFER_BYTES]);
    int size = content.readNBytes(buffer, 0, buffer.length);
    while (size == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.multiplyExact(size, 2));
      size += content.readNBytes(buffer, size, buffer.length - size);
    }
    byte[] body = Arrays.copyOf(buffer, size);
    if (buffer.length <= LARGEST_SPARE_BYTES) {
      SPARE_BUFFERS.offer(buffer);
    }
    return body;
  }

  private DefaultBHttpClientConnection connect(int millis) throws IOException {
    var socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(timeoutMillis);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), millis);
      var connection = new DefaultBHttpClientConnection(CONFIG);
      connection.bind(
          tls != null && url.getScheme().equals("https") ? secure(socket, tls) : socket);
      return connection;
    } catch (IOException failure) {
      socket.close();
      throw new IOException("cannot connect to " + url + ": " + failure.getMessage(), failure);
    }
  }

  private Socket secure(Socket plain, SSLContext context) throws IOException {
    var socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(plain, url.getHost(), url.getPort(), true);
    var parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  /** Closes the idle connections. */
  @Override
  public void close() {
    for (var connection = idle.poll(); connection != null; connection = idle.poll()) {
      connection.close(CloseMode.IMMEDIATE);
    }
  }
}
