/** Works out the masks and the new rows of a delete or an update. */
@NullMarked
package io.tallow.engine.correction;

import org.jspecify.annotations.NullMarked;
