/** A disk node's copies of immutable objects, in a folder for each region. */
@NullMarked
package io.tallow.disk.object;

import org.jspecify.annotations.NullMarked;
