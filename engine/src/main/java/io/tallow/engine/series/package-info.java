/** One view of a series over all the places that hold its rows, where the latest write wins. */
@NullMarked
package io.tallow.engine.series;

import org.jspecify.annotations.NullMarked;
