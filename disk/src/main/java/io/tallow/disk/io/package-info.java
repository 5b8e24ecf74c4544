/** What the stores of a disk node share: checksums, limits on work, and the disk's condition. */
@NullMarked
package io.tallow.disk.io;

import org.jspecify.annotations.NullMarked;
