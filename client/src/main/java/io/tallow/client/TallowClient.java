package io.tallow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Talks to one gateway over HTTP. Immutable, thread-safe and cheap to derive from.
 *
 * <p>{@link #write} and {@link #sql} send exactly once and return any status. They throw
 * ConnectException when the request surely never left, and another IOException when the outcome is
 * unknown. {@link #execute} and {@link #store} retry temporary failures and throw on errors.
 */
public final class TallowClient {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(10);

  /** A gateway has a minute to produce each page of a result. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(75);

  private static final HttpClient SHARED = newHttpClient().build();

  private final HttpClient http;
  private final URI url;
  private final Duration timeout;
  private final Map<String, String> headers;
  private final @Nullable IdempotencyKey key;

  /** Whether a doubted URL has proved right. Derived clients share it. */
  private final AtomicBoolean hasAnswered;

  public TallowClient(URI url) {
    this(SHARED, url, Duration.ofSeconds(60), Map.of(), null, new AtomicBoolean());
  }

  private TallowClient(
      HttpClient http,
      URI url,
      Duration timeout,
      Map<String, String> headers,
      @Nullable IdempotencyKey key,
      AtomicBoolean hasAnswered) {
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "'" + url + "' is not a gateway's URL; give one such as http://127.0.0.1:4000");
    }
    this.http = http;
    this.url = url;
    this.timeout = timeout;
    this.headers = headers;
    this.key = key;
    this.hasAnswered = hasAnswered;
  }

  public URI url() {
    return url;
  }

  public TallowClient withTimeout(Duration timeout) {
    return new TallowClient(http, url, timeout, headers, key, hasAnswered);
  }

  public TallowClient withHeader(String name, String value) {
    var extended = new HashMap<>(headers);
    extended.put(name, value);
    return new TallowClient(http, url, timeout, Map.copyOf(extended), key, hasAnswered);
  }

  /**
   * For one change, which takes effect once however often it is repeated. A late repeat is refused.
   */
  public TallowClient withNewKey() {
    return new TallowClient(
        http, url, timeout, headers, new IdempotencyKey(InstantSource.system()), hasAnswered);
  }

  public TallowClient withToken(@Nullable String token) {
    return token == null ? this : withHeader("Authorization", "Bearer " + token);
  }

  public TallowClient withTls(SSLContext context) {
    return new TallowClient(
        newHttpClient().sslContext(context).build(), url, timeout, headers, key, hasAnswered);
  }

  /**
   * For a URL that a person typed. The client gives up soon on one that looks wrong, and says why,
   * where a load would keep trying. Once it has had an answer, it waits for a restart too.
   */
  TallowClient doubtingItsUrl(@Nullable SSLContext context) {
    HttpClient.Builder builder = newHttpClient().connectTimeout(CONNECT_LIMIT);
    if (context != null) {
      builder.sslContext(context);
    }
    return new TallowClient(builder.build(), url, timeout, headers, key, new AtomicBoolean());
  }

  /** Sends line protocol with times in nanoseconds. */
  public Reply write(String database, String lines) throws IOException {
    return write(database, "ns", lines.getBytes(UTF_8));
  }

  public Reply write(String database, String precision, byte[] lines) throws IOException {
    return post("/write?db=" + encode(database) + "&precision=" + encode(precision), lines);
  }

  public Reply sql(@Nullable String database, String statement) throws IOException {
    String target = database == null ? "/sql" : "/sql?db=" + encode(database);
    return post(target, statement.getBytes(UTF_8));
  }

  /** As {@link #sql}, but the answer stays unread from its headers until {@code pause} returns. */
  public Reply sqlWithPause(String database, String statement, Runnable pause) throws IOException {
    HttpRequest query =
        request("/sql?db=" + encode(database)).POST(BodyPublishers.ofString(statement)).build();
    try {
      HttpResponse<InputStream> response = http.send(query, BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        pause.run();
        return new Reply(response.statusCode(), response.headers(), body.readAllBytes());
      }
    } catch (InterruptedException interrupted) {
      throw Pause.interrupted();
    }
  }

  /**
   * Runs a statement to its end, so that it takes effect at most once. A query or a schema change
   * is repeated through any temporary failure. Anything else is repeated only if the gateway says
   * that this is safe, and goes without a key, so that it needs no coordinator.
   */
  public Rows execute(@Nullable String database, String statement) throws IOException {
    return replyTo(database, statement).rows();
  }

  /** As {@link #execute}, but returns the last reply, of any status. */
  public Reply replyTo(@Nullable String database, String statement) throws IOException {
    Retries.Kind kind = Sql.retriesOf(statement);
    TallowClient sender = kind == Retries.Kind.KEYED ? withNewKey() : this;
    return new Retries(kind).of(() -> sender.sql(database, statement));
  }

  /** Writes line protocol with times in nanoseconds, and returns once all of it is durable. */
  public void store(String database, String lines) throws IOException {
    retrying(() -> write(database, lines)).orThrow();
  }

  public Reply get(String target) throws IOException {
    return send(request(target).GET());
  }

  public Reply post(String target, byte[] body) throws IOException {
    return send(request(target).POST(BodyPublishers.ofByteArray(body)));
  }

  /**
   * Hands the body of a successful reply to a sink, no faster than that takes it. If the sink
   * throws an UncheckedIOException, this throws it too.
   */
  public Reply post(String target, byte[] body, Consumer<byte[]> sink) throws IOException {
    return send(request(target).POST(BodyPublishers.ofByteArray(body)), sink);
  }

  /** One try at a request. */
  public interface Attempt {
    Reply send() throws IOException;
  }

  /**
   * Repeats a request through 503s and lost replies for up to a minute. A refused connection ends
   * it at once, since that usually means a wrong URL, unless {@link #doubtingItsUrl} knows better.
   */
  public static Reply retrying(Attempt attempt) throws IOException {
    return new Retries(Retries.Kind.REPEATABLE).of(attempt);
  }

  private HttpRequest.Builder request(String target) {
    URI address = URI.create(url.toString().replaceAll("/+$", "") + target);
    HttpRequest.Builder request = HttpRequest.newBuilder(address).timeout(timeout);
    headers.forEach(request::header);
    if (key != null) {
      key.addTo(request);
    }
    return request;
  }

  private Reply send(HttpRequest.Builder request) throws IOException {
    return send(request, null);
  }

  private Reply send(HttpRequest.Builder request, @Nullable Consumer<byte[]> sink)
      throws IOException {
    try {
      Duration silence = Collections.min(List.of(timeout, LONGEST_SILENCE));
      HttpResponse<byte[]> response =
          http.send(
              request.build(),
              head -> {
                hasAnswered.set(true);
                return new WatchedBody(silence, head.statusCode() == 200 ? sink : null);
              });
      return new Reply(response.statusCode(), response.headers(), response.body());
    } catch (ConnectException refused) {
      if (doubtsItsUrl() && hasAnswered.get()) {
        throw new GatewayAwayException(url + " has stopped taking connections", refused);
      }
      String advice = isUnknownName(refused) ? ": unknown host" : "; is Tallow running there?";
      var named = new ConnectException("cannot connect to " + url + advice);
      named.initCause(refused);
      throw named;
    } catch (IOException failure) {
      if (sink != null && failure.getCause() instanceof UncheckedIOException ofSink) {
        throw ofSink;
      }
      throw doubtsItsUrl() ? explained(failure) : failure;
    } catch (InterruptedException interrupted) {
      throw Pause.interrupted();
    }
  }

  private boolean doubtsItsUrl() {
    return http.connectTimeout().isPresent();
  }

  private IOException explained(IOException failure) {
    if (hasAnswered.get()) {
      return failure instanceof SSLException
          ? new IOException(failure.getMessage(), failure)
          : failure;
    }
    return switch (failure) {
      case HttpConnectTimeoutException _ -> WrongGatewayException.silent(url, failure);
      case HttpTimeoutException _ -> failure;
      case SSLException tls -> WrongGatewayException.ofTls(url, tls);
      default -> hangsUpOnPlainHttp() ? WrongGatewayException.hangsUp(url, failure) : failure;
    };
  }

  /** Tells a port that speaks TLS from a gateway that has just died, which refuses connections. */
  private boolean hangsUpOnPlainHttp() {
    if (!url.getScheme().equals("http")) {
      return false;
    }
    try {
      Pause.sleep(Retries.PAUSE);
      new TallowClient(url).withTimeout(CONNECT_LIMIT).get("/ping");
      return false;
    } catch (ConnectException | HttpTimeoutException | InterruptedIOException _) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private static boolean isUnknownName(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof UnresolvedAddressException || isUnknownName(failure.getCause()));
  }

  private static HttpClient.Builder newHttpClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
  }

  private static String encode(String parameter) {
    return URLEncoder.encode(parameter, UTF_8);
  }
}
