/** Keeps every log segment and object on enough disk nodes. */
@NullMarked
package io.tallow.coordinator.disks;

import org.jspecify.annotations.NullMarked;
