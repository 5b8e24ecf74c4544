/** What a disk node does for other nodes while it is their deputy. */
@NullMarked
package io.tallow.wire.deputy;

import org.jspecify.annotations.NullMarked;
