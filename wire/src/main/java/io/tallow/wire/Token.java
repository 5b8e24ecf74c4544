package io.tallow.wire;

/**
 * A credential, as the catalog keeps it. The secret itself is never stored.
 *
 * @param databaseId the one database that it is good for, or {@link #ALL_DATABASES}
 * @param hash what the gateway derives from the secret
 */
public record Token(long id, String name, long databaseId, Right right, String hash) {
  public static final long ALL_DATABASES = 0;

  /** Stored by name. */
  public enum Right {
    READ,
    WRITE,
    ADMIN
  }
}
