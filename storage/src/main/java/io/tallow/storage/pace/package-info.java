/** Tells background work how much processor time live requests leave for it. */
@NullMarked
package io.tallow.storage.pace;

import org.jspecify.annotations.NullMarked;
