package io.tallow.sql.api;

/**
 * A region is ahead of the version that a request was planned against, or the table is gone. The
 * backend raises it after its catalog has caught up, and the whole statement is planned again (S5).
 */
public final class StaleSchemaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StaleSchemaException() {
    super("the table changed while the statement ran", null, false, false);
  }
}
