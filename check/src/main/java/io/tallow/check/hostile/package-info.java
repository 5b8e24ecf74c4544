/** A tenant that sends randomly shaped requests at and past every limit. */
@NullMarked
package io.tallow.check.hostile;

import org.jspecify.annotations.NullMarked;
