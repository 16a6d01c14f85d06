//! A step with eight workers of two slots, each on a node of its own.

use super::super::tests::Bench;
use super::*;
use crate::{AttemptEnd, Condition, Now, TICK, WorkerId};

const LEADER: NodeId = NodeId(99);
const SECOND: Duration = Duration::from_secs(1);

struct Night {
    bench: Bench,
    workers: Vec<WorkerId>,
    mover: Mover,
    out: Outbox,
    /// The nodes that send no heartbeats.
    silent: Vec<u16>,
    matches: u32,
}

impl Night {
    fn new(rules: &str) -> Self {
        let mut bench = Bench::new();
        bench.apply(RootOp::Apply { rules: rules.into() }).unwrap();
        let workers = (0..8).map(|node| bench.worker(node, 2)).collect();
        let (mover, out) = (Mover::default(), Outbox::new(LEADER, 0, Now::default()));
        let mut night = Self { bench, workers, mover, out, silent: Vec::new(), matches: 0 };
        night.wait(TICK);
        night
    }

    /// Whose first eight attempts have taken `work` each.
    fn after_peers(work: Duration) -> Self {
        let mut night = Self::new("steps.s.retry = 'clean'");
        let peers = night.start(8);
        night.report(peers.iter().filter(|_| work >= Effort::LEAST), Duration::ZERO, work);
        peers.into_iter().for_each(|it| drop(night.bench.end(it, true, AttemptEnd::default())));
        assert_eq!(night.wait(TICK), []);
        night
    }

    /// Adds matches, and starts all that have been claimed.
    fn start(&mut self, count: u32) -> Vec<TaskId> {
        for _ in 0..count {
            self.matches += 1;
            self.bench.see(Condition::Ready, &[&format!("1/{}", self.matches)]);
        }
        let mut tasks = Vec::new();
        for &worker in &self.workers {
            for claim in self.bench.orders(worker).unwrap().claims {
                tasks.push(self.bench.start(worker, claim).unwrap().0);
            }
        }
        tasks
    }

    fn report<'t>(
        &mut self,
        tasks: impl IntoIterator<Item = &'t TaskId>,
        lag: Duration,
        work: Duration,
    ) {
        self.mover.told(
            &self.bench.root,
            "s",
            tasks
                .into_iter()
                .map(|&task| Effort {
                    task,
                    lag,
                    work,
                    crawl: Duration::ZERO,
                    trail: Duration::ZERO,
                })
                .collect(),
        );
    }

    /// Gives the attempts that are moved meanwhile.
    fn wait(&mut self, span: Duration) -> Vec<TaskId> {
        let (until, mut moved) = (self.out.now + span, Vec::new());
        while self.out.now < until {
            self.out.now += TICK;
            let speaking = (0..8).filter(|node| !self.silent.contains(node));
            speaking.for_each(|node| self.mover.heard(NodeId(node), self.out.now));
            for op in self.mover.tick(&self.bench.root, &mut self.out) {
                if let RootOp::Move { task, .. } = op {
                    moved.push(task);
                }
                self.bench.apply(op).unwrap();
            }
        }
        moved
    }

    fn slow(&self) -> Vec<NodeId> {
        self.bench.root.roster.slow.keys().copied().collect()
    }
}

#[test]
fn a_silent_node_loses_its_attempts_its_claims_and_its_scouting_until_it_speaks() {
    let mut night = Night::after_peers(Duration::ZERO);
    let running = night.start(8);
    night.bench.see(Condition::Ready, &["1/unstarted"]);
    assert_eq!(night.bench.orders(night.workers[0]).unwrap().claims.len(), 1);
    night.silent = vec![0];
    assert_eq!(night.wait(SECOND * 3 / 2), []);
    assert_eq!(night.wait(SECOND / 2), [running[0]]);
    assert!(night.bench.orders(night.workers[0]).unwrap().scouting.is_none());
    let started = night.start(20);
    assert!(started.len() == 7 && started.iter().all(|it| it.node.node() != NodeId(0)));
    night.silent.clear();
    night.wait(TICK);
    assert_eq!((night.slow(), night.start(0).len()), (vec![], 2));
}

#[test]
fn a_leader_that_hears_few_moves_nothing() {
    let mut night = Night::after_peers(Duration::ZERO);
    night.start(8);
    night.silent = (0..5).collect();
    assert_eq!((night.wait(SECOND * 5), night.slow()), (vec![], vec![]));
}

#[test]
fn only_a_step_that_can_be_repeated_safely_is_moved() {
    for keys in [
        "attempts = 3",
        "retry = 'clean', attempts = 1",
        "retry = 'clean', speculate = false",
        "retry = 'clean', sink = true",
    ] {
        let mut night = Night::new(&format!("steps.s = {{ {keys} }}"));
        night.start(8);
        night.silent = vec![0];
        assert_eq!(night.wait(SECOND * 5), [], "{keys}");
    }
}

#[test]
fn a_straggler_is_moved_and_gets_work_only_when_the_others_are_busy() {
    let mut night = Night::after_peers(SECOND * 2);
    let slow = night.start(1)[0];
    night.report([&slow], SECOND * 6, SECOND * 6);
    assert_eq!(night.wait(TICK), []);
    night.report([&slow], SECOND * 7, SECOND * 7);
    assert_eq!((night.wait(TICK), night.slow()), (vec![slow], vec![slow.node.node()]));
    assert!(night.start(13).iter().all(|it| it.node != slow.node));
    assert_eq!(night.start(1)[0].node, slow.node);
    night.wait(BEHIND_FOR);
    assert_eq!(night.slow(), []);
}

#[test]
fn a_match_that_is_simply_long_is_moved_once() {
    let mut night = Night::after_peers(Duration::ZERO);
    let first = night.start(1);
    night.report(&first, SECOND, SECOND);
    assert_eq!(night.wait(TICK), first);
    let second = night.start(0);
    night.report(&second, SECOND * 1000, SECOND * 1000);
    assert_eq!(night.wait(SECOND), []);
    night.bench.end(second[0], true, AttemptEnd::default()).unwrap();
}

#[test]
fn an_attempt_that_runs_on_after_its_move_is_no_peer() {
    let mut night = Night::after_peers(Duration::ZERO);
    let running = night.start(2);
    night.report(&running[..1], SECOND, SECOND);
    assert_eq!(night.wait(TICK), running[..1]);
    night.report(&running[..1], SECOND * 9, SECOND * 9);
    night.report(&running[1..], SECOND, SECOND);
    assert_eq!(night.wait(TICK), running[1..]);
}

#[test]
fn an_overload_moves_nothing() {
    // Many nodes are behind.
    let mut night = Night::after_peers(Duration::ZERO);
    let running = night.start(8);
    night.report(&running[..3], SECOND * 60, SECOND * 60);
    assert_eq!(night.wait(SECOND), []);
    // Only one is, but no slot is free.
    let mut night = Night::after_peers(Duration::ZERO);
    let running = night.start(16);
    night.report(&running[..1], SECOND * 60, SECOND * 60);
    assert_eq!((night.wait(SECOND), night.slow()), (vec![], vec![]));
}

#[test]
fn a_link_that_crawls_loses_all_its_attempts_at_once_unless_the_peers_took_as_long() {
    for (peers_work, moves) in [(Duration::ZERO, 2), (SECOND * 20, 0)] {
        let mut night = Night::new("steps.s.retry = 'clean'");
        let peer = night.start(1)[0];
        night.report([&peer], Duration::ZERO, peers_work);
        night.bench.end(peer, true, AttemptEnd::default()).unwrap();
        night.wait(TICK);
        let running = night.start(9);
        let shares_its_node =
            |it: &&TaskId| running.iter().filter(|other| other.node == it.node).count() == 2;
        let task = *running.iter().find(shares_its_node).unwrap();
        let (lag, trail) = Default::default();
        let effort = Effort { task, lag, work: SECOND, crawl: SECOND * 20, trail };
        night.mover.told(&night.bench.root, "s", vec![effort]);
        let moved = night.wait(TICK);
        assert!(moved.len() == moves && moved.iter().all(|it| it.node == task.node), "{moved:?}");
    }
}

#[test]
fn a_follower_that_trails_is_moved_in_the_first_scan_unless_it_has_few_peers_or_many_trail() {
    for (started, trailing, moves) in [(8, 2, 2), (8, 3, 0), (4, 1, 0)] {
        let mut night = Night::new("steps.s.retry = 'clean'");
        let (running, (lag, work, crawl)) = (night.start(started), Default::default());
        let effort = |&task| Effort { task, lag, work, crawl, trail: SECOND };
        night.mover.told(&night.bench.root, "s", running[..trailing].iter().map(effort).collect());
        assert_eq!((night.wait(TICK).len(), night.slow().len()), (moves, moves));
    }
}

#[test]
fn a_follower_whose_namesake_was_moved_off_another_node_stays_for_a_while() {
    let mut night = Night::new("steps.s.retry = 'clean'");
    night.start(6);
    let mut trail = |path: &str, after: Duration| {
        night.wait(after);
        night.bench.see(Condition::Ready, &[path]);
        let [task] = night.start(0)[..] else { panic!("{path} has not started alone") };
        let (lag, work, crawl) = Default::default();
        let effort = Effort { task, lag, work, crawl, trail: SECOND };
        night.mover.told(&night.bench.root, "s", vec![effort]);
        let moved = night.wait(TICK).len();
        let last = night.start(0).pop().unwrap_or(task);
        drop(night.bench.end(last, true, AttemptEnd::default()));
        moved
    };
    // Each comes while the node that was last blamed is still passed over.
    let moves = ["2/a", "3/a", "3/b"].map(|path| trail(path, TICK));
    assert_eq!(moves, [1, 0, 1]);
    trail("4/c", BLAMED_FOR);
    assert_eq!(trail("4/a", TICK), 1);
}
