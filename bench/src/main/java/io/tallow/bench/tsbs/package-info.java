/**
 * The data and queries of the Time Series Benchmark Suite's cpu-only and iot cases, and of a year
 * of turbines, with their answers.
 */
@NullMarked
package io.tallow.bench.tsbs;

import org.jspecify.annotations.NullMarked;
