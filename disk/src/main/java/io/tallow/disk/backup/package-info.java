/** The files of a backup, which coordinators and storage nodes both read and write. */
@NullMarked
package io.tallow.disk.backup;

import org.jspecify.annotations.NullMarked;
