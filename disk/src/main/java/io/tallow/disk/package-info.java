/** The settings of the replicated disk service, and the interfaces that other roles use it by. */
@NullMarked
package io.tallow.disk;

import org.jspecify.annotations.NullMarked;
