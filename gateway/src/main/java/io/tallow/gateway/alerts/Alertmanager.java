package io.tallow.gateway.alerts;

import java.util.concurrent.CompletableFuture;

/** One of Prometheus's Alertmanagers. The operator names them, and nothing else is ever called. */
public interface Alertmanager {
  /** Sends a JSON array of alerts. The future may complete on any thread, and fails within 5 s. */
  CompletableFuture<?> post(byte[] alerts);
}
