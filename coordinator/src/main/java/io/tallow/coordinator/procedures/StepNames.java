package io.tallow.coordinator.procedures;

import java.util.Locale;

/** Derives the names that operators see from the names of step records. */
final class StepNames {
  private static final ClassValue<String> NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          return type.getSimpleName().replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
        }
      };

  private StepNames() {}

  static String of(Class<?> step) {
    return NAMES.get(step);
  }
}
