package io.tallow.gateway.query;

import static java.util.Objects.requireNonNullElse;

import io.tallow.gateway.security.Principal;
import io.tallow.gateway.security.Secrets;
import io.tallow.wire.Token;
import org.jspecify.annotations.Nullable;

/**
 * What a client asked, and who it was then.
 *
 * @param database the one that the request or the connection names, or else the token's
 */
record Origin(Principal principal, Token token, @Nullable String database, String text) {
  private static final int SHOWN_CHARACTERS = 1024;

  Origin(Principal principal, @Nullable String database, String text) {
    this(
        principal,
        principal.token(),
        principal.ownDatabase() == null ? database : principal.ownDatabase(),
        text);
  }

  String tenant() {
    return requireNonNullElse(database, "");
  }

  /** Whose turns it takes. Alerts have their own, so a tenant's dashboards cannot starve them. */
  String line() {
    return principal.isOfAlerts() ? tenant() + " (alerts)" : tenant();
  }

  /** A token for all databases may name any of them, so no tenant sees its statements. */
  boolean isVisibleTo(long databaseId) {
    return databaseId == Token.ALL_DATABASES || databaseId == token.databaseId();
  }

  String beginning() {
    return text.length() <= SHOWN_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(SHOWN_CHARACTERS - 1, 1)) + "...";
  }

  String hash() {
    return Secrets.hash(tenant() + "\n" + text.strip());
  }
}
