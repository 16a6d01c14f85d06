"""Rules for how long calls take, for memory, and for the cluster's health."""

from promises.judge.history import History
from promises.load.rules import MEMORY
from promises.record import NEVER, Json

LEVEL = 13  # The only one that docs/install.md says this release speaks.
CALM_STALL = 5
STATUS_WITHIN = 10
MOST_MEMORY = MEMORY + (96 << 20)


class Health(History):
    def stalls(self, task: Json) -> None:
        """Times the calls that wait for no other task: writers', and reads of the archive."""
        ran = [each for each in task["ops"] if "t0" in each]
        if task["step"] == "browse":
            role, calls = "reader", [(each["op"], *each["slow"]) for each in ran if each["op"] == "get" and "slow" in each]
        elif task["step"] in ("trickle", "ingest", "archive", "vault", "result") or task.get("timed") or task.get("crowd"):
            role, calls = "writer", [(each["op"], *each["slow"]) for each in ran if each.get("slow", [0])[0]]
            if ran and ran[-1]["op"] == "exit":
                calls.append(("the end of weir run", ran[-1]["t0"], task["t1"]))
        else:
            return
        if task.get("crowd"):  # To start and end so many processes takes this machine a while.
            calls = [call for call in calls if call[0] != "the end of weir run"]
        elif ran:
            calls.append(("the start of weir run", task["t0"], ran[0]["t0"]))
        for what, t0, t1 in calls:
            faults = self.during(t0, t1)
            if not t0 or "cancelled" in task:
                continue
            own = [fault for fault in faults if task["node"] in fault["victims"] + fault["slowed"]]
            if role == "writer" and any(each["node"] == task["node"] and t0 < each["t1"] and each["t0"] < t1 for each in self.full):
                self.verdict.stalls["its node is full"][role] = max(self.verdict.stalls["its node is full"][role], t1 - t0)
                continue
            if any(fault.get("partial") for fault in own):
                ends = self.verdict.stalls[own[0]["kind"] + ", its ends"]
                ends[role] = max(ends[role], t1 - t0)
            if own and all(task["node"] not in fault["victims"] and not fault.get("refuses") and not fault.get("partial") for fault in own):
                t0 = min(t1, max(t0, *(fault["lifted"] for fault in own)))  # A node that was only slowed is timed from when that ended.
            elif own and not all(fault["stall"] is None and len(fault["victims"]) > 2 for fault in own):
                continue
            t0 = max(
                [t0]
                + [
                    min(end, t1)
                    for fault in faults
                    for node, begin, end in fault.get("silences", [])
                    if node == task["node"] and begin < t1
                ]
            )
            longest = max(faults, key=lambda fault: min(t1, fault["t1"]) - max(t0, fault["t0"]), default={"kind": "none"})
            self.verdict.stalls[longest["kind"]][role] = max(self.verdict.stalls[longest["kind"]][role], t1 - t0)
            limit = max((fault["stall"] or NEVER for fault in faults), default=CALM_STALL)
            if (
                what == "fsync" or what in ("write", "close") and any("y" in each.get("flags", "") for each in ran)
            ):  # It may wait for the disk.
                limit += sum(max(0, min(t1, each["t1"]) - max(t0, each["t0"])) for each in self.slow_disk)
            self.expect(
                "crowd" if task.get("crowd") else "stall",
                t1 - t0 <= limit,
                task,
                f"a {role} waited {t1 - t0:.1f} s in {what}, of {limit} allowed",
            )

    def statuses(self) -> None:
        peaks: dict[str, tuple[int, Json]] = {}
        for entry in self.entries:
            if entry["type"] == "status":
                self.expect("status", entry["t1"] - entry["t0"] <= STATUS_WITHIN, entry, f"it took {entry['t1'] - entry['t0']:.1f} s")
                self.expect(
                    "status",
                    not (entry["healthy"] and entry["gone"]),
                    entry,
                    f"healthy, though {entry['gone']} had not run since before it was asked",
                )
                for node, used in entry["memory"].items():
                    if used > peaks.get(node, (0, entry))[0]:
                        peaks[node] = used, entry
        for node, (used, entry) in peaks.items():
            self.expect("memory", used <= MOST_MEMORY, entry, f"{node} had {used >> 20} MiB resident, of {MOST_MEMORY >> 20} allowed")
        self.verdict.notes["the most MiB that a server had resident"] = max((used for used, _ in peaks.values()), default=0) >> 20

    def levels(self) -> None:
        for entry in self.entries:
            if entry["type"] == "status" and entry["healthy"]:
                self.expect("level", entry["level"] == LEVEL, entry, f"the level is {entry['level']}, not {LEVEL}")

    def liveness(self) -> None:
        self.verdict.checked["room"] += sum(entry["type"] == "status" for entry in self.entries)
        for task in self.tasks:
            self.expect("live", "hung" not in task, task, f"it never ended: {task.get('hung')}")
        for entry in self.entries:
            if entry["type"] in ("unhealthy", "gave_up", "harness_error"):
                self.expect("live", False, entry, str(entry.get("text") or [entry["what"], entry.get("status", {}).get("problems")]))
            elif entry["type"] == "lost_result":
                gens = [gen for gen in self.at[entry["path"]] if gen.t_met < entry["t"] and not gen.is_unlink]
                fair = not gens or any(self.may_be_gone(gen, entry["t"]) for gen in gens)
                self.expect("save", fair, entry, f"{entry['path']} was lost unsaved, though no crash of all can have taken {gens}")
            elif entry["type"] == "died":
                self.expect("live", False, entry, f"{entry['what']}, died")
            elif entry["type"] == "stuck_full":
                self.expect(
                    "room",
                    False,
                    entry,
                    f"{entry['node']} stalled its writers for {entry['t1'] - entry['t0']:.0f} s; the nodes were this full: "
                    + ", ".join(f"{name} {used:.0%}" for name, used in entry["used"].items()),
                )
            elif entry["type"] == "stranded":
                lost = any(self.may_be_lost(gen, entry["t"] - 30, entry["t"]) for gen in self.at[entry["target"]])
                self.expect(
                    "keep", lost, entry, f"{entry['source']} was freed, though its reader's output {entry['target']} is not committed"
                )
            elif entry["type"] == "fault" and entry.get("files_after"):
                self.verdict.notes[f"{entry['kind']}: committed files lost"] += entry["files_after"]["lost"]
                self.verdict.notes[f"{entry['kind']}: committed files in the catalog"] += entry["files_after"]["committed"]
        end: Json = next((entry for entry in self.entries if entry["type"] == "end"), {"type": "end", "stuck": "all"})
        if self.expect("live", not end["stuck"], end, f"{end['stuck']} scenarios did not end"):
            left = {key: count for key, count in end["status"]["files"].items() if count}
            self.expect("live", not left, end, f"after everything was deleted, weir status counts {left}")
