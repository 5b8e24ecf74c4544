package io.tallow.gateway.http;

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

  void check(RequestHead head, @Nullable String host) {
    if (localOnly && (host == null || !host.equals(lastLocalHost))) {
      if (LoopbackHost.isForeign(host)) {
        throw forbid("without tokens, this server answers only as localhost or 127.0.0.1");
      }
      lastLocalHost = host;
    }
    // A proxy may change Host, but the browser's own word on the origin still holds.
    String origin = head.header("Origin");
    boolean foreign =
        origin != null
            && !"same-origin".equals(head.header("Sec-Fetch-Site"))
            && !origin.equalsIgnoreCase("http://" + host)
            && !origin.equalsIgnoreCase("https://" + host);
    if (foreign || isEmbeddedElsewhere(head)) {
      throw forbid("pages from other origins may not use this server");
    }
  }

  /** Images and scripts are fetched without an Origin header. Following a link is harmless. */
  private static boolean isEmbeddedElsewhere(RequestHead head) {
    String site = head.header("Sec-Fetch-Site");
    return ("cross-site".equals(site) || "same-site".equals(site))
        && !"document".equals(head.header("Sec-Fetch-Dest"));
  }

  private static TallowException forbid(String message) {
    return new TallowException(ErrorCode.FORBIDDEN, message);
  }
}
