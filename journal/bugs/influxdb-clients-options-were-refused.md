# Options of InfluxDB's clients were refused or misread

**Found by** two outside tests of 0.6.0, with InfluxDB's Python client and queries of real dashboards.

| Request | What happened | Fix |
|---|---|---|
| `InfluxDBClient(gzip=True)`, which names an encoding without a body | 415 | Only a body can be refused for its encoding |
| A multipart form, as from `curl -F q=@FILE` | "missing required parameter" | Netty's decoder reads it. That decoder drops a part that was cut off, so the form's end is checked apart. 4 MiB of headers took it about 1 s on a busy machine, hence the limit of 1 MiB. |
| `ORDER BY` in `SHOW`, and `SLIMIT` in `SHOW TAG KEYS` | A syntax error | Taken and ignored, as by InfluxDB |
| An unused parameter that is null or a list | 400 | A parameter is bound at its first use |
| `Accept: text/csv; q=0.1, application/json` | CSV | As in InfluxDB, only the bare media type asks for CSV |
| The Python client with `chunked=True`, and a statement that fails | An empty result | The request fails, since that client looks for errors only in MessagePack |

**Cause.** The comparison with InfluxDB sent every statement in one way, and the clients' tests used their defaults.

**Test.** `AgainstInfluxDbTest.randomPoliciesAndOptionsGetTheSameAnswers`, `ClientsTest.thePythonLibrary`, and `OwnAnswersTest` for broken forms.
