"""While a rule is short of quota, the reaper deletes the only copy that its --source allows. It is then stuck for good.

omar's rule wants the dataset at C, from A alone. A file joins while he is short of quota, and mei moves her rule from A to B.
In the control his rule is paused in place of being short, so it has waited just as long.
"""

from lab import CONTROL, grid, run, until


def story(lab):
    mei, omar = lab.client("mei"), lab.client("omar")
    mei.make("mei:run")
    mei.upload("A", "mei:run", "mei:first")
    hers, his = mei.rule("mei:run", "A"), omar.rule("mei:run", "C", source="A")
    until(lambda: mei.state(hers) == mei.state(his) == "OK", 60, "both rules")
    lab.k("rule", "pause", his) if CONTROL else lab.k("quota", "set", "omar", "C", "100B")
    mei.upload("A", "mei:run", "mei:second")
    until(lambda: mei.state(hers) == "OK" and mei.state(his) != "OK", 60, "the second file's locks")
    lab.k("rule", "move", hers, "B")
    until(lambda: mei.state(hers) == "OK", 60, "her move")
    until(lambda: "A" not in mei.stores_of("mei:second"), 20)
    print("while his rule waits:", omar.get(f"/rules/{his}")["error"], mei.stores_of("mei:second"))
    lab.k("rule", "resume", his) if CONTROL else lab.k("quota", "set", "omar", "C", "1GB")
    if until(lambda: mei.state(his) == "OK", 60):
        return None
    print(lab.k("rule", "explain", his, check=False).stdout, lab.k("history", "mei:second").stdout)
    return f"with quota again the rule is {mei.state(his)}, and the file is only at {mei.stores_of('mei:second')}"


run(grid(), story)
