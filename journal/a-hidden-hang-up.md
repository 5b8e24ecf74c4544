# A hang-up that a proxy hides

The README listed a loss of data. A client sends the value 1, hangs up without a reply, and writes 2 through another gateway. A proxy hides the hang-up, and the first write lands last.

**No promise is broken.** A write without a reply is still pending, and may take effect at any time after it was sent. It is therefore concurrent with the correction, and both orders are linearizable. An acknowledged value that a concurrent write replaces is not lost.

**No fix is possible.** [Two runs](bugs/a-hang-up-that-races-a-correction.md) give every node the same bytes at the same times. In the second, another client sends the 1 after the 2 was acknowledged, and the 1 must win.

| Option | Why it fails |
|---|---|
| Stamp each write at its gateway, and let the later stamp win | The proxy can hold the first write until after the second, before any gateway has stamped it. Right answers would also depend on clocks. |
| Ask the client before storing | The proxy answers for it. HTTP has no such question, and the hang-up could follow the answer. |
| A shorter deadline | Narrows the window only after a gateway has the write, and turns failovers into 503s |
| An order from the client, such as a sequence number | Neither line protocol nor remote write carries one. Collectors send the same values again, and do not need it. |

**What holds.** The write lands at most once, and no later than 3.5 s after a gateway began to run it. The guarantees state that bound, and that time in a proxy comes on top.

`HeldWriteTest.ofAWriteWhoseHangUpIsHiddenAndItsCorrectionOneWinsAndStays` replaces the expected failure. It holds the first write for 50 ms to 6 s, and reads through both gateways.
The value may change once, within the bound, and must then survive the restart of all storage nodes. The first write won when it was held for 0.5, 1.5 or 3 s, and the correction in the other four cases.
