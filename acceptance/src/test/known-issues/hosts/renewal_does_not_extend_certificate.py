#!/usr/bin/python3
"""Renewing the certificate buys no time: the authority expires on the same day as the first certificate, and is
never renewed.

Trigger: the credentials were made ten years and a week ago. A month ago, in good time, they were renewed as
docs/deployment.md says:
"Certificates last ten years. To renew one ... run `tallow credentials` again on the same folder". Only those two
commands run under
a faked clock. Today a client connects with the folder's ca.crt.

Right: it connects, or the renewal fails and says what to do.

Control: the credentials were made nine years ago.
"""

import http.client
import os
import ssl
import subprocess

from rig_hosts import CONTROL, PORT, TALLOW, faked_clock, run, until


def scenario(cluster):
    folder = cluster.folder("credentials")
    for days_ago in (9 * 365 if CONTROL else 3657, 30):
        done = subprocess.run(
            [TALLOW, "credentials", "--dir", folder],
            capture_output=True,
            text=True,
            env=dict(os.environ, **faked_clock(FAKETIME=f"-{days_ago}d")),
        )
        if done.returncode and days_ago == 30:
            return False, "the renewal was refused: " + " ".join(done.stderr.split())
        assert done.returncode == 0, done.stderr
    print(done.stdout)
    cluster.options = ["--credentials", folder]
    cluster.start(cluster.add("all", "host-1", heap="1g"))

    def health():
        try:
            link = http.client.HTTPSConnection(
                "127.0.0.1", PORT, timeout=5, context=ssl.create_default_context(cafile=folder + "/ca.crt")
            )
            link.request("GET", "/health")
            return link.getresponse().status == 200 and "200"
        except ssl.SSLCertVerificationError as error:
            return error.verify_message
        except OSError:
            return None

    answer = until(health, 60, "the server")
    return answer != "200", f"a month after the renewal, a client gets: {answer}"


run(scenario)
