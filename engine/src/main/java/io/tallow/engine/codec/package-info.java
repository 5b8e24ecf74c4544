/** Bit-exact codecs for one chunk of one column, which decode the newest values first. */
@NullMarked
package io.tallow.engine.codec;

import org.jspecify.annotations.NullMarked;
