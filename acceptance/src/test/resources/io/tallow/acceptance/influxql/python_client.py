"""Prints what InfluxDB's Python library reads from the server at a port."""
import sys

from influxdb import DataFrameClient, InfluxDBClient
from influxdb.exceptions import InfluxDBClientError

port, panel = int(sys.argv[1]), sys.argv[2]
client = InfluxDBClient("127.0.0.1", port, "any", "none", "farms")
client.write_points([{"measurement": "python", "tags": {"k": "a b"}, "time": 1000, "fields": {"v": 1.5}}])


def show(result):
    # InfluxDB answers this library in MessagePack, where a whole float keeps its type.
    for (name, tags), points in result.items():
        for point in points:
            print(name, tags, {key: float(value) if type(value) is int else value for key, value in point.items()})


show(client.query(panel))
show(client.query("SELECT * FROM python WHERE k = $k", bind_params={"k": "a b"}, epoch="ns", method="POST"))
for result in client.query("SELECT last(*) FROM turbines; SHOW TAG KEYS FROM grid", epoch="s"):
    show(result)
print({"name": "farms"} in client.get_list_database(), {"name": "grid"} in client.get_list_measurements())
print(client.get_list_retention_policies(), client.get_list_series(measurement="masts"))

frames = DataFrameClient("127.0.0.1", port, "any", "none", "farms", headers={"Accept": "application/json"})
print(frames.query("SELECT power, note FROM turbines WHERE turbine = 't1'")["turbines"].describe())
plain = InfluxDBClient("127.0.0.1", port, "any", "none", "farms", headers={"Accept": "application/json"})
for chunk in plain.query("SELECT hub FROM masts GROUP BY farm", chunked=True, chunk_size=40):
    show(chunk)

zipping = InfluxDBClient("127.0.0.1", port, "any", "none", "farms", gzip=True)
zipping.create_database("farms")
show(zipping.query(panel))
try:
    print([list(chunk) for chunk in client.query("SELECT hub FROM absent..masts", chunked=True)])
except InfluxDBClientError as refusal:
    print("database not found" in str(refusal))
