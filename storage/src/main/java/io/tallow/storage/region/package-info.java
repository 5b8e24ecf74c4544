/** The regions of a lease: their states, their orders and how they open. */
@NullMarked
package io.tallow.storage.region;

import org.jspecify.annotations.NullMarked;
