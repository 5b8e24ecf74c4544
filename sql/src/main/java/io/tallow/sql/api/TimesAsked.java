package io.tallow.sql.api;

/** The first and the last stored time that a query asks for. An open end is a long's extreme. */
public record TimesAsked(long first, long last) {
  public static final TimesAsked ALL = new TimesAsked(Long.MIN_VALUE, Long.MAX_VALUE);
}
