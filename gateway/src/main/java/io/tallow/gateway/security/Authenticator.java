package io.tallow.gateway.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a secret into a {@link Principal}. Use it on the mirror's loop. */
public final class Authenticator {
  private final CatalogMirror mirror;
  private final @Nullable String rootHash;
  private final Principal root;

  /** Without a root token, everyone has every right. */
  public Authenticator(CatalogMirror mirror, @Nullable String rootToken) {
    this.mirror = mirror;
    this.rootHash = rootToken == null ? null : Secrets.hash(rootToken);
    this.root = new Principal(mirror::current, null);
  }

  public boolean needsToken() {
    return rootHash != null;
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
    if (mirror.current().tokensByHash().containsKey(hash)) {
      return completedFuture(new Principal(mirror::current, hash));
    }
    // The token may be newer than the mirror, and collectors drop their batch on a 401.
    return mirror
        .confirmed()
        .thenApply(catalog -> {
          if (!catalog.tokensByHash().containsKey(hash)) {
            throw new TallowException(ErrorCode.UNAUTHENTICATED, "the token is not valid");
          }
          return new Principal(mirror::current, hash);
        });
  }
}
