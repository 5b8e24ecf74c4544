package io.tallow.client;

/** Quoting, so that names and values stay text inside a statement. */
public final class Sql {
  private Sql() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
