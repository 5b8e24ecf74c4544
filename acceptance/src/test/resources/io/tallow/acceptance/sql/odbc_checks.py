"""psqlODBC reads the catalog's vectors by their declared type, and crashes on any other."""
import sys
from urllib.parse import urlparse

import pyodbc

url = urlparse(sys.argv[1])
cursor = pyodbc.connect(driver="{PostgreSQL Unicode}", server=url.hostname, port=url.port, database=url.path[1:],
                        uid=url.username, autocommit=True).cursor()
cursor.execute("CREATE TABLE by_odbc (time TIMESTAMP, site TEXT, v FLOAT8, PRIMARY KEY (site, time))")
assert [row.column_name for row in cursor.statistics("by_odbc")] == ["site", "time"]
assert [row.column_name for row in cursor.primaryKeys("by_odbc")] == ["site", "time"]
print("all checks passed")
