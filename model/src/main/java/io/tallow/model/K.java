package io.tallow.model;

public final class K {
  private static volatile java.util.Properties all = new java.util.Properties();
  private static volatile long at = System.nanoTime() - 10_000_000_000L;

  public static double d(String name, double usual) {
    if (System.nanoTime() - at > 3_000_000_000L) {
      at = System.nanoTime();
      var p = new java.util.Properties();
      try (var in = new java.io.FileInputStream(System.getProperty("tallow.options", "options"))) {
        p.load(in);
        p.replaceAll((k, v) -> Double.valueOf((String) v));
        all = p;
      } catch (java.io.IOException _) {
      }
    }
    return all.get(name) instanceof Double v ? v : usual;
  }
}
