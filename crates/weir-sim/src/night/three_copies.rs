//! Nights whose rules ask for three copies of most files.

use std::rc::Rc;

use fastrand::Rng;
use weir_core::NodeId;

use super::{Climate, Fault, Night, Report};
use crate::check::with_three_copies;
use crate::world::{Setup, Sim};
use crate::{Violation, ms};

/// The ways to lose a node that comes back, with its disk or without.
const LOSSES: &[Fault] =
    &[Fault::Crash, Fault::PowerCut, Fault::Wipe, Fault::Wipe, Fault::Pause, Fault::Isolate];

pub fn plan(seed: u64) -> Setup {
    let nodes = [5, 5, 5, 6, 7, 9][Rng::with_seed(seed).usize(..6)];
    Setup { nodes, rules: with_three_copies().into(), ..super::plan(seed.wrapping_mul(5)).0 }
}

/// With an even seed, two nodes are lost at once, several times. Odd ones have the usual climates.
pub fn run(seed: u64) -> Result<Report, Violation> {
    Sim::run(plan(seed), async move |sim| {
        let night = Night::new(sim, 2);
        if seed % 3 == 1 {
            night.sim.world().name_racks(3);
        }
        night.start_all().await;
        match seed % 4 {
            1 => night.single_faults().await,
            3 => night.storm(Climate::Storm).await,
            _ => night.double_losses().await,
        }
        night.finish().await
    })
}

impl Night {
    /// Files with two copies may be lost in these, and those with three may not.
    async fn double_losses(&self) {
        self.sim.with(|it| (it.ledger.may_lose, it.ledger.spares_three_copies) = (true, true));
        for _ in 0..self.sim.with(|world| world.rng.usize(..3)) {
            let running = Rc::new(());
            for victim in self.choose_two().await {
                let fault = LOSSES[self.sim.world().rng.usize(..LOSSES.len())];
                let (night, running) = (self.clone(), running.clone());
                self.sim.spawn(async move {
                    night.inflict(fault, victim).await;
                    drop(running);
                });
            }
            while Rc::strong_count(&running) > 1 {
                self.sim.sleep(ms(100)).await;
            }
        }
        // The last two never come back.
        for victim in self.choose_two().await {
            self.destroy(victim, self.some_stop());
        }
    }

    /// Some time after the cluster has recovered.
    async fn choose_two(&self) -> Vec<NodeId> {
        self.recover().await;
        self.sim.sleep_up_to(ms(5000)).await;
        let members = self.members();
        self.sim.world().rng.choose_multiple(members, 2)
    }
}
