/** The reference load: a fleet of turbines, its operators' queries, schema changes and faults. */
@NullMarked
package io.tallow.bench.fleet;

import org.jspecify.annotations.NullMarked;
