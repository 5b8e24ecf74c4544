/** The reference load: a fleet of turbines, its operators' queries, schema changes and faults. */
@NullMarked
package io.tallow.check.bench.fleet;

import org.jspecify.annotations.NullMarked;
