/** Times every feature through every interface, on data that nothing was tuned for. */
@NullMarked
package io.tallow.bench.features;

import org.jspecify.annotations.NullMarked;
