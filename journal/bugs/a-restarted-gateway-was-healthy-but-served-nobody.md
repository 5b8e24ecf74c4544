# A restarted gateway was healthy but served nobody

**Found** by a model-run outside test of hosts' faults. A gateway that restarted while no coordinator led gave every tenant a 503, while `/health` and `/ready` answered 200.

**Cause.** A follower's catalog may lack the drop of a token, so `Authenticator` accepts none until a leader has confirmed the catalog. Readiness asked only whether a catalog was loaded.

**Fix.** Readiness includes that confirmation, so a load balancer uses the other gateways. Accepting the tokens would bring dropped ones back.

**Test.** `ReadinessTest`.
