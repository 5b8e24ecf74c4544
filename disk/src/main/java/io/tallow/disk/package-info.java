/** The replicated disk service, and the small interfaces through which other roles use it. */
@NullMarked
package io.tallow.disk;

import org.jspecify.annotations.NullMarked;
