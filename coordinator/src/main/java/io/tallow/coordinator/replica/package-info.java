/**
 * What every coordinator keeps, leader or not: the committed state, its entries and its snapshots.
 */
@NullMarked
package io.tallow.coordinator.replica;

import org.jspecify.annotations.NullMarked;
