"""Faults of servers that go on running, and of commands that meet each other, each as a method `fault_KIND`."""

import os
import resource
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable

from promises.cluster import Node, covered
from promises.faults import Faults
from promises.load.attempts import SILENCE, Fence
from promises.load.crashes import Heir, Owed, Rows
from promises.load.filling import Filled
from promises.load.handles import LostLock
from promises.load.nights import Consumers, Hoard, Lost
from promises.load.overflow import Flood
from promises.load.restarts import Revived
from promises.load.round import Round
from promises.nemesis import RETIRING, TOLD_OF_CRASH, TOLD_OF_SILENCE
from promises.record import now


class Troubles(Faults):
    def limited(self, nodes: list[Node], kind: int, most: int, seconds: float) -> None:
        for node in nodes:
            node.limit(kind, most)
        time.sleep(seconds)
        for node in nodes:
            node.limit(kind, None)
            if node.ended(0):
                self.world.note("died", t=now(), what=f"{node.name}'s server, in {self.episode['kind']}")
                self.episode["several"] = True
                self.cluster.start(node)

    def fault_short_of_descriptors(self) -> None:
        [node] = self.choose()
        self.hurt([node], stall=RETIRING)
        self.limited([node], resource.RLIMIT_NOFILE, 3, 6)

    def fault_refusing_disk(self) -> None:
        """No write to a file succeeds, as on a full disk."""
        [node] = self.choose()
        self.hurt([node], stall=RETIRING)
        self.limited([node], resource.RLIMIT_FSIZE, 0, 8)

    def fault_refusing_disks_then_kill_all(self) -> None:
        """What was on the disks must still be there."""
        self.await_old_files()
        self.episode["t0"] = now()
        self.hurt(self.cluster.nodes)
        for node in self.cluster.nodes:
            node.limit(resource.RLIMIT_FSIZE, 0)
        time.sleep(5)
        self.fault_kill_all()

    def fault_damaged_disk(self) -> None:
        """Readers get the other copy. The disk is then replaced, so that the next fault finds two sound copies."""
        [node] = self.choose()
        node.damage_spill(self.rng)
        Round(self.world, f"damaged/{now()}").audit(self.world.archive)
        self.crash(node, Node.wipe)

    def fault_old_disk_after_absence(self) -> None:
        """One node misses some changes, and after `weir down` another has an old disk."""
        absent, old = self.choose(2)
        self.hurt([absent])
        self.cluster.kill(absent)
        self.sleep(3, 5)
        self.await_status(lambda status: not status["files"]["under_replicated"], "repaired", within=30)
        self.fault_down_up(old.restore_disk if os.path.exists(old.old_disk) else old.wipe, must=False)

    def fault_refused_link(self) -> None:
        """A firewall rejects what one node sends to another, which makes that look dead."""
        first, second = self.choose(2)
        self.hurt([first, second], stall=RETIRING)
        second.deafen([first], "meta l4proto tcp reject with tcp reset")
        self.sleep(5, 8)
        self.cluster.mend()

    def fault_read_only_target(self) -> None:
        """The save_to folder takes no changes for a while, so that they pile up."""
        self.choose()
        with covered(self.world.saved):
            self.sleep(8, 10)

    def fault_down_in_term(self) -> None:
        """`weir down` meets servers that are saving their files after SIGTERM."""
        self.choose()
        for node in self.cluster.nodes:
            node.signal(signal.SIGTERM)
        self.fault_down_up(must=False)

    def fault_two_drains(self) -> None:
        nodes = self.choose(2)
        for _ in nodes:
            self.grow()
        self.hurt(nodes, unmounts=True)
        for thread in [self.world.thread(self.command, "drain", node.name) for node in nodes]:
            thread.join()
        self.cluster.nodes = self.others(*nodes)

    def fault_interrupted_drain(self) -> None:
        [node] = self.choose()
        self.grow()
        self.hurt([node], "slowed", refuses=node.name)
        if self.cluster.command("drain", node.name, timeout=self.rng.uniform(0.1, 1))[0] == 0:
            self.cluster.nodes = self.others(node)
        else:
            self.drain(node)

    def fault_pause_past_a_retry(self) -> None:
        node, other = self.choose(2)
        case = Lost(self.world, f"lost/{now()}")
        case.begin(node, self.rng.choice([10, 20]))
        time.sleep(1)
        self.episode["struck"] = now()
        self.hurt([node], told=TOLD_OF_SILENCE)
        node.signal(signal.SIGSTOP)
        time.sleep(13)
        case.run_again(other)
        node.signal(signal.SIGCONT)
        self.episode["lifted"] = now()
        case.end()

    def fault_pause_past_a_lock(self) -> None:
        node, other = self.choose(2)
        case = LostLock(self.world, f"lock/{now()}")
        case.begin(node, 18)
        time.sleep(1)
        self.episode["struck"] = now()
        self.hurt([node], told=TOLD_OF_SILENCE)
        node.signal(signal.SIGSTOP)
        case.take_over(other)
        time.sleep(14)
        node.signal(signal.SIGCONT)
        self.episode["lifted"] = now()
        case.end()

    def fault_kill_past_a_lock(self) -> None:
        node, other = self.choose(2)
        case = LostLock(self.world, f"lock/{now()}")
        case.begin(node, 14)
        time.sleep(1)
        self.crash(node, lambda _: case.take_over(other))
        self.episode["lifted"] = now()
        case.end()

    def fault_pause_as_readers_exit(self) -> None:
        node, other = self.choose(2)
        case = Consumers(self.world, f"consumers/{now()}")
        time.sleep(max(0, case.begin(node) - now()))
        self.episode["struck"] = now()
        self.hurt([node], told=TOLD_OF_SILENCE)
        node.signal(signal.SIGSTOP)
        time.sleep(13)
        node.signal(signal.SIGCONT)
        self.episode["lifted"] = now()
        case.end(other)

    def fault_kill_as_readers_exit(self) -> None:
        node, other = self.choose(2)
        case = Consumers(self.world, f"consumers/{now()}")
        time.sleep(max(0, case.begin(node) - now()))
        self.hurt([node], told=TOLD_OF_CRASH)
        self.cluster.kill(node)
        self.episode["struck"] = now()
        self.sleep(1, 2)
        self.cluster.start(node)
        self.episode["lifted"] = now()
        case.end(other)

    def as_clean_tasks_exit(self, strike: Callable[[Node], object]) -> None:
        node, other = self.choose(2)
        at = now() + 4
        exits = [at - 0.004 * 1.5**index for index in range(14)]  # From 4 ms to 0.8 s before, however fast commits are.
        cases = [self.world.thread(Rows(self.world, f"rows/{t}").stage, node, other, t) for t in exits]
        time.sleep(max(0, at - now()))
        self.episode.update(t0=now(), struck=now())
        self.hurt([node], told=TOLD_OF_SILENCE)
        strike(node)
        self.episode["lifted"] = now()
        for case in cases:
            case.join()

    def fault_kill_as_clean_tasks_exit(self) -> None:
        self.as_clean_tasks_exit(self.crash)

    def fault_pause_as_clean_tasks_exit(self) -> None:
        self.as_clean_tasks_exit(lambda node: self.freeze(node, 13, 15))

    def fault_freeing_then_kill_all(self) -> None:
        ways = ["its reader", "a second reader", "a later step"] * 4
        cases = [Heir(self.world, f"heir/{now()}/{index}") for index in range(len(ways))]
        for thread in [self.world.thread(case.begin, way) for case, way in zip(cases, ways)]:
            thread.join()
        self.episode["t0"] = now()
        self.fault_kill_all()
        for case in cases:
            case.end()

    def fault_unsaved_stores_then_kill_all(self) -> None:
        cases = [Owed(self.world, f"owed/{now()}/{index}") for index in range(3)]
        with covered(self.world.saved):
            for case in cases:
                case.begin()
            self.fault_kill_all()
        for case in cases:
            case.end()

    def fault_kill_with_open_files(self) -> None:
        node, other = self.choose(2)
        case = Hoard(self.world, f"hoard/{now()}")
        if ready := case.begin(node):
            self.hurt([node], told=TOLD_OF_CRASH)
            self.cluster.kill(node)
            self.episode["struck"] = now()
            self.sleep(1, 2)
            self.cluster.start(node)
        self.episode["lifted"] = now()
        case.end(other, ready)

    def fault_kill_supervised(self) -> None:
        """A server is put under a supervisor, crashes twice, and is then stopped on purpose, which must end the supervisor too."""
        node, other = self.choose(2)
        self.hurt([node], unmounts=True)
        node.signal(signal.SIGTERM)
        node.ended(60)
        self.cluster.start(node, "--supervise")
        supervisor = node.server
        for _ in range(2):
            if not self.await_spare():
                return
            self.cluster.adopt()
            self.world.shunned = set()
            case = Revived(self.world, f"revived/{now()}")
            time.sleep(max(0, case.begin(node) - now()))
            struck = now()
            self.cluster.kill(node)
            node.gone = None
            case.end(other, struck)
        if self.await_spare() and supervisor:
            self.cluster.adopt()
            node.signal(signal.SIGTERM)
            try:
                supervisor.wait(60)
            except subprocess.TimeoutExpired:
                self.world.note("gave_up", t=now(), what=f"the end of {node.name}'s supervisor")
            self.cluster.start(node)

    def fault_restart(self) -> None:
        """`weir restart` may make a node's programs wait, and fails none of its tasks."""
        [node] = self.choose()
        self.hurt([node], "slowed")
        self.command("restart", node.name)

    def while_filling(self, strike: Callable[[Node], object]) -> None:
        """It strikes a node that is filling several directories. Rivals come to half of them just afterwards."""
        [node] = self.choose()
        at = now() + 3
        leads = [self.rng.uniform(0.2, 1.5) for _ in range(8)]
        cases = [
            self.world.thread(Filled(self.world, f"filled/{lead}").stage, node, at - lead, lead + 0.2 if index % 2 else None)
            for index, lead in enumerate(leads)
        ]
        time.sleep(max(0, at - now()))
        self.episode["struck"] = now()
        self.hurt([node], told=TOLD_OF_SILENCE)
        strike(node)
        self.episode["lifted"] = now()
        for case in cases:
            case.join()

    def fault_kill_while_filling(self) -> None:
        self.while_filling(self.crash)

    def fault_pause_while_filling(self) -> None:
        self.while_filling(lambda node: self.freeze(node, 13, 15))

    def fault_cut_while_filling(self) -> None:
        self.while_filling(lambda node: node.unplug(14))

    def past_a_fence(self, silence: Callable[[Node], object]) -> None:
        """A node is silent for too short a time to be lost, and its tasks are repeated meanwhile. Some were just about to end."""
        [node] = self.choose()
        at = now() + 3
        cases = [self.world.thread(Fence(self.world, f"fence/{at}/{index}").stage, node, at) for index in range(12)]
        time.sleep(max(0, at - now()))
        self.hurt([node], "slowed")
        silence(node)
        self.episode["lifted"] = now()
        for case in cases:
            case.join()

    def fault_pause_past_a_fence(self) -> None:
        self.past_a_fence(lambda node: self.freeze(node, SILENCE, SILENCE))

    def fault_cut_past_a_fence(self) -> None:
        self.past_a_fence(lambda node: node.unplug(SILENCE))

    def fault_deaf_past_a_fence(self) -> None:
        self.past_a_fence(lambda node: self.cut(self.others(node), [node], SILENCE, SILENCE, both=False))

    def fault_overflow_unmounted(self) -> None:
        """The shared disk leaves a bare mount point, and a server restarts meanwhile. Reads may wait, but get no error."""
        [node] = self.choose()
        self.episode.update(stall=None)
        with covered(self.world.overflow, by=tempfile.mkdtemp(dir=self.world.folder)):
            self.sleep(2, 4)
            self.crash(node)
            self.sleep(4, 6)

    def flood(self, then: Callable[[Node], object], meanwhile: Callable[[Node], object] = lambda other: None) -> None:
        node, other = self.choose(2)
        self.episode.update(stall=None)  # Writers go at the shared disk's speed.
        case = Flood(self.world, f"flood/{now()}")
        writing = self.world.thread(case.begin, node)
        meanwhile(other)
        writing.join()
        then(node)
        self.episode.setdefault("lifted", now())
        if not (crash_of_all := self.episode.get("may_lose", False)):
            self.await_healthy()
        case.end(crash_of_all)

    def fault_kill_in_overflow(self) -> None:
        def crash(other: Node) -> None:
            self.await_status(lambda status: status["overflow"]["part_bytes"], "moving parts")
            self.crash(other)

        self.flood(lambda node: None, crash)

    def fault_overflow_then_empty_disk(self) -> None:
        self.flood(lambda node: self.crash(node, Node.wipe))

    def fault_overflow_then_down_up(self) -> None:
        self.flood(lambda node: self.fault_down_up())

    def fault_overflow_then_kill_all(self) -> None:
        self.flood(lambda node: self.fault_kill_all())


KINDS = [name.removeprefix("fault_") for name in [*vars(Faults), *vars(Troubles)] if name.startswith("fault_")]
