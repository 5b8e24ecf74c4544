package io.tallow.gateway.routing;

import io.tallow.model.TallowException;
import io.tallow.wire.Caller;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Calls storage nodes, and notices those that this gateway cannot reach. Silence alone proves
 * nothing, since a scan may be slow, so a silent node is sent an empty write as a ping.
 */
final class StorageNodes {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final long PING_AFTER_NANOS = Duration.ofMillis(400).toNanos();
  private static final long UNREACHABLE_AFTER_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration PING_LIMIT = Duration.ofSeconds(2);
  private static final long FORGET_AFTER_NANOS = Duration.ofSeconds(5).toNanos();
  private static final StorageRequest.Write PING = new StorageRequest.Write(List.of(), Caller.NONE);

  /** A node that owes an answer. */
  private static final class Contact {
    int outstanding;
    long lastNeeded;
    long silentSince;
    boolean failing;
  }

  private final Loop loop;
  private final Network network;
  private final Map<NodeIdentity, Contact> contacts = new LinkedHashMap<>();
  private boolean checking;

  StorageNodes(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  <R> CompletableFuture<R> call(NodeIdentity node, StorageRequest<R> request, Duration timeout) {
    Contact contact = contacts.computeIfAbsent(node, _ -> new Contact());
    contact.lastNeeded = loop.nanoTime();
    if (contact.outstanding++ == 0 && !contact.failing) {
      contact.silentSince = contact.lastNeeded;
    }
    checkLater();
    CompletableFuture<R> reply = network.call(node.address(), request, timeout);
    reply.whenComplete((_, failure) -> {
      contact.outstanding--;
      record(contact, failure);
    });
    return reply;
  }

  boolean isUnreachable(NodeIdentity node) {
    Contact contact = contacts.get(node);
    return contact != null && silence(contact) > UNREACHABLE_AFTER_NANOS;
  }

  private long silence(Contact contact) {
    return contact.outstanding > 0 || contact.failing ? loop.nanoTime() - contact.silentSince : 0;
  }

  private void record(Contact contact, @Nullable Throwable failure) {
    contact.failing =
        failure != null && !(TallowException.unwrap(failure) instanceof TallowException);
    if (!contact.failing) {
      contact.silentSince = loop.nanoTime();
    }
  }

  private void checkLater() {
    if (!checking && !contacts.isEmpty()) {
      checking = true;
      loop.schedule(CHECK_PERIOD, this::check);
    }
  }

  private void check() {
    checking = false;
    long now = loop.nanoTime();
    contacts.values().removeIf(c -> c.outstanding == 0 && now - c.lastNeeded > FORGET_AFTER_NANOS);
    contacts.forEach((node, contact) -> {
      if (silence(contact) > PING_AFTER_NANOS) {
        network.call(node.address(), PING, PING_LIMIT).thenRun(() -> record(contact, null));
      }
    });
    checkLater();
  }
}
