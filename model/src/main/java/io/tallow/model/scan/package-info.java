/** What a gateway asks of regions, what they answer, and the aggregation that both sides share. */
@NullMarked
package io.tallow.model.scan;

import org.jspecify.annotations.NullMarked;
