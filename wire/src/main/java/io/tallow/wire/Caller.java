package io.tallow.wire;

/**
 * Who waits for a request to a storage node, and for how long. Times count from its arrival, so no
 * two clocks are compared.
 *
 * @param tenant whose share of the node it uses
 * @param id the client's request, as {@code system.queries} lists it
 * @param millisLeft after this, nobody wants the answer
 * @param waitMillis how much of that it may spend waiting for a region, a disk or a coordinator
 */
public record Caller(String tenant, long id, int millisLeft, int waitMillis) {
  /** For a request that no client waits for. */
  public static final Caller NONE = new Caller("", 0, 60_000, 60_000);
}
