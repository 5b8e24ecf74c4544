#!/usr/bin/env python3
"""Sends the InfluxQL of Grafana dashboards to InfluxDB 1 and to Tallow, and compares the answers.

Usage: compare_dashboards.py INFLUXDB_URL TALLOW_URL FOLDER...

Each folder holds dashboards as JSON, and gets a new database on both servers. Its rows are random,
in the measurements, tags and fields that its queries name, so use servers that are only for tests.
"""

import json
import math
import random
import re
import sys
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections import Counter, defaultdict
from pathlib import Path

START, END = 1679760000, 1679846400  # Europe's clocks go forward in between.
MACROS = {
    "timeFilter": f"time >= {START}000ms and time <= {END}000ms",
    "interval": "10m",
    "__interval": "10m",
    "__interval_ms": "600000",
    "__from": f"{START}000",
    "__to": f"{END}000",
    "__timezone": "Europe/Berlin",
    "timezone": "Europe/Berlin",
    "tz": "Europe/Berlin",
}
NAME = r'"(?:[^"\\]|\\.)*"|[A-Za-z_]\w*'
TEXT = r"'(?:[^'\\]|\\.)*'"
REGEX = r"/(?:[^/\\]|\\.)*/"
WORDS = "select from where and or group by time as fill null none previous linear limit slimit order desc asc"
KEYWORDS = set((WORDS + " show tag field keys key values with in true false distinct measurements series").split())


def built(target):
    """The statement that Grafana's editor makes of its form."""
    columns = []
    for parts in target.get("select", []):
        text = ""
        for part in parts:
            kind, given = part["type"], [str(each) for each in part.get("params", [])]
            if kind == "field":
                name, *cast = given[0].split("::")
                text = "::".join([name if name == "*" else f'"{name}"', *cast])
            elif kind == "math":
                text += " " + given[0]
            elif kind == "alias":
                text += f' AS "{given[0]}"'
            else:
                text = f"{kind}({', '.join([text, *given])})"
        columns.append(text)
    tests = []
    for tag in target.get("tags", []):
        value = str(tag["value"])
        operator = tag.get("operator") or ("=~" if value.startswith("/") else "=")
        value = f"'{value}'" if operator in ("=", "!=", "<>") else value
        tests += [tag.get("condition") or "AND", f"{quoted(tag['key'])} {operator} {value}"]
    keys, fill = [], ""
    for part in target.get("groupBy", []):
        first = str((part.get("params") or ["$__interval"])[0])
        if part["type"] == "fill":
            fill = f" fill({first})"
        else:
            keys.append(f"time({first.replace('auto', '10m')})" if part["type"] == "time" else quoted(first))
    policy = target.get("policy", "default")
    text = f"SELECT {', '.join(columns)} FROM " + ("" if policy == "default" else quoted(policy) + ".")
    text += quoted(target["measurement"]) + " WHERE " + (f"({' '.join(tests[1:])}) AND " if tests else "")
    text += "$timeFilter" + (" GROUP BY " + ", ".join(keys) if keys else "") + fill
    text += " ORDER BY time DESC" * (target.get("orderByTime") == "DESC")
    text += "".join(f" {word.upper()} {target[word]}" for word in ("limit", "slimit") if target.get(word))
    return text + (f" tz('{target['tz']}')" if target.get("tz") else "")


def quoted(name):
    name, *cast = name.split("::")
    return "::".join([name if name == "*" or name.startswith("/") else f'"{name}"', *cast])


def statements_in(node):
    if isinstance(node, dict):
        if node.get("measurement") and node.get("select") and not node.get("rawQuery"):
            yield built(node)
        elif isinstance(node.get("query"), str) and re.match(r"\s*(select|show)\s", node["query"], re.I):
            yield node["query"]
        node = list(node.values())
    for child in node if isinstance(node, list) else []:
        yield from statements_in(child)


def expanded(text, variables):
    """A variable that a query fills is v1, or v1 and v2 in a regular expression."""

    def value(match):
        name = (match[1] or match[2] or match[3]).split(":")[0]
        in_regex = re.search(r"[=!]~\s*/[^/]*$", text[: match.start()])
        if re.search(r"[=!]~\s*$", text[: match.start()]):
            return "/^v2$/"
        return MACROS.get(name) or variables.get(name) or ("(v1|v2)" if in_regex else "v1")

    return re.sub(r"\$(\w+)|\$\{([^}]+)\}|\[\[(\w[^]]*)\]\]", value, text).replace("now()", f"{END}s")


def statements_of(folder):
    found = set()
    for file in sorted(folder.rglob("*.json")):
        try:
            dashboard = json.loads(file.read_text(encoding="utf-8-sig"))
            listed = dashboard.get("templating", {}).get("list", [])
        except (ValueError, AttributeError):
            continue
        variables = {}
        for each in listed:
            if each.get("type") in ("interval", "constant", "custom", "textbox"):
                first = str(each.get("query", "")).split(",")[0].split(" : ")[-1].strip()
                variables[each["name"]] = "10m" if each["type"] == "interval" else "2" if "$" in first else first
        found |= {expanded(each, variables) for each in statements_in(dashboard)}
    return sorted(found)


class Measurement:
    """What the queries suggest of one: its fields, and the series that their conditions pick."""

    def __init__(self):
        self.names, self.tags, self.series = set(), set(), set()

    def note(self, statement, source):
        picked = {}
        for name, value in re.findall(rf"({NAME})(?:::tag)?\s*(?:=~|!~|=|!=|<>)\s*({TEXT}|{REGEX})", statement):
            plain = value[1:-1] if value[0] == "'" else re.sub(r"\|.*|[\\^$()*+?]", "", value[1:-1])
            picked.setdefault(name.strip('"'), plain)
        picked.pop("time", None)
        if statement.lstrip().lower().startswith("show"):
            self.tags |= names_in(statement.partition("WHERE")[2])
        self.series.add(tuple(picked.items()))
        self.tags |= set(picked)
        for keys in re.findall(r"(?:group\s+by|with\s+key)((?:[^()]|\([^()]*\))*)", statement, re.I):
            self.tags |= names_in(keys)
        self.names |= names_in(re.sub(rf"\bas\s+(?:{NAME})", "", statement, flags=re.I)) - source

    def lines(self, name, chance):
        fields = sorted(self.names - self.tags) or ["value"]
        is_integer = {field: chance.random() < 0.3 for field in fields}
        for number, picked in enumerate(sorted(self.series) + [(), ()]):
            tags = {tag: "v1" if number < len(self.series) else "v2" for tag in sorted(self.tags)} | dict(picked)
            if number > len(self.series) and tags:
                tags.pop(chance.choice(sorted(tags)))
            key = escaped(name) + "".join(f",{escaped(tag)}={escaped(value)}" for tag, value in tags.items() if value)
            # Series never share a time, since InfluxDB orders such rows by chance.
            for second in range(START - 3600, END, 420):
                if second // 3600 % 11 != number % 11:
                    values = [
                        f"{escaped(field)}="
                        + (f"{chance.randrange(10**6)}i" if is_integer[field] else str(chance.uniform(-50, 5000)))
                        for field in fields
                        if chance.random() < 0.9 or field == fields[0]
                    ]
                    yield f"{key} {','.join(values)} {second * 1000 + number * 1013}"


def names_in(text):
    tokens = re.findall(rf"{TEXT}|~\s*{REGEX}|::\w+|\d[\w.]*|\w+\s*\(|({NAME})", text)
    return {each.strip('"') for each in tokens if each.strip('"') and each.strip('"').lower() != "time"
            and each.lower() not in KEYWORDS}


def escaped(name):
    return re.sub(r"([ ,=])", r"\\\1", name)


def measurements_of(statements):
    found = defaultdict(Measurement)
    for statement in statements:
        for policy, name in re.findall(rf"\bfrom\s+(?:({NAME})\.)?({NAME}|{REGEX})", statement, re.I):
            policy, name = policy.strip('"'), re.sub(r"[\\^$/]|\.\*", "", name.strip('"')) or "any"
            found[policy.replace("autogen", ""), name].note(statement, {policy, name})
    return found


def post(url, body):
    try:
        with urllib.request.urlopen(url, body.encode(), timeout=120) as reply:
            return reply.read().decode()
    except urllib.error.HTTPError as reply:
        return reply.read().decode()


def ask(server, database, statement):
    """Gives the series of each result, or the text of an error."""
    text = post(f"{server}/query", urllib.parse.urlencode({"db": database, "epoch": "ms", "q": statement}))
    results = json.loads(text).get("results")
    if not results or any("error" in result for result in results):
        return text.strip()
    series = [result.get("series", []) for result in results]
    for each in sum(series, []):
        each.pop("partial", None)  # InfluxDB leaves it on whole series of over 10,000 rows.
    # InfluxDB gives the series of an integral in no fixed order, and their last buckets apart.
    return [rejoined(each) for each in series] if "integral" in statement.lower() else series


def rejoined(series):
    whole = {}
    for part in series:
        first = whole.setdefault((part["name"], str(part.get("tags"))), part)
        if first is not part:
            first["values"] += part["values"]
    return [whole[key] for key in sorted(whole)]


def difference(want, got):
    if isinstance(want, dict) and isinstance(got, dict) and want.keys() == got.keys():
        want, got = list(want.values()), [got[key] for key in want]
    if isinstance(want, list) and isinstance(got, list):
        inside = next(filter(None, map(difference, want, got)), None)
        if inside and not isinstance(want[0], (list, dict, str)):
            return f"{want} but got {got}"
        return inside or (None if len(want) == len(got) else f"{len(want)} items but got {len(got)}")
    if {type(want), type(got)} <= {int, float} and math.isclose(want, got, rel_tol=1e-9, abs_tol=1e-6):
        return None
    return None if want == got else f"{want!s:.200} but got {got!s:.200}"


def load(reference, tallow, database, measurements):
    for server in (reference, tallow):
        ask(server, "", f"CREATE DATABASE {database}")
    for policy in {policy for policy, _ in measurements} - {""}:
        ask(reference, "", f'CREATE RETENTION POLICY "{policy}" ON {database} DURATION 0s REPLICATION 1')
        ask(tallow, "", f'CREATE DATABASE "{database}/{policy}"')
    for (policy, name), measurement in measurements.items():
        lines = list(measurement.lines(name, random.Random(name)))
        target = "/write?" + urllib.parse.urlencode({"db": database, "rp": policy, "precision": "ms"})
        for first in range(0, len(lines), 500):
            for server in (reference, tallow):
                if refusal := post(server + target, "\n".join(lines[first:first + 500])):
                    sys.exit(f"{server} refused rows of {name}: {refusal:.300}")


def compare(reference, tallow, folder):
    database = "d" + uuid.uuid4().hex[:8]
    statements = statements_of(folder)
    load(reference, tallow, database, measurements_of(statements))
    outcomes = Counter()
    for statement in statements:
        want, got = ask(reference, database, statement), ask(tallow, database, statement)
        if isinstance(want, str):
            outcomes["refused by InfluxDB"] += 1
        elif found := difference(want, got):
            outcomes["refused" if isinstance(got, str) else "different"] += 1
            print(" ".join(statement.split()), f"\n    {got if isinstance(got, str) else found:.400}")
        else:
            outcomes["equal" if any(want) else "equal without rows"] += 1
    print(folder.name, database, dict(outcomes), flush=True)
    return outcomes


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    total = sum((compare(*sys.argv[1:3], Path(each)) for each in sys.argv[3:]), Counter())
    print(dict(total))
    sys.exit(bool(total["different"] or total["refused"]))
