/**
 * What a disk node does unasked: it fetches what it lacks, deletes what nobody needs, and scrubs.
 */
@NullMarked
package io.tallow.disk.upkeep;

import org.jspecify.annotations.NullMarked;
