/** A storage node's settings, and the shares of its heap. */
@NullMarked
package io.tallow.storage.config;

import org.jspecify.annotations.NullMarked;
