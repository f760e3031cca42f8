"""The simulated grid, its settings, which shorten the waits that would take hours or days, and the stories' themes."""

DISKS, TAPES = tuple("ABCD"), tuple("TUV")
STRAINED = "AC"  # Where files count as large, the witnesses at these are pulled by other stores.
BUFFER, BUFFER_SIZE = "E", 6000  # Only carousels use it.
ARCHIVE_DELAY = 2  # From a write until the file is on tape.
SETTLING = 12  # For so long after a write, a store that does not sync can lose it.
UNSYNCED = ("CD", "BCDTU", "ABCDTUV")  # A seed has one of these.
SEALS_BY_COPY = "D"
ERASURE_WINDOW = 20
TOKEN_LIFE = 10  # How long a deletion that was decided may take to land.
READ_DIRECTLY = 500  # Bytes, in the seeds where files count as large.
GRACE = 10

SETTINGS = {
    "audit.every": "never",
    "audit.grace": f"{GRACE}s",
    "deletion.token_life": f"{TOKEN_LIFE}s",
    "erasure.window": f"{ERASURE_WINDOW}s",
    "transfer.recall_after": "5s",
    "transfer.relocate_after": "30s",
    "upload.keep": "15s",
    "upload.window": "30s",
}

# The odds of the steps. A seed has about two thirds of the themes, so that those that it has meet often.
ALWAYS = {"dataset": 1, "upload": 4, "rule": 5, "remove_rule": 2}
THEMES = {
    "erasures": {"erase": 2.5, "undo": 2},
    "drains": {"drain": 3, "cancel_drain": 1.5},
    "moves": {"move_rule": 2, "rebalance": 0.5},
    "members": {"attach": 1.5, "detach": 0.5, "container": 1},
    "repeats": {"upload_again": 1.5, "write_early": 1},
    "power": {"power_cut": 3},
    "dumps": {"dump": 1.5, "litter": 1, "audit": 0.3},
    "damage": {"damage": 2.5, "report": 1},
    "kills": {"kill": 2, "ambush": 2},
    "sickness": {"sicken": 2.5},
    "carousels": {"carousel": 1, "free": 2},
    "outages": {"cut_off": 1},
}
