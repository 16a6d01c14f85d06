//! Writers that die and are run again under each kind of rule, and the listed readers of their files.
//!
//! In each round, three tasks fill a directory (`writer`), others open, measure and list what is in it
//! (`reader`), and one fault strikes. Each answer is judged by what the writers have done so far (`truth`).

mod reader;
mod truth;
mod writer;

use std::rc::Rc;

use futures_util::future::join_all;
use tokio::sync::oneshot;

use self::truth::{FILES, Scan};
use super::round::{PATIENT, Round, Task, strike};
use crate::night::{Night, Report};
use crate::world::{Setup, Sim};
use crate::{Violation, ms};

/// Each round's directory, and the step that writes it.
const SCANS: [&str; 4] = ["streamed", "clean", "short", "unruled"];
const READERS: u32 = 18;

/// The cluster that a seed stands for.
pub fn plan(seed: u64) -> Setup {
    Setup { rules: include_str!("pipeline.toml").into(), ..super::plan(seed) }
}

/// Its report counts as commits the answers that showed one.
pub fn run(seed: u64) -> Result<Report, Violation> {
    Sim::run(plan(seed), async |sim| {
        let (night, mut commits) = (Night::new(sim.clone(), 0), 0);
        night.start_all().await;
        night.recover().await;
        for (number, name) in (0..).zip(SCANS) {
            let scan = Rc::new(Scan::new(name, sim.clone()));
            play(&night, &Round::new(number, &sim), &scan).await;
            commits += scan.whole_answers.get();
        }
        sim.with(|it| Report { length: it.now, events: it.events, commits, digest: it.digest() })
    })
}

async fn play(night: &Night, round: &Rc<Round>, scan: &Rc<Scan>) {
    let (sim, span) = (&night.sim, round.span(&night.sim));
    let (own_round, own_scan) = (round.clone(), scan.clone());
    sim.spawn(async move {
        let (round, scan) = (&own_round, &own_scan);
        let writers = join_all((0..FILES.len()).map(|nth| write(round, scan, nth)));
        let readers = join_all((0..READERS).map(|nth| read(round, scan, nth)));
        futures_util::future::join(writers, readers).await;
    });
    sim.sleep_up_to(span * 2).await;
    strike(night).await;
    night.recover().await;
    let is_over = async || match Rc::strong_count(round) {
        1 => Ok(()),
        count => Err(format!("{} programs of {} still run", count - 1, scan.name)),
    };
    night.demand("end of the tasks", is_over).await;
    night.recover().await;
}

/// Runs one writer until it has succeeded, and sometimes until it has done so twice.
async fn write(round: &Rc<Round>, scan: &Rc<Scan>, nth: usize) {
    let sim = &scan.sim;
    let mut successes_left = sim.world().rng.u32(1..=2);
    while successes_left > 0 {
        sim.sleep_up_to(round.span(sim)).await;
        if sim.world().rng.u32(..8) == 0 {
            // Longer than the deadline of a directory that may fire short.
            sim.sleep(ms(1500)).await;
        }
        let (scan, (tell, told)) = (scan.clone(), oneshot::channel());
        round.start(sim, async move |server, round| {
            let attempt = scan.begin(FILES[nth], server.serving().await);
            let program = async |task: &Task| writer::write(task, &scan, &attempt).await;
            let success = Task::run(server, round, (scan.name, nth as u32), program).await;
            tell.send(success.is_some()).ok();
        });
        successes_left -= u32::from(told.await == Ok(true));
    }
}

async fn read(round: &Rc<Round>, scan: &Rc<Scan>, nth: u32) {
    let (sim, scan) = (&scan.sim, scan.clone());
    sim.sleep_up_to(round.span(sim) * nth / 3).await;
    let step = ["follow", "wait", PATIENT][nth as usize % 3];
    round.start(sim, async move |server, round| {
        let program = async |task: &Task| reader::call(task, &scan).await;
        Task::run(server, round, (step, nth), program).await;
    });
}
