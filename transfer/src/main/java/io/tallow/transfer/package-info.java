/** Import and export of CSV and line protocol, through a gateway's HTTP interface. */
@NullMarked
package io.tallow.transfer;

import org.jspecify.annotations.NullMarked;
