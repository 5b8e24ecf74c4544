package io.tallow.wire.netty;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Guards servers whose only credential is being on this machine. A web page whose name was pointed
 * at 127.0.0.1 can reach them, but still sends that name as its Host.
 */
public final class LoopbackHost {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost\\.?|127(\\.\\d{1,3}){3}|\\[::1\\])(:\\d+)?");

  private LoopbackHost() {}

  /** Browsers always send the header, so a request without it is not foreign. */
  public static boolean isForeign(@Nullable String hostHeader) {
    return hostHeader != null && !LOOPBACK.matcher(hostHeader).matches();
  }
}
