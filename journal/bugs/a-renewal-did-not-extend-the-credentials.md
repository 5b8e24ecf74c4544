# A renewal did not extend the credentials

**Found** by a model-run outside test of hosts and clocks. Clients refused a renewed certificate once the first one's ten years were over.

**Cause.** The authority and the monitor's certificate had the same ten years, and were never renewed.

**Fix.** New ones last a hundred years. `tallow credentials` signs an older one anew, with the same name and key, and says by when its copies must be replaced.

**Test.** `CredentialsCommandTest.theAuthorityAndTheMonitorOutlastARenewedCertificate`.
