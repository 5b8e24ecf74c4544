# A key that only reads metrics

Metrics are served on the nodes' internal port, which demands a client certificate. So Prometheus needed the nodes' key, which controls the cluster.

| Option | Outcome |
|---|---|
| Make the client certificate optional | Rejected: strangers would reach the port's HTTP parser and the metrics. |
| A second certificate from the cluster's authority | Rejected: a node of 0.4.0 takes anything that the authority signed for a node. |
| A certificate that signs itself, which nodes trust beside the authority | Chosen. An old node refuses it. A new one lets it read status pages only. |

The monitor's key could sign further certificates, so a node does not ask whether its peer is the monitor. It asks whether the authority signed the peer's certificate.
Nodes share one certificate, so that is a comparison of bytes except during a renewal. None of the options was timed.
