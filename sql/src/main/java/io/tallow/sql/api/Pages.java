package io.tallow.sql.api;

import java.util.concurrent.CompletableFuture;

/** Rows that are pulled a page at a time. It holds no resources, so it may simply be dropped. */
@FunctionalInterface
public interface Pages {
  /** Call again only after the previous page has arrived and was not the last. */
  CompletableFuture<Page> next();
}
