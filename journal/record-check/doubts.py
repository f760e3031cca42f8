"""What a restore, or a take-over from a node that was behind, may take back (RC4, TO3). All else is judged as ever.

A complaint is excused only if its check is listed here, it dates from after the loss, and it names something in doubt.
"""

import json
import re

NAME = re.compile(r"\b[tws]\d[og][:/][dcf]\w+(?:\.\d+)?|\b[0-9a-f]{32}\b")
PATH = re.compile(r"\b([tws]\d[og])/\S*?\b(f\d+\.\d+)\.")
READS = {"lookup", "download", "progress", "check", "intrude"}
# These compare answers with earlier calls or events, which may have been lost.
BY_LOST_WRITES = [
    "B1_listed",
    "B2_",
    "B3_U7",
    "R9",
    "R11",
    "R8",
    "R5",
    "R12",
    "E7",
    "F2_Q2",
    "AP1",
    "P1_",
    "U5_U6",
    "D5_D13",
    "D10",
    "D11",
    "D7",
    "E1_",
    "WH1",
    "U15",
    "F2_confirmed",
    "CL1",
    "C1_",
    "P2_",
    "R1_R6",
    "S12",
    "B6_",
]
BY_CALLED_OFF_ERASURES = ("D7",)


def names(text):
    return {name.replace("/", ":") for name in NAME.findall(text)} | {
        f"{scope}:{name}" for scope, name in PATH.findall(text)
    }


class Doubts:
    def __init__(self, f):
        self.f, self.written, self.ordered, one = f, set(), set(), f.disaster
        if one and not one.complete and (not one.trusted or one.reached):
            self.ordered = {call.did for call in f.by["erase"] if call.began < one.back} | {
                e.did for e in f.kinds["erasure.asked"] if e.began < one.back
            }
        if one and one.since:
            since, until = one.since, one.lost + 0.5
            for call in f.calls:
                if call.began < until and call.ended > since and call.route[:3] != "GET" and call.op not in READS:
                    self.written |= names(
                        f"{call.route} {json.dumps([call.body, call.did, call.dids, call.members, call.pairs])}"
                    )
                    self.written |= (
                        names(json.dumps(call.answer))
                        if call.op in ("erase", "undo", "held_erase", "held_undo")
                        else set()
                    )
            for call in (
                f.by["attach"] + f.by["detach"] + f.by["attach_many"]
            ):  # Later files too, beneath a link that was lost.
                for member in (
                    (call.members or [member for _, member in call.pairs])
                    if call.began < until and call.ended > since
                    else ()
                ):
                    self.written |= f.beneath(member, since, float("inf"), False)
            for call in f.by["command_upload"]:
                self.written |= {call.did, *call.dids} if call.began < until and call.ended > since else set()
            for event in f.events:
                if (
                    event.began < until
                    and event.ended > since
                    and not event.era
                    and max(0, (event.id >> 47) - 31) in one.cells
                ):
                    self.written |= {event.did, event.rule}
            for moment, _, path, _ in f.writes + f.deletions:
                self.written |= names(path) if since - 1 < moment < until + 10 else set()

    def excuse(self, check, text):
        if not self.f.disaster or "CRASHED" in text:
            return False
        moments = [float(one) + self.f.zero for one in re.findall(r"\b(\d+\.\d)s\b", text)]
        if moments and max(moments) < (self.f.disaster.since or self.f.disaster.began):
            return False
        named = names(text)
        return bool(
            (check.startswith(tuple(BY_LOST_WRITES)) and named & self.written)
            or (check.startswith(BY_CALLED_OFF_ERASURES) and named & self.ordered)
        )
