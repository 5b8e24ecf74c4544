/** What a storage node keeps ready as the heir of other nodes' regions. */
@NullMarked
package io.tallow.storage.heir;

import org.jspecify.annotations.NullMarked;
