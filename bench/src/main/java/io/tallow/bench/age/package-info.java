/** Compares a cluster that holds years of rows with one that holds a day. */
@NullMarked
package io.tallow.bench.age;

import org.jspecify.annotations.NullMarked;
