/** Benchmarks that drive Tallow through its public interfaces and check every answer. */
@NullMarked
package io.tallow.bench;

import org.jspecify.annotations.NullMarked;
