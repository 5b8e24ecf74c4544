package io.tallow.coordinator.state;

import java.util.function.LongConsumer;

/**
 * Hears which databases, tables, regions, leases and tokens a change affects, by id. The change may
 * not be fully applied yet, so a listener should only take note.
 *
 * @param onTouched a region or a lease has changed in any way, or a table's orders have
 * @param onPublished what gateways should know of something has changed
 */
public record Observer(LongConsumer onTouched, LongConsumer onPublished) {
  void touched(long id) {
    onTouched.accept(id);
  }

  void published(long id) {
    onPublished.accept(id);
  }
}
