package io.tallow.gateway.alerts;

import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One of Prometheus's Alertmanagers. The operator names them, and nothing else is ever called. */
public interface Alertmanager {
  /** Sends a JSON array of alerts. The future may complete on any thread, and fails within 5 s. */
  CompletableFuture<?> post(byte[] alerts);

  /**
   * Reads the JSON array of its firing alerts that have the label {@code database}. The reader may
   * run on any thread. The future fails within a minute.
   */
  <T> CompletableFuture<T> list(Function<InputStream, T> reader);
}
