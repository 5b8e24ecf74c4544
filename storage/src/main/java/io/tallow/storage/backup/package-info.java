/** Copies objects to and from backups. */
@NullMarked
package io.tallow.storage.backup;

import org.jspecify.annotations.NullMarked;
