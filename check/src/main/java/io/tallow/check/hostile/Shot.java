package io.tallow.check.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * One HTTP request.
 *
 * @param shape says what is in it, for the log of the run
 */
record Shot(String shape, String path, @Nullable String encoding, byte[] body) {
  static Shot sql(String shape, String statement) {
    return new Shot(shape, "/sql", null, statement.getBytes(UTF_8));
  }
}
