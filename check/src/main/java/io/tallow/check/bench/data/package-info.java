/** Synthetic telemetry: values that are a pure function of seed, series and time. */
@NullMarked
package io.tallow.check.bench.data;

import org.jspecify.annotations.NullMarked;
