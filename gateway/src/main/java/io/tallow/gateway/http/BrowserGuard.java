package io.tallow.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.netty.LoopbackHost;
import org.jspecify.annotations.Nullable;

/** Keeps web pages from other origins away, above all from a loopback server without tokens. */
public final class BrowserGuard {
  private final boolean localOnly;

  /** Clients all send the same Host, so it is judged only when it changes. */
  private volatile @Nullable String lastLocalHost;

  /** If {@code localOnly}, being on this machine is the only credential that clients have. */
  public BrowserGuard(boolean localOnly) {
    this.localOnly = localOnly;
  }

  void check(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    if (localOnly && (host == null || !host.equals(lastLocalHost))) {
      if (LoopbackHost.isForeign(host)) {
        throw forbid("without tokens, this server answers only as localhost or 127.0.0.1");
      }
      lastLocalHost = host;
    }
    // A proxy may change Host, but the browser's own word on the origin still holds.
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    boolean foreign =
        origin != null
            && !"same-origin".equals(headers.get("Sec-Fetch-Site"))
            && !origin.equalsIgnoreCase("http://" + host)
            && !origin.equalsIgnoreCase("https://" + host);
    if (foreign || isEmbeddedElsewhere(headers)) {
      throw forbid("pages from other origins may not use this server");
    }
  }

  /** Images and scripts are fetched without an Origin header. Following a link is harmless. */
  private static boolean isEmbeddedElsewhere(HttpHeaders headers) {
    String site = headers.get("Sec-Fetch-Site");
    return ("cross-site".equals(site) || "same-site".equals(site))
        && !"document".equals(headers.get("Sec-Fetch-Dest"));
  }

  private static TallowException forbid(String message) {
    return new TallowException(ErrorCode.FORBIDDEN, message);
  }
}
