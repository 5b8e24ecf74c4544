/** The path of a scan, and the checks that its answer is current. */
@NullMarked
package io.tallow.storage.read;

import org.jspecify.annotations.NullMarked;
