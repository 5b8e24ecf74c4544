/** Synthetic telemetry: values that are a pure function of seed, series and time. */
@NullMarked
package io.tallow.bench.data;

import org.jspecify.annotations.NullMarked;
