package io.tallow.wire;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/** Requests that a node of any role answers. Each is safe to repeat. */
public sealed interface PeerRequest<R> extends Request<R> {
  record Ping() implements PeerRequest<Done> {}

  /** Comes back as it was sent, on a connection that probes do not share. */
  @Since(6)
  record Echo(String ballast) implements PeerRequest<Echo> {
    /** Larger than a jumbo frame. */
    public static final Echo LARGE = new Echo(" ".repeat(9_216));

    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** Asks which process an address leads to. Unlike a probe, it tells that process nothing. */
  @Since(4)
  record Identify() implements PeerRequest<Life> {}

  /**
   * Names the process.
   *
   * @param isBusyOpening it is a storage node that is opening regions, on a host that has no cores
   *     to spare
   */
  record Life(long bootId, @Since(value = 7, hint = true) boolean isBusyOpening) {}

  /** Has the receiver call another node. That node's own error comes back as the relay's. */
  record Relay(Address to, Request<?> request, long timeoutMillis) implements PeerRequest<Relayed> {
    @Override
    public boolean bulk() {
      return request.bulk();
    }

    @Override
    public boolean cancellable() {
      return request.cancellable();
    }

    @Override
    public boolean repeatable() {
      return request.repeatable();
    }
  }

  /**
   * The encoded reply, or else why the relay got none.
   *
   * @param isVoter the relay's link carries Raft, so it must be sent only pings and probes
   */
  record Relayed(
      byte[] reply,
      CallFailure.@Nullable Kind failure,
      @Since(value = 6, hint = true) boolean isVoter) {
    public Relayed(byte[] reply, CallFailure.@Nullable Kind failure) {
      this(reply, failure, false);
    }
  }
}
