package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Network;

/** What all deliveries of one gateway share. */
record Links(
    CatalogMirror mirror,
    Network network,
    CoordinatorClient coordinator,
    DoubtedRegions doubted,
    Credit credit,
    OwnerClocks clocks,
    Successors successors) {}
