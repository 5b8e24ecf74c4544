#!/usr/bin/python3
"""A line whose string is cut off swallows 101 good lines. The reply is 204, and a row that nobody sent is stored.

Trigger: the next string begins with a line break, and its last line with '#'.
Right: a 400 for the first line, and all others stored. The control leaves out the '#'.
"""

from rig_connectors import main


def check(server, control):
    lines = ['log,d=cut note="cut off'] + [f"log,d=t{i} v=1 5" for i in range(100)]
    lines.append('log,d=b note="\n' + ("" if control else "#") + '4 is hot" 6')
    status, _ = server.post("/write?db=north", "\n".join(lines) + "\n")
    good, invented = server.sql(
        "SELECT count(*) FILTER (WHERE d <> 'cut'), count(*) FILTER (WHERE d = 'cut') FROM log"
    )[0]
    return (status, good, invented) != (400, 101, 0), f"{status}; {good} of 101 good lines stored, {invented} invented"


main(check)
