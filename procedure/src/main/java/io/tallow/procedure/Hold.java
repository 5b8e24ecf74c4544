package io.tallow.procedure;

import org.jspecify.annotations.Nullable;

/**
 * An operator's rule that stops tenants' procedures before they run a step.
 *
 * @param tenant whose procedures it stops; everyone's if null
 */
public record Hold(String step, @Nullable String tenant) {
  boolean stops(Procedure<?> procedure) {
    return procedure.tenant() != null
        && (tenant == null || tenant.equals(procedure.tenant()))
        && step.equals(procedure.step().name());
  }
}
