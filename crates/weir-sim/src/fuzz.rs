//! Garbles messages and log records in a working cluster. A peer or a disk that talks nonsense can
//! break any promise, but it must not make a core panic.
//!
//! Random bytes hardly ever decode, so the input is a script of small edits to real ones.

use std::collections::VecDeque;

use weir_core::NodeId;

use crate::check::PIPELINE;
use crate::night::Night;
use crate::world::{Setup, Sim, Stop};
use crate::{measure, ms};

/// Each edit takes this much of the script: how many messages to pass, a place, a kind, a value.
const EDIT_BYTES: usize = 5;

/// `u64::MAX`, encoded.
const HUGE_NUMBER: [u8; 9] = [0xcf, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];

#[derive(Default)]
pub struct Garbler {
    edits: VecDeque<[u8; EDIT_BYTES]>,
}

impl Garbler {
    fn new(script: &[u8]) -> Self {
        Self { edits: script.as_chunks().0.iter().copied().collect() }
    }

    /// Edits these bytes if it is their turn.
    pub fn pass(&mut self, bytes: &mut Vec<u8>) {
        match self.edits.front_mut() {
            Some([to_pass, ..]) if *to_pass > 0 => *to_pass -= 1,
            _ => _ = self.edit(bytes),
        }
    }

    fn edit(&mut self, bytes: &mut Vec<u8>) -> Option<()> {
        let [_, low, high, kind, value] = self.edits.pop_front()?;
        let place = usize::from(u16::from_le_bytes([low, high])).checked_rem(bytes.len())?;
        match kind % 8 {
            0 => bytes[place] = value,
            1 => bytes[place] ^= 1 << (value % 8),
            2 => bytes[place] = bytes[place].wrapping_add(1),
            3 => bytes[place] = bytes[place].wrapping_sub(1),
            4 => bytes[place] = value % 10,
            5 => _ = bytes.splice(place..=place, HUGE_NUMBER),
            6 => bytes.insert(place, value),
            _ => _ = bytes.remove(place),
        }
        Some(())
    }
}

/// Runs a short night, with a restart and a new replica, in which `script` garbles messages.
pub fn messages(script: &[u8]) {
    run(script, async |night, garbler| {
        night.sim.world().network.garbler = garbler;
        night.sim.sleep(ms(1000)).await;
        night.sim.world().stop(NodeId(0), Stop::Crash);
        night.start(NodeId(0));
    });
}

/// Restarts a whole cluster from log records that `script` has garbled.
pub fn logs(script: &[u8]) {
    run(script, async |night, mut garbler| {
        night.sim.sleep(ms(1000)).await;
        let world = &mut *night.sim.world();
        world.nodes().for_each(|node| world.stop(node, Stop::Crash));
        let logs = world.machines.iter_mut().flat_map(|machine| machine.disk.logs.values_mut());
        let mut records: Vec<&mut Vec<u8>> = logs.flatten().collect();
        while let Some(&[nth, ..]) = garbler.edits.front() {
            let nth = usize::from(nth) * records.len() / 256;
            garbler.edit(records[nth]);
        }
    });
}

/// Tries both with scripts drawn from `seed`.
pub fn at_random(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut script = vec![0; 1 + EDIT_BYTES * 200];
    rng.fill(&mut script);
    logs(&script[..=EDIT_BYTES * rng.usize(1..3)]);
    script.iter_mut().skip(1).step_by(EDIT_BYTES).for_each(|to_pass| *to_pass >>= seed % 6);
    messages(&script);
}

fn run(script: &[u8], disturb: impl AsyncFnOnce(&Night, Garbler) + 'static) {
    let Some((&seed, script)) = script.split_first() else { return };
    let garbler = Garbler::new(script);
    let setup =
        Setup { shards: 1, ..measure::setup(seed.into(), 3 + u16::from(seed % 2), PIPELINE) };
    // A broken promise ends the run, and is no fault of the core's here.
    let _ = Sim::run(setup, async move |sim| {
        let night = Night::new(sim.clone(), 3);
        night.start_all().await;
        sim.sleep(ms(300)).await;
        disturb(&night, garbler).await;
        night.start_all().await;
        sim.sleep(ms(if seed % 4 == 0 { 7000 } else { 2500 })).await;
    });
}
