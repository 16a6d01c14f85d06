"""The rules' names, and the tally of a record's checks."""

from collections import Counter, defaultdict

PROMISES = {
    "bytes": "a read gives only bytes already written, at their offsets, from one generation",
    "eof": "end-of-file, and a short read, come only after the commit and at the full size",
    "early": "only a streaming reader gets bytes before the commit",
    "durable": "a commit is never revoked or lost, and a reader's error has a cause",
    "fresh": "a task sees what earlier tasks did, and a running one trails little",
    "writer": "a task on a sound node meets no error, and `weir run` gives its status",
    "taint": "a task that was given an error has failed, and commits nothing more",
    "signal": "a timer interrupts no call, bar a wait for a lock",
    "busy": "one node at a time writes a file",
    "ahead": "of writers that race for one name, none is told 0 for what the log refused",
    "claim": "only one task is told that it made a folder, or the others fail",
    "clean": "a failed file gives EIO, until its task's clean retry has restored it",
    "remade": "a listed reader's listing outlasts a folder that is made again, or its task fails",
    "size": "a size is final unless the task polls, never shrinks or runs ahead, and user.weir.state is true",
    "listing": "a ruled directory's listing ends only once its rule is met",
    "step": "a step ends only when its tasks have",
    "wait": "`weir wait` tells the truth",
    "keep": "a file is freed only as its keep rule says",
    "retry": "a task that weir counts as lost frees no input, so it can be run again",
    "save": "a save_to copy is a whole commit, never goes back, and comes",
    "fsync": "`weir salvage` finds what was synced",
    "lock": "locks exclude each other",
    "append": "an append under a lock is never lost, and the next holder sees it",
    "move": "a rename of a directory, or between two, is atomic",
    "restore": "a committed version outlasts an edit or a rename that fails, with its bytes and its time",
    "failed": "a failed file never looks empty, and takes no patch",
    "why": "`weir why` and the log tell of a failed file",
    "update": "of tasks that write their own parts of one file, none that got 0 loses its part",
    "refused": "a refused write, or a hole in a stream, fails the file; other holes read as zeros",
    "own": "a task reads its own file as on a disk, with a name or without",
    "accept": "`weir accept` commits the bytes that were synced, and none that nobody wrote",
    "empty": "nobody is told that a growing file with bytes is empty",
    "dirlock": "a lock on a directory holds between nodes, or is refused",
    "exit": "the status of `weir run` agrees with the commit, if it is cancelled or a child outlives the command",
    "inputs": "a listed reader waits for an input whose folders are yet to be made",
    "freed": "`keep` frees a file within 5 s of its rule, and not for a part of it read or for last night's output",
    "night": "a directory fires on its own night's success, for which a task's latest attempt counts once",
    "product": "after `weir wait --saved`, a saved folder is the present version and nothing else",
    "lost": "a task whose node was lost changes nothing more",
    "mass": "each of 10,000 files that were open on a lost node gives EIO",
    "undo": "a retry that is not clean finds its failed files failed, and fails if it leaves them so",
    "fence": "once a repeat's command has started, the earlier run of its `--task` has failed and changes nothing; its silent node is not awaited",
    "name": "runs with one name, in turn, are one task; with other ranks or ids, or at once, they are not",
    "declared": "a listed reader's listing ends, and a folder is missing, only once the writer step has ended",
    "until": "`until` frees a file only if its output's task opened that version, and then within 5 s",
    "store": "a store's copy mirrors its removals, and no saved copy is deleted",
    "handle": "after its task's change or lock, an older handle gives the new bytes or ESTALE",
    "holder": "a program whose lock was lost with its node changes nothing more, and nor does its child",
    "outputs": "an attempt's outputs commit only after its success, and then all do",
    "once": "a match has one success at most",
    "queue": "a match is tried as often as it should be, its readers wait for that, and a worker's status is true",
    "consumed": "a confirmed input is readable, or its output is committed and was made from all of it",
    "evidence": "`until-read` frees a file only for a task that has a result and has lost no output, and then within 5 s",
    "drift": "a moved attempt changes nothing more, leaves nothing, frees nothing and uses up no attempt, and a match moves once",
    "sealed": "a `read_only` file is mapped in its present version, and its readers cannot change it",
    "parts": "each member is in exactly one part, a retry gets the same members, and a part's output is that of its success",
    "ranks": "a task's and its ranks' files commit with its success, all or none, and it fails if a rank fails or outlasts it",
    "sets": "a task sees one committed version of a declared store, the last outlives a failed change, and a whole one is saved or salvaged",
    "folders": "no folder comes to where a file rule with readers or `save_to` matches, and a refused rename moves nothing",
    "rows": "a clean task's growing files commit all or none, so its retry appends once",
    "heirs": "a crash of all nodes leaves the output of an input that was freed from a disk",
    "owed": "`weir status` names a store that was lost unsaved, even once it has been removed",
    "log": "a failed `diagnostic` file gives what survives to others, and EIO to its listed readers",
    "revived": "after a supervised crash, only a task that handles errors goes on, and it gets 0 only if it has lost no file",
    "usurped": "no change of a killed lock holder comes after the next holder's",
    "linked": "a task that got 0 loses no write to a file that `link` and `unlink` gave a new name",
    "short": "a directory fires short only past its deadline, with the same committed members for all, and keeps a late one",
    "marked": "what is made from a directory that fired short is marked, also where it is saved, and nothing else is",
    "moved": "what has moved to the overflow, whole or in parts, is read whole; a whole file even after a crash of all",
    "overflow": "writers go on past a full node, late and failed files move, and deleted ones leave the overflow",
    "cancel": "`weir tasks` lists a task, and once `weir cancel` gives 0 or signals it, it has failed and changes nothing",
    "overdue": "a task is fenced and then signalled at its `time_limit`, towards which its waits do not count",
    "helper": "a task lasts until its helpers have ended, bar a named daemon, which can then change nothing",
    "astray": "a task that uses another node's mount is refused, and has failed",
    "opened": "the reader of a directory that is opened ahead gets each file's present version",
    "copies": "under `copies = 3`, two nodes that die at once take no committed or synced byte, and fail no other node's writer",
    "filled": "in a directory that one node fills, no name is made twice, and no committed file follows a missing one",
    "level": "the cluster's level is always the release's",
    "stall": "a call waits no longer than the fault allows",
    "crowd": "nor does one of hundreds in one folder",
    "room": "no node stays full, with its writers stalled, while the load fills under half of the cluster",
    "told": "a blocked reader hears of its writer's lost node in time",
    "status": "`weir status` answers in time, and is not healthy without a node",
    "memory": "a server stays within --memory plus 96 MiB",
    "live": "every task ends, commands succeed, and the cluster heals",
}


class Verdict:
    def __init__(self) -> None:
        self.tasks = self.calls = 0
        self.checked: Counter[str] = Counter()
        self.faults: Counter[str] = Counter()
        self.notes: Counter[str] = Counter()
        self.violations: list[tuple[str, str]] = []
        self.stalls: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))

    def summary(self) -> str:
        broken = ", ".join(f"{promise} {count}" for promise, count in Counter(each[0] for each in self.violations).items())
        return (
            f"{sum(self.faults.values())} faults, {self.tasks} tasks, {self.calls} operations, {sum(self.checked.values())} checks, "
            f"{len(self.violations)} violations" + (f" ({broken})" if broken else "")
        )

    def report(self, most: int = 6) -> None:
        for promise, text in PROMISES.items():
            found = [each for each in self.violations if each[0] == promise]
            print(f"{promise:8} {self.checked[promise]:7} checked {len(found):5} broken   {text}")
            for _, why in found[:most]:
                print(f"    {why}")
        print("fault                count   longest call in seconds on other nodes: writer, reader; until a lost writer's follower is told")
        for kind in sorted(self.stalls):
            print(
                f"{kind:20} {self.faults[kind]:5}   {self.stalls[kind]['writer']:5.1f} {self.stalls[kind]['reader']:5.1f} {self.stalls[kind]['told']:5.1f}"
            )
        for note, count in sorted(self.notes.items()):
            print(f"note: {note}: {count}")
