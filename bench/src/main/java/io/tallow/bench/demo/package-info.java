/** A short tour of Tallow on a throwaway cluster. */
@NullMarked
package io.tallow.bench.demo;

import org.jspecify.annotations.NullMarked;
