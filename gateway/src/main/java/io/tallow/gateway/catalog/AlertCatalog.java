package io.tallow.gateway.catalog;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.Alert;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CatalogDelta.Evaluator;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The alerts by their ids, and the gateways that share them. It is immutable. */
public record AlertCatalog(Map<Long, Alert> byId, List<Evaluator> evaluators) {
  static final AlertCatalog EMPTY = new AlertCatalog(Map.of(), List.of());

  /** Returns this very object if the delta says nothing about alerts. */
  AlertCatalog after(CatalogDelta delta) {
    if (!delta.complete()
        && delta.alerts().isEmpty()
        && delta.evaluators() == null
        && delta.removed().stream().noneMatch(byId::containsKey)) {
      return this;
    }
    Map<Long, Alert> next = new LinkedHashMap<>(delta.complete() ? Map.of() : byId);
    delta.alerts().forEach(alert -> next.put(alert.id(), alert));
    delta.removed().forEach(next::remove);
    return new AlertCatalog(
        Collections.unmodifiableMap(next), requireNonNullElse(delta.evaluators(), evaluators));
  }
}
