/** What all benchmarks need to apply load and to measure it. */
@NullMarked
package io.tallow.bench.load;

import org.jspecify.annotations.NullMarked;
