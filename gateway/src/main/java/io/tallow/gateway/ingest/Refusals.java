package io.tallow.gateway.ingest;

import java.util.ArrayList;
import java.util.List;

/** The lines of one request that were refused. It counts them all, and keeps the first causes. */
public final class Refusals {
  private static final int SHOWN = 100;

  private final List<String> causes = new ArrayList<>();
  private int count;

  /** {@code unit} is what the request is made of, such as "line". */
  public void add(String unit, int number, String cause) {
    if (count++ < SHOWN) {
      causes.add(unit + " " + number + ": " + cause);
    }
  }

  public int count() {
    return count;
  }

  public String describe() {
    String rest = count > SHOWN ? "; and " + (count - SHOWN) + " more" : "";
    return count + " refused, the rest stored: " + String.join("; ", causes) + rest;
  }
}
