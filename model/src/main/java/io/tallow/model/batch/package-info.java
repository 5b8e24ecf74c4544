/**
 * The series key, and the binary rows that go unchanged from a gateway to the log and the memtable.
 */
@NullMarked
package io.tallow.model.batch;

import org.jspecify.annotations.NullMarked;
