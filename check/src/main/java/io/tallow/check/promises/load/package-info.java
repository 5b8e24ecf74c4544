/** Clients that write, query and change schemas, and record all that they see. */
@NullMarked
package io.tallow.check.promises.load;

import org.jspecify.annotations.NullMarked;
