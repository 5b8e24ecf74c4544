# How the promises are checked from outside

The checker was written from the promises and the interface, before the server ran, and without reading the server's code.

## Judging a history without a search

A general linearizability checker searches over orders, which is exponential, and explains a failure badly. It would also be wrong here: a
gateway may send a write again to a higher epoch, so one write can take effect twice, and a write answered with 503 may land at any later time.

Instead every value names the write that stored it, and each field of each row is judged alone. An acknowledged write, or a query, proves
that a value was current at some moment within it. A later query may return another value only if that value's write could still take
effect when the proof began. That is one sweep per field, and a violation is at most four events.

Schema changes on one table follow each other, so its versions form a line. An answer must fit one version with all its columns and rows.
Half the requests to those tables go to a single farm. A request to all regions is refused by any one region that is ahead,
which would hide a region and a gateway that are both behind.

## Measuring blind time

One probe per region costs thousands of requests a second at 600 regions. Blind time is a maximum over regions, and a gateway acknowledges a write
only when all its regions have. So one write with a line for each region measures it, at ten requests a second. The farms that reach each region are found with `Tallow-Trace`.

## Faults

- A lone fault stays until service has resumed in spite of it. Holding each for a fixed 30 s would test the same limit with far fewer faults an hour. Healing after a few seconds would not test it at all.
- Random overlaps rarely hit the narrow cases, such as an owner and a gateway that are both cut from the coordinators but still reach the disks. Three rounds in ten are such aimed combinations.
- The checker restarts itself in an empty network namespace, and builds the bridge and one namespace per node inside it. Named namespaces on the machine's own network would need
  unique subnets for parallel runs, and would be left behind by a killed run.
- Schema changes and failovers take milliseconds, so a scenario cannot catch them mid-flight by timing. It holds them at a step or pauses the node that they wait for, and confirms that in `system.procedures` before it kills.
