/** Little-endian and variable-length numbers in plain byte arrays, for the data path. */
@NullMarked
package io.tallow.model.bytes;

import org.jspecify.annotations.NullMarked;
