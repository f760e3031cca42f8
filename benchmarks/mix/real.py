"""The model of a real grid, with a thousandth of its bytes and the same seconds. See docs/performance/real-grid.md."""

import math

from benchmarks.mix.scenario import REAL_LIFETIME

SCALE = 1000
STREAM, SUMMING = 100_000, 500_000  # Bytes a second.
LINK, WIDEST_LINK = 12_000_000, 96_000_000
DISKS_A_LINK = 3
NEAR, FAR = 20, 150  # Milliseconds, there and back.
HOME = "europe"  # Of Kestrel and the load.
SETTLING = 20  # Seconds.
SYNCING = "xrootd-5.9"
SYSTEMS = (SYNCING, "dcache", "eos-tls", "storm")  # By rank, in turn.
TENFOLD_IN_FLIGHT = 1000


def usual_shape(quick):
    return {"k": 1, "lifetime": 60, "duration": 60, "big": 50_000} if quick else {"k": 1, "lifetime": REAL_LIFETIME}


def link_of(shape, rank):
    """Bytes a second, each way."""
    return max(LINK, WIDEST_LINK // rank) if shape.tenfold else LINK


def system_of(rank):
    return SYSTEMS[(rank - 1) % len(SYSTEMS)]


def store_table(shape, rank, continent):
    link = link_of(shape, rank)
    standin = {
        "dialect": f'"{system_of(rank)}"',
        "rate": f'"{link}B"',
        "disk_rate": f'"{DISKS_A_LINK * link}B"',
        "stream_rate": f'"{STREAM}B"',
        "summing_rate": f'"{SUMMING}B"',
        "region": f'"{continent}"',
        "delay": f'"{NEAR if continent == HOME else FAR}ms"',
        "near_delay": f'"{NEAR}ms"',
        "far_delay": f'"{FAR}ms"',
        "log_readings": "true",
        "processes": math.ceil(link / (2 * LINK)),
    }
    if shape.tenfold and system_of(rank) in ("dcache", "storm"):  # They would run only 100 and 50 of those.
        standin["copies_at_once"] = TENFOLD_IN_FLIGHT
    limits = f"max_inbound = {TENFOLD_IN_FLIGHT}\nmax_outbound = {TENFOLD_IN_FLIGHT}\n" * shape.tenfold
    limits += 'readers = ["local"]\n' * shape.readers
    limits += 'sync = "trusted"\n' * (shape.trusted and system_of(rank) in ("dcache", "eos-tls"))
    return (
        f'[stores.S{rank:04d}]\nsite = "site{rank}"\ncontinent = "{continent}"\nsettling = "{SETTLING}s"\n{limits}'
        f"standin = {{ {', '.join(f'{key} = {value}' for key, value in standin.items())} }}\n"
    )


def settings(shape):
    """Only sizes differ from the defaults."""
    return {
        "model.byte_scale": SCALE,
        "verify.read_directly": f"{2**20 // SCALE}B",
        "verify.reported_bytes_per_day": f"{10**12 // SCALE}B",
        "scrub.bytes_per_day": f"{10**12 // SCALE}B",
        "standin.stores_per_process": 1 if shape.tenfold else 3,
    }
