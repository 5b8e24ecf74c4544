package io.tallow.procedure;

/** Why a procedure did not succeed. The codes are the application's, apart from the two here. */
public record Failure(String code, String message) {
  public static final String CANCELLED = "CANCELLED";
  public static final String INTERNAL = "INTERNAL";
}
