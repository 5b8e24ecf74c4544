/**
 * Works out what schema changes make of a database. Gateways and the coordinator run the same code.
 */
@NullMarked
package io.tallow.model.draft;

import org.jspecify.annotations.NullMarked;
