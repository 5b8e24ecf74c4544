#!/usr/bin/python3
"""The console's chart hides a true outage behind a view, and claims a false one for times that are shifted back.

Right: a chart of a table that stopped 25 minutes ago ends now or has a note, and that of a live table claims no
silence. The control has the view's condition in the query, and no shift. Needs chromium and chromedriver.
"""

import http.client
import json
import subprocess
import time

from rig_connectors import main

LAST_HOUR = "time > now() - INTERVAL '1 hour'"
OPTIONS = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]


class Browser:
    def __init__(self, port):
        self.port, self.session = port, ""

    def call(self, path, body=None, method="POST"):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        link.request(method, "/session" + self.session + path, json.dumps(body or {}))
        return json.load(link.getresponse())["value"]

    def script(self, text, *arguments):
        text = "const $ = (id) => document.getElementById(id);" + text
        return self.call("/execute/sync", {"script": text, "args": arguments})

    def wait(self, test):
        for _ in range(150):
            time.sleep(0.2)
            if self.script("return " + test) is True:
                return
        raise RuntimeError("never true: " + test)

    def chart(self, query):
        """Gives the note, and how many minutes ago the axis ends."""
        self.script("$('statement').value = arguments[0]; $('statement').dispatchEvent(new Event('input'))", query)
        self.script("$('run').click()")
        self.wait("$('outcome').innerText.includes(' rows in ')")
        return self.script("return [$('chart-remark').innerText, (Date.now() / 1000 - $('chart').shown.last) / 60]")


def check(server, control):
    now = int(time.time())
    server.write("\n".join(f"live,turbine=t01 kw={i} {(now - 60 * i) * 10**9}" for i in range(90)))
    server.write("\n".join(f"dead,turbine=t01 kw={i} {(now - 60 * i) * 10**9}" for i in range(25, 90)))
    server.sql(f"CREATE VIEW last_hour AS SELECT * FROM dead WHERE {LAST_HOUR}")
    browser = Browser(server.port + 19)
    driver = subprocess.Popen(["chromedriver", f"--port={browser.port}"], stdout=subprocess.DEVNULL)
    try:
        time.sleep(3)
        wanted = {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": OPTIONS}}}}
        browser.session = "/" + browser.call("", wanted)["sessionId"]
        browser.call("/url", {"url": f"http://127.0.0.1:{server.port}/#sql"})
        browser.wait("$('database').value === 'north'")
        note, ago = browser.chart(f"SELECT * FROM dead WHERE {LAST_HOUR}" if control else "SELECT * FROM last_hour")
        shift = "" if control else " - INTERVAL '10 minutes'"
        claim, _ = browser.chart(f"SELECT time{shift} AS start, turbine, kw FROM live WHERE {LAST_HOUR}")
    finally:
        if browser.session:
            browser.call("", method="DELETE")
        driver.terminate()
    faulty = (ago > 10 and not note) or "No data" in claim
    return faulty, f"the dead table's axis ends {ago:.0f} minutes ago with the note {note!r}; the live one's: {claim!r}"


main(check)
