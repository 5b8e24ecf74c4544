/** The benchmark of real coordinators under thousands of nodes that hold no data. */
@NullMarked
package io.tallow.cli.standin;

import org.jspecify.annotations.NullMarked;
