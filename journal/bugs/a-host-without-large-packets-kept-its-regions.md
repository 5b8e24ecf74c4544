# A host without large packets kept its regions

A host without a gateway lost packets over 1,400 bytes both ways. Writes to its regions stopped for 14 to 41 s. Pings and probes are small, and no large write reached its log, so it never reported trouble. It was failed over only when an order or a probe happened to be stuck.

Padding the ping that ends a detour was rejected on paper. It gives one cut for each gateway, and at best a planned move, which needs large packets too. Trying every host all the time costs 18 kB a trial.

So a node now names a peer that has just left a call unanswered, and the leader then tries that host with 9 kB. Our first version waited for a time-out, but a gateway cancels its write before that.

With real nodes on busy cores, writes resumed after 4.6 and 11.8 s, against 15.2 s in one run of the build before. `LargePacketLossTest` holds the rule.
