package io.tallow.gateway.security;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.Token;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client. Its rights are looked up at each use, so dropping a token ends open sessions too. */
public final class Principal {
  private static final long ALERTS_ID = -1;

  private static final Token ROOT =
      new Token(0, "root", Token.ALL_DATABASES, Token.Right.ADMIN, "");

  /** A client of an endpoint that asks for no credentials. It may do nothing. */
  public static final Principal ANONYMOUS = new Principal(() -> Catalog.EMPTY, "");

  private final Supplier<Catalog> catalog;
  private final @Nullable String tokenHash;

  /** What a client without a token's hash may do. */
  private final Token builtIn;

  /** Without a token's hash, the client has every right. */
  Principal(Supplier<Catalog> catalog, @Nullable String tokenHash) {
    this(catalog, tokenHash, ROOT);
  }

  private Principal(Supplier<Catalog> catalog, @Nullable String tokenHash, Token builtIn) {
    this.builtIn = builtIn;
    this.catalog = catalog;
    this.tokenHash = tokenHash;
  }

  /**
   * A database's alerts. They act for the database and not for their author, so dropping a token
   * silences no alarm, and an operator's alert reads no other tenant.
   */
  public static Principal ofAlerts(Supplier<Catalog> catalog, long databaseId, Token.Right right) {
    return new Principal(catalog, null, new Token(ALERTS_ID, "(alerts)", databaseId, right, ""));
  }

  public boolean isOfAlerts() {
    return builtIn.id() == ALERTS_ID;
  }

  /** Says nothing of whether the database exists, unless it is the client's own. */
  public void require(String database, Access access) {
    if (!may(database, access)) {
      String action =
          switch (access) {
            case READ -> "read";
            case WRITE -> "write to";
            case ADMIN -> "administer";
            case OWN -> "create, alter or drop";
          };
      throw new TallowException(
          ErrorCode.FORBIDDEN, "this token may not " + action + " that database");
    }
  }

  public boolean may(String database, Access access) {
    Token token = token();
    boolean covered = token.databaseId() == Token.ALL_DATABASES || database.equals(ownDatabase());
    return covered && grants(token, access);
  }

  /** Whether the client has this access to all databases, and so to the cluster itself. */
  public boolean mayEverywhere(Access access) {
    Token token = token();
    return token.databaseId() == Token.ALL_DATABASES && grants(token, access);
  }

  public void requireClusterAdmin() {
    if (!mayEverywhere(Access.ADMIN)) {
      throw new TallowException(ErrorCode.FORBIDDEN, "this needs an admin token for all databases");
    }
  }

  /** The one database that the token is for, or null if it is for all. */
  public @Nullable String ownDatabase() {
    long id = token().databaseId();
    if (id == Token.ALL_DATABASES) {
      return null;
    }
    String name = catalog.get().databaseNames().get(id);
    if (name == null) {
      throw new TallowException(ErrorCode.UNAUTHENTICATED, "the token's database was dropped");
    }
    return name;
  }

  /** False once the token has been dropped, by itself or with its database. */
  public boolean hasToken() {
    return tokenHash == null || catalog.get().tokensByHash().containsKey(tokenHash);
  }

  /** Throws UNAUTHENTICATED once the token or its database has been dropped. */
  public void requireValid() {
    ownDatabase();
  }

  /** Whose share of the gateway a request uses. A tenant cannot pose as another. */
  public String tenant(@Nullable String namedDatabase) {
    String own = ownDatabase();
    return own != null ? own : Objects.requireNonNullElse(namedDatabase, "");
  }

  /** The client's token, which is the root token if it needs none. */
  public Token token() {
    Token token = tokenHash == null ? builtIn : catalog.get().tokensByHash().get(tokenHash);
    if (token == null) {
      throw new TallowException(ErrorCode.UNAUTHENTICATED, "the token is not valid");
    }
    return token;
  }

  /** A write token cannot read, since collectors sit in exposed places. */
  private static boolean grants(Token token, Access access) {
    return switch (token.right()) {
      case READ -> access == Access.READ;
      case WRITE -> access == Access.WRITE;
      case ADMIN -> access != Access.OWN || token.databaseId() == Token.ALL_DATABASES;
    };
  }
}
