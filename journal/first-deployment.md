# Following the manual on three hosts

The manual was followed as written, from the release archive, as a user who is not root. The hosts were network namespaces
on one machine, with names, TLS and the default ports. Prometheus scraped the nodes and wrote back to the cluster.

The main path needed no change of code, though the manual left out how psql and collectors get `ca.crt`.
The leader's host was killed and cut off, and replaced by an empty one with the same name and
another IP address. All nodes were `up` about 8 s after its start, on a busy machine and with under a megabyte of rows. One
hourly query gave the same bytes before the kill, during the outage, after the replacement and from a backup restored elsewhere.
What got in the way lay beside that path:

| Step | What happened | Change |
|---|---|---|
| `coordinators status`, as the runbook gave it | All three `absent` in a healthy cluster, because it had no credentials | The runbook passes them, and the command says so when nobody answers |
| The same with two coordinators down | The survivor was `absent` too: the command wanted a majority to name the cluster's id | One coordinator's word is enough for an operator's command. Nodes still need their own rule. |
| "Empty the third one's folder", after `force-start` | It could be read as the host's whole `dir`, while two failovers were waiting for the disk node in it | The runbook names the folder |
| `http://` to a gateway with TLS, or a gateway on a dead host | No output: both counted as lost replies, which are retried for a minute | See below |
| A missing `--ca`, or a name not in the certificate | The JDK's message alone | Each says what to pass |

## Who explains plain HTTP on a TLS port

Many servers answer it with a 400 in plain text. That would help `curl`, but collectors drop a batch on a 400, and keep it when the
connection breaks. A typing error would then lose data. So the gateway still hangs up, and the `tallow` command works it out: after
a lost reply it sends `/ping`, and a second hang-up means TLS, since a gateway that has died refuses the connection.

Only commands that take a typed URL give up early in this way. The loads of `tallow check` and `tallow bench` keep retrying,
because there a silent gateway is a fault under test.
