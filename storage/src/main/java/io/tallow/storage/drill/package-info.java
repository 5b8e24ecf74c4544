/** A rehearsal in memory, which loads and compiles a storage node's code before it has clients. */
@NullMarked
package io.tallow.storage.drill;

import org.jspecify.annotations.NullMarked;
