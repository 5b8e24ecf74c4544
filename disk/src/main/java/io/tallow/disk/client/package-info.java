/** The clients of the disk service: quorum writes, hedged reads, and sealing. */
@NullMarked
package io.tallow.disk.client;

import org.jspecify.annotations.NullMarked;
