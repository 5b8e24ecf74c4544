/** A cluster of real processes, the faults that can strike it, and their seeded schedule. */
@NullMarked
package io.tallow.check.faults;

import org.jspecify.annotations.NullMarked;
