package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Type;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** What FROM stands for: a measurement or a subquery. */
sealed interface Input permits Measurement, Selection {

  /** Gives ANY for a name that it lacks. */
  Type typeOf(String name);

  /** Refuses a name that is no field or tag, if it must not pass for a missing one. */
  void checkUnknown(String name);

  /** Adds what a wildcard stands for. */
  void addColumns(Map<String, Type> fields, Set<String> tags);

  /** The names of its measurements. Rows of two names never meet in one series. */
  Collection<String> names();
}
