"""story.py FOLDER WORD...: the calls, events and store operations of a record that mention any of the words, in order."""

import json
import sys

sys.dont_write_bytecode = True
from checker import Facts, read

facts, words, lines = Facts(read(sys.argv[1])), sys.argv[2:], []
for call in facts.calls:
    text = f"{call.who} {call.route} {json.dumps(call.body)}"
    if (
        any(word in text for word in words)
        and call.op not in ("progress", "lookup", "download")
        and call.route[:3] != "GET"
    ):
        lines.append(
            (
                call.began,
                f"..{facts.t(call.ended)} {text[:260]} -> {call.status} {str(call.answer)[:230]} ({len(call.failed)} repeats)",
            )
        )
for event in facts.events:
    text = " ".join(str(event[key]) for key in ("kind", "did", "rule", "store", "actor", "detail") if event[key])
    if any(word in text for word in words):
        lines.append((event.began, f"    cell {max(0, (event.id >> 47) - 31)}: {text}"))
for moment, store, path, op in facts.writes + [(*one[:3], "delete") for one in facts.deletions]:
    if any(word.split(":")[0] + "/" in path and word.split(":")[-1] + "." in path for word in words):
        lines.append((moment, f"        {store}: {op} {path}"))
lines += [(one.began, f"!! {one.op} {one.kind or one.did} {one.name or one.store} ..{facts.t(one.ended)}")
          for one in facts.by["fault"] + facts.by["damaged"] if one.op in words or one.did in words]  # fmt: skip
for moment, text in sorted(lines):
    print(facts.t(moment), text)
