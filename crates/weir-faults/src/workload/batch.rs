//! A step that is reset, is given its count of tasks, and so fires a directory, again and again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use super::chain::Part;
use super::night::Scan;
use crate::rules::{Step, members};

pub(super) fn run(scan: Scan, is_over: &AtomicBool) {
    let mut rng = Rng::with_seed(!scan.plan.seed);
    for number in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
        let node = rng.choice(scan.launcher.usable_nodes());
        if node.is_some_and(|node| scan.launcher.weir(node, &["reset", Step::Survey.name()])) {
            run_one(scan, &format!("{}/batch-{number}", scan.plan.night), &mut rng);
        }
        thread::sleep(Duration::from_millis(200));
    }
}

/// Some tasks are run twice before the last begins, and must not be counted twice.
fn run_one(scan: Scan, folder: &str, rng: &mut Rng) {
    let part = |path| Part { step: Step::Survey, input: None, outputs: vec![path] };
    let mut parts: Vec<_> = members(&format!("{folder}/out")).into_iter().map(part).collect();
    let last = parts.pop().expect("a batch has tasks");
    let reader_rng = rng.fork();
    thread::scope(|scope| {
        scope.spawn(|| Part::combining(folder, "out").run(scan, reader_rng));
        thread::scope(|scope| {
            for part in &parts {
                let runs: Vec<_> = (0..rng.u32(1..=2)).map(|_| rng.fork()).collect();
                scope.spawn(move || runs.into_iter().for_each(|rng| part.run(scan, rng)));
            }
        });
        last.run(scan, rng.fork());
    });
}
