/**
 * The data and queries of the Time Series Benchmark Suite's cpu-only and iot cases, with their
 * answers.
 */
@NullMarked
package io.tallow.bench.tsbs;

import org.jspecify.annotations.NullMarked;
