package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Netty's decoder is the reference for what a request means, and for where it ends. */
class RequestParsingTest {
  private static final String MALFORMED = "malformed";
  private static final String POST = "POST /write?db=a HTTP/1.1\r\nHost: b\r\n";
  private static final String CHUNKED = POST + "Transfer-Encoding: chunked\r\n\r\n";
  private static final List<String> VALID =
      List.of(
          "GET /ping HTTP/1.1\r\n\r\n",
          "\r\nGET /p%20\u00e9 HTTP/1.0\r\nconnection: TE, Keep-Alive\r\nHOST:\t a \u00e9 \r\nhost: c\r\n\r\n",
          POST + "Content-Length: 12\r\nExpect: 100-continue\r\nEmpty:\r\n\r\nm v=1\r\n\r\nabc",
          POST + "Connection: a\r\nConnection: close\r\ncontent-length: 0\r\n\r\n",
          CHUNKED + "0\r\n\r\n",
          CHUNKED + "00A\r\n0123\r\n6789\r\n1\r\nx\r\n0\r\n\r\n");

  @Test
  void requestsMeanTheSameHoweverTheyAreCut() {
    String stream =
        String.join("", VALID) + CHUNKED + "1;a=\"b\"\r\nx\r\n0\r\nA: b\r\n\r\n" + VALID.getFirst();
    assertThat(byNetty(stream)).hasSize(VALID.size() + 2).doesNotContain(MALFORMED);

    for (int piece = 1; piece <= stream.length(); piece++) {
      assertThat(parse(stream, piece)).isEqualTo(byNetty(stream));
    }
  }

  @Test
  void aDamagedRequestIsRefusedOrMeansTheSame() {
    var random = new Random(1);
    String signs = "\r\n\r\n \t:;,019aF-+\0\u007f\u00e9";
    int taken = 0;
    for (int attempt = 0; attempt < 20_000; attempt++) {
      var request = new StringBuilder(VALID.get(attempt % VALID.size()));
      for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
        int at = random.nextInt(request.length());
        int sign = random.nextInt(signs.length());
        request.replace(
            at, at + random.nextInt(2), signs.substring(sign, sign + random.nextInt(2)));
      }
      String stream = request + VALID.getFirst();
      List<String> ours = parse(stream, 1 + random.nextInt(100));
      List<String> theirs = byNetty(stream);
      // Netty also checks chunks' extensions, which are only skipped here.
      for (int i = 0; i < ours.size() && !ours.get(i).equals(MALFORMED); i++) {
        if (i < theirs.size()
            && theirs.get(i).equals(MALFORMED)
            && stream.matches("(?si).*\\n[0-9a-f]+;.*")) {
          break;
        }
        assertThat(theirs)
            .as(stream)
            .hasSizeGreaterThan(i)
            .element(i)
            .as(stream)
            .isEqualTo(ours.get(i));
        taken++;
      }
    }
    assertThat(taken).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET / HTTP/1.1\n\n",
        "GET /a b HTTP/1.1\r\n\r\n",
        "PRI * HTTP/2.0\r\n\r\n",
        POST + " folded\r\n\r\n",
        POST + "Content-Length : 1\r\n\r\nx",
        POST + "Content-Length: +1\r\n\r\nx",
        POST + "Content-Length: 18446744073709551617\r\n\r\nx",
        POST + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nxx",
        POST + "A: b\rContent-Length: 1\r\n\r\nx",
        POST + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        POST + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
        CHUNKED + "1;a\nx\r\n0\r\n\r\n",
        CHUNKED + "1\r\nxy\r\n0\r\n\r\n",
        CHUNKED + "1 1\r\nx\r\n0\r\n\r\n",
        CHUNKED + "\r\n\r\n",
        CHUNKED + "10000000000000001\r\nx\r\n0\r\n\r\n"
      })
  void whatAProxyCouldReadDifferentlyIsRefused(String request) {
    assertThat(parse(request, 7)).containsExactly(MALFORMED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /", POST + "A: ", CHUNKED + "1;", CHUNKED + "0\r\nA: "})
  void noLineGoesOnForEver(String beginning) {
    assertThat(parse(beginning + "x".repeat(16_000), 999)).isEmpty();
    assertThat(parse(beginning + "x".repeat(17_000), 999)).containsExactly(MALFORMED);
  }

  private static List<String> parse(String stream, int piece) {
    byte[] bytes = stream.getBytes(ISO_8859_1);
    List<String> requests = new ArrayList<>();
    try {
      for (int next = 0; ; ) {
        var head = new RequestHead();
        while (!head.isComplete() && next < bytes.length) {
          next = head.read(bytes, next, Math.min(bytes.length, next + piece));
        }
        if (!head.isComplete()) {
          return requests;
        }
        var framing = new BodyFraming(head);
        var body = new StringBuilder();
        while (!framing.hasEnded() && next < bytes.length) {
          int end = Math.min(bytes.length, next + piece);
          next = framing.skipToContent(bytes, next, end);
          int count = (int) Math.min(framing.contentLeft(), end - next);
          framing.tookContent(count);
          body.append(stream, next, next + count);
          next += count;
        }
        if (framing.hasEnded()) {
          requests.add(
              describe(head.method(), head.target(), head.header("Host"), head.keepsAlive(), body));
        }
      }
    } catch (MalformedRequest _) {
      requests.add(MALFORMED);
      return requests;
    }
  }

  private static List<String> byNetty(String stream) {
    var channel = new EmbeddedChannel(new HttpRequestDecoder());
    channel.writeInbound(Unpooled.copiedBuffer(stream, ISO_8859_1));
    List<String> requests = new ArrayList<>();
    HttpRequest head = null;
    var body = new StringBuilder();
    for (HttpObject part = channel.readInbound(); part != null; part = channel.readInbound()) {
      if (part.decoderResult().isFailure()) {
        requests.add(MALFORMED);
      } else if (part instanceof HttpRequest request) {
        head = request;
        body.setLength(0);
      } else if (part instanceof HttpContent content) {
        body.append(content.content().toString(ISO_8859_1));
        if (content instanceof LastHttpContent) {
          requests.add(
              describe(
                  head.method(),
                  head.uri(),
                  head.headers().get("Host"),
                  HttpUtil.isKeepAlive(head),
                  body));
        }
      }
    }
    return requests;
  }

  private static String describe(Object... parts) {
    return Arrays.toString(parts);
  }
}
