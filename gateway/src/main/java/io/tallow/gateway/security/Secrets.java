package io.tallow.gateway.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Makes tokens' secrets, and the hashes that are stored instead of them. */
public final class Secrets {
  private static final int RANDOM_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Finding a digest costs several times as much as hashing a token. */
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(Secrets::newDigest);

  private Secrets() {}

  public static String create() {
    byte[] bytes = new byte[RANDOM_BYTES];
    RANDOM.nextBytes(bytes);
    return "tallow_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** A secret has 256 random bits, so a fast hash without salt gives nothing away. */
  public static String hash(String secret) {
    return HexFormat.of().formatHex(DIGESTS.get().digest(secret.getBytes(UTF_8)));
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
