/** What lets two releases share a cluster: stable tags, and the versions that they belong to. */
@NullMarked
package io.tallow.model.version;

import org.jspecify.annotations.NullMarked;
