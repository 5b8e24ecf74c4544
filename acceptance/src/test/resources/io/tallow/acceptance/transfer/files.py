"""Reads and writes files with Apache Arrow's own implementation, which shares no code with Tallow."""
import decimal
import json
import sys

import pyarrow as pa
import pyarrow.parquet as pq


def read(path):
    """Prints each column's name and type, and then a line for each row. Times are whole numbers."""
    if path.endswith(".arrow"):
        table = pa.ipc.open_stream(path).read_all()
    else:
        table = pq.ParquetFile(path, page_checksum_verification=True).read()
    table.validate(full=True)
    print("; ".join(f"{field.name} {field.type}" for field in table.schema))
    columns = [column.cast(pa.int32() if column.type == pa.date32() else pa.int64())
               if pa.types.is_temporal(column.type) else column for column in table.columns]
    for row in zip(*(column.to_pylist() for column in columns)):
        print(json.dumps(row))


def write(path, compression):
    table = pa.table({
        "turbine": pa.array(["t1", "t2"]).dictionary_encode(),
        "at": pa.array([1_700_000_000_123] * 2, pa.timestamp("ms")),
        "power": pa.array([0.5, None], pa.float32()),
        "count": pa.array([2**32 - 1, 1], pa.uint32()),
        "small": pa.array([-3, None], pa.int8()),
        "price": pa.array([decimal.Decimal("41.25"), None]),
        "unused": pa.nulls(2),
    })
    pq.write_table(table, path, compression=compression)


def write_exact(path):
    pq.write_table(pa.table({
        "time": pa.array([0], pa.timestamp("s", "UTC")),
        "stop": pa.array([600_000_000], pa.duration("us")),
        "lag": pa.array([-1_500], pa.duration("ms")),
        "wh": pa.array([decimal.Decimal("1234567890123.456789")]),
        "quality": pa.nulls(1),
    }), path)


def write_int96(path):
    pq.write_table(pa.table({"time": pa.array([1_719_835_200], pa.timestamp("s")), "x": [1.0]}), path, flavor="spark")


{"read": read, "write": write, "write_exact": write_exact, "write_int96": write_int96}[sys.argv[1]](*sys.argv[2:])
