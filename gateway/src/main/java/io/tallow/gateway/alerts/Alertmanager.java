package io.tallow.gateway.alerts;

import java.io.InputStream;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * One of Prometheus's Alertmanagers. The operator names them, and nothing else is ever called. Each
 * reply has a <em>date</em>: the time on the Alertmanager's clock, rounded down to a second.
 */
public interface Alertmanager {
  /**
   * Sends a JSON array of alerts, and gives the date. The future may complete on any thread, and
   * fails within 5 s.
   */
  CompletableFuture<Instant> post(byte[] alerts);

  /**
   * Reads the JSON array of its firing alerts that have the label {@code database}. The reader gets
   * the date too, and may run on any thread. The future fails within a minute.
   */
  <T> CompletableFuture<T> list(BiFunction<InputStream, Instant, T> reader);
}
