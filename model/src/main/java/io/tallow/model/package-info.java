/** Values that every role shares: schemas, key ranges, object names and coded errors. */
@NullMarked
package io.tallow.model;

import org.jspecify.annotations.NullMarked;
