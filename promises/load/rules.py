"""The pipeline file that the load runs under, and the sizes that go with it."""

KIB, MIB = 1 << 10, 1 << 20
FIXED_BYTES = 2 * MIB
CASE_BYTES = 64 * KIB
SCAN_FILES = 4
WIDE_FILES = 40
SHARED_FILES, PARTS = 8, 3
STEP_TASKS = 3
ATTEMPTS = 3
AT_LEAST, DEADLINE = 3, 1
TIME_LIMIT = 3
MEMORY = 64 * MIB
LEAST_SHARE = 0.5  # docs/memory.md gives the first step 54% of a node.
HANDLE_ERRORS = ("audit", "watch", "witness")
# name: (commit, more keys). Those with a keep rule have only `cal` as their reader.
RAW = {
    "close": ('"close"', 'readers = ["cal"]\nstream = true\nkeep = "until-read"'),
    "bytes": (f"{{ bytes = {FIXED_BYTES} }}", 'readers = ["cal"]\nstream = true\nkeep = { until = "cal/{1}/bytes.vis" }'),
    "exit": ('"exit"', 'readers = ["cal", "late"]\nstream = ["cal"]'),
    "closes": ("{ closes = 2 }", 'readers = ["cal", "late"]\nstream = ["cal"]'),
    "after": ('{ after = ["raw/{1}/done"] }', 'readers = ["cal", "late"]\nstream = ["cal"]'),
    "scattered": ('"close"', 'readers = ["cal", "late"]'),
    "renamed": ('"exit"', 'readers = ["cal", "late"]'),
}


def pipeline(saved: str, copies: int, step: int | None = None) -> str:
    def rule(table: str, path: str, commit: str, more: str = "") -> str:
        more += f"\ncopies = {copies}" * ((table == "files" or "store = true" in more) and copies != 2)
        return f'[[{table}]]\npath = "{path}"\ncommit = {commit}\n{more}\n\n'

    save, count = f'save_to = "{saved}"', f'{{ files = {SCAN_FILES}, matching = "*.vis" }}'
    text = "".join(
        rule("files", f"raw/*/{name}.vis", commit, f'writer = "ingest"\npoll = ["watch"]\n{more}') for name, (commit, more) in RAW.items()
    )
    text += rule("files", "raw/*/done", '"exit"', 'writer = "ingest"')
    text += rule("files", "cal/*/*.vis", '"exit"', 'writer = "cal"\nreaders = ["img", "qa"]\nstream = ["qa"]')
    text += rule("directories", "cal/*s", count, 'writer = "cal"\nreaders = ["img"]\nstream = true')
    text += rule("directories", "cal/*", count, 'writer = "cal"\nreaders = ["img"]')
    text += rule("files", "img/*/out.fits", '"exit"', f'writer = "img"\nreaders = ["pub"]\n{save}')
    text += rule("files", "qa/*/*.txt", '"close"', 'writer = "qa"')
    text += rule("directories", "img/*", '{ after = ["img/{1}/out.fits"] }', 'writer = "img"\nreaders = ["pub"]')
    text += rule("files", "reg/*/x", '"exit"', save)
    text += rule("files", "move/*/last/**", '"close"', f"{save}\nseparate = true")
    text += rule("files", "qa/*/*.late", '"close"')
    text += rule("files", "{ledger,reg}/*c/*", '"close"')
    recorded = 'writer = "rec"\nreaders = ["use"]'
    text += rule("files", "race/*/*/*.close", '"close"', recorded) + rule("files", "race/*/*/*.exit", '"exit"', recorded)
    text += rule("files", "race/*/*/*.stream", '"close"', f"{recorded}\nstream = true")
    text += rule("files", "swap/*/*.exit", '"exit"')
    made = 'writer = "maker"\nreaders = ["lister"]'
    text += rule("files", "again/*/*/*", '"close"', made)
    text += rule("directories", "again/*/*s", '{ files = 2, matching = "*" }', f"{made}\nstream = true") + rule(
        "directories", "again/*/*", '{ files = 2, matching = "*" }', made
    )
    text += rule("files", "out/*c/*", '"close"', save) + rule("files", "out/*/*", '"exit"', save)
    text += rule("files", "case/*/*.exit", '"exit"') + rule("files", "case/*/*.close", '"close"', 'writer = "case"')
    text += rule("files", "case/*/*.stream", '"close"', 'readers = ["follower"]\nstream = true')
    text += rule("files", "case/*/*.bytes", f"{{ bytes = {CASE_BYTES} }}")
    text += rule("files", "case/*/*.once", '"close"', 'readers = ["skimmer"]\nkeep = "until-read"')
    text += rule("files", "case/*/*.raw", '"close"', 'keep = { until = "case/{1}/{2}.close", any_version = true }')
    text += rule("files", "store/*/**", '"exit"', 'writer = "storer"\nreaders = ["follower"]\nseparate = true')
    text += rule("directories", "product/*/store", '"maker"', f'writer = "producer"\nstore = true\n{save}')
    text += rule("files", "night/*/*", '"exit"', 'writer = "nightly"') + rule("directories", "night/*", '"exit"', 'writer = "nightly"')
    text += rule("files", "named/*/*", '"exit"', 'writer = "named"') + rule("directories", "named/*", '"exit"', 'writer = "named"')
    text += rule("files", "fed/*/*/*.dat", '"exit"', 'writer = "feeder"\nreaders = ["awaiter", "poller"]\npoll = ["poller"]')
    text += rule("files", "case/*/*.in", '"close"', 'readers = ["skimmer"]\nkeep = { until = "case/{1}/{2}.out" }')
    text += rule("files", "case/*/*.out", '"exit"', 'writer = "skimmer"')
    text += rule("files", "case/*/*.grain", '"close"', 'readers = ["miller"]\nkeep = "until-read"')
    text += rule("files", "case/*/*.flour", '"exit"', 'writer = "miller"')
    text += rule("files", "case/*/*.ore", '"close"', 'readers = ["smelter", "skimmer"]\nkeep = "until-read"')
    text += rule("files", "case/*/*.metal", '"exit"', 'writer = "smelter"')
    text += rule("files", "case/*/*.sealed", '"exit"', 'writer = "sealer"\nreaders = ["mapper"]\nread_only = true')
    text += rule("files", "case/*/*.awaited", '"close"', 'readers = ["limited"]')
    text += rule("files", "case/*/new/*.exit", '"exit"')
    text += rule("files", "case/*/many/*.close", '"close"')
    text += rule("files", "apart/**", '"exit"', f"{save}\nseparate = true")
    text += rule("files", "queue/*/*.in", '"exit"', 'writer = "source"\nreaders = ["worker"]')
    text += rule("files", "queue/*/*.{a,b}", '"close"', 'writer = "worker"\nreaders = ["follower"]')
    text += rule("files", "drift/*/*.in", '"exit"', 'writer = "spring"\nreaders = ["drifter"]\nkeep = "until-read"')
    text += rule("files", "drift/*/*.{a,b,part}", '"close"', 'writer = "drifter"\nreaders = ["follower"]')
    sown = 'writer = "sower"\nreaders = ["reaper"]'
    text += rule("files", "harvest/*/read.raw", '"exit"', f'{sown}\nkeep = "until-read"')
    text += rule("files", "harvest/*/any.raw", '"exit"', sown + '\nkeep = { until = "harvest/{1}/any.out", any_version = true }')
    text += rule("files", "harvest/*/*.raw", '"exit"', sown + '\nkeep = { until = "harvest/{1}/{2}.out" }')
    text += rule("files", "harvest/*/*.out", '"exit"', 'writer = "reaper"')
    beams = 'writer = "beam"\nreaders = ["imager"]'
    text += rule("files", "short/*/*.vis", '"exit"', beams) + rule("files", "made/*/*", '"exit"', save)
    text += rule("directories", "short/*", count, f'{beams}\nat_least = {AT_LEAST}\ndeadline = "{DEADLINE}s"')
    text += rule("files", "wide/*/*.vis", '"exit"', beams) + rule("directories", "wide/*", f'{{ files = {WIDE_FILES}, matching = "*.vis" }}', beams)
    shared = 'writer = "sharer"\nreaders = ["parter"]'
    text += rule("files", "parts/*/*.vis", '"exit"', f'{shared}\nkeep = "until-read"')
    text += rule("directories", "parts/*", f'{{ files = {SHARED_FILES}, matching = "*.vis" }}', shared)
    text += rule("files", "planes/*/*.plane", '"close"', 'writer = "parter"')
    text += rule("files", "case/*/*.plane", '"close"', 'writer = "ranked"')
    text += rule("files", "case/*/*.log", '"exit"', 'readers = ["viewer"]\ndiagnostic = true')
    text += rule("directories", "sets/*/*.ms", '"maker"', f'writer = "setter"\nreaders = ["viewer"]\nstore = true\n{save}')
    text += f"[steps.parter]\nattempts = {ATTEMPTS}\n\n"
    text += "".join(f'[steps.{name}]\nretry = "clean"\n\n' for name in ("setter", "flagger", "tallier"))
    text += "".join(f"[steps.{name}]\ntasks = {STEP_TASKS}\n\n" for name in ("nightly", "named"))
    text += f"[steps.worker]\nattempts = {ATTEMPTS}\n\n"
    text += '[steps.drifter]\nattempts = 2\nretry = "clean"\n\n'
    text += f'[steps.limited]\ntime_limit = "{TIME_LIMIT}s"\n\n'
    text += "[steps.cal]\nraw_closes = false\n\n"
    text += "[steps.skimmer]\nsink = true\n\n"
    text += '[steps.swap]\nretry = "clean"\n\n'
    text += "".join(f"[steps.{name}]\nhandles_errors = true\n\n" for name in HANDLE_ERRORS)
    if step:
        parties = f'writer = "s{step}"\nreaders = ["gather"]'
        text += rule("files", f"step/{step}/*.dat", '"exit"', parties) + rule("directories", f"step/{step}", '"exit"', parties)
        text += f"[steps.s{step}]\ntasks = {STEP_TASKS}\n"
    return text
