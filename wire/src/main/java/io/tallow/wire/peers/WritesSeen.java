package io.tallow.wire.peers;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.PeerRequest.Numbered;
import io.tallow.wire.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Lets each write of a 0.4.0 gateway through once, however many copies of it arrive (S9). */
final class WritesSeen {
  /** Never forgotten, since a copy may be on its way for any length of time. */
  private static final class Sender {
    final NavigableMap<Long, CompletableFuture<?>> replies = new TreeMap<>();
    long settledBefore;
  }

  private final Map<Long, Sender> senders = new HashMap<>();

  CompletableFuture<?> once(Numbered numbered, Network.Handler node) {
    Sender sender = senders.computeIfAbsent(numbered.sender(), _ -> new Sender());
    sender.settledBefore = Math.max(sender.settledBefore, numbered.settledBefore());
    while (!sender.replies.isEmpty() && sender.replies.firstKey() < sender.settledBefore) {
      sender.replies.pollFirstEntry();
    }
    if (numbered.serial() < sender.settledBefore) {
      return CompletableFuture.failedFuture(
          new TallowException(ErrorCode.UNAVAILABLE, "the sender no longer waits for this write"));
    }
    return sender.replies.computeIfAbsent(numbered.serial(), _ -> handle(numbered, node));
  }

  private static CompletableFuture<?> handle(Numbered numbered, Network.Handler node) {
    try {
      return node.handle(numbered.write());
    } catch (TallowException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }
}
