/** Memory that is charged before it is taken. */
@NullMarked
package io.tallow.model.memory;

import org.jspecify.annotations.NullMarked;
