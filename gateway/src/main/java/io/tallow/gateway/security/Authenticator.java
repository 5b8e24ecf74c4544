package io.tallow.gateway.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a secret into a {@link Principal}. Use it on the mirror's loop. */
public final class Authenticator {
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

  private final CatalogMirror mirror;
  private final @Nullable String rootHash;
  private final Principal root;

  /** A gateway's first catalog may come from a follower that has missed the drop of a token. */
  private volatile boolean confirmedOnce;

  /** Without a root token, everyone has every right. */
  public Authenticator(CatalogMirror mirror, @Nullable String rootToken) {
    this.mirror = mirror;
    this.rootHash = rootToken == null ? null : Secrets.hash(rootToken);
    this.root = new Principal(mirror::current, null);
  }

  /** Confirms the catalog ahead of the first token, since the coordinators may be away by then. */
  public void start(Loop loop) {
    if (needsToken()) {
      confirmed()
          .whenComplete((_, failure) -> {
            if (failure != null) {
              loop.schedule(PAUSE_AFTER_FAILURE, () -> start(loop));
            }
          });
    }
  }

  private CompletableFuture<Catalog> confirmed() {
    return mirror.confirmed().whenComplete((_, failure) -> confirmedOnce |= failure == null);
  }

  public boolean needsToken() {
    return rootHash != null;
  }

  /** Whether it can admit a tenant without asking a leader. Any thread may ask. */
  public boolean isReady() {
    return confirmedOnce || !needsToken();
  }

  /** Only hashes are compared, so the time that it takes reveals nothing of a secret. */
  public CompletableFuture<Principal> authenticate(@Nullable String secret) {
    if (rootHash == null) {
      return completedFuture(root);
    }
    if (secret == null || secret.isEmpty()) {
      return failedFuture(new TallowException(ErrorCode.UNAUTHENTICATED, "a token is required"));
    }
    String hash = Secrets.hash(secret);
    if (hash.equals(rootHash)) {
      return completedFuture(root);
    }
    if (confirmedOnce && mirror.current().tokensByHash().containsKey(hash)) {
      return completedFuture(new Principal(mirror::current, hash));
    }
    // The token may be newer than the mirror, and collectors drop their batch on a 401.
    return confirmed()
        .thenApply(catalog -> {
          if (!catalog.tokensByHash().containsKey(hash)) {
            throw new TallowException(ErrorCode.UNAUTHENTICATED, "the token is not valid");
          }
          return new Principal(mirror::current, hash);
        });
  }
}
