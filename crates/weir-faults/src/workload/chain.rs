//! Three steps with default settings, each of which writes from what it reads of the one before.

use fastrand::Rng;

use super::job::{Input, Refining};
use super::launcher::Flags;
use super::night::Scan;
use super::{Ending, Job, Plan, Writing};
use crate::rules::{Rule, Step, WIDE, members};

/// After so many failures, a task goes on without its input, which may be lost for good.
const TRIES_WITH_INPUT: u32 = 12;
const WIDE_FILE_BYTES: u64 = 20_000;

/// One task, which is run until it succeeds.
pub(super) struct Part {
    pub step: Step,
    pub input: Option<String>,
    pub outputs: Vec<String>,
}

/// The chain that may go with a scan, and the wide one.
pub(super) fn folders(scan_folder: &str) -> [String; 2] {
    let folder = scan_folder.replace("/scan-", "/chain-");
    [folder.clone(), folder + WIDE]
}

pub(super) fn files(folder: &str) -> Vec<String> {
    parts(folder).flat_map(|part| part.outputs).collect()
}

pub(super) fn parts(folder: &str) -> impl Iterator<Item = Part> {
    let (raw, cal) = (members(&format!("{folder}/raw")), members(&format!("{folder}/cal")));
    // The second commits after the first, so one task writes both.
    let groups = [&raw[..2]].into_iter().chain(raw[2..].chunks(1));
    let mut parts: Vec<_> = groups
        .map(|paths| Part { step: Step::Observe, input: None, outputs: paths.to_vec() })
        .collect();
    for (input, output) in raw.into_iter().zip(cal) {
        parts.push(Part { step: Step::Reduce, input: Some(input), outputs: vec![output] });
    }
    parts.into_iter().chain([Part::combining(folder, "cal")])
}

impl Part {
    pub(super) fn combining(folder: &str, gathered: &str) -> Part {
        let (input, image) = (format!("{folder}/{gathered}"), format!("{folder}/image/0.exit"));
        Part { step: Step::Combine, input: Some(input), outputs: vec![image] }
    }

    pub(super) fn run(&self, scan: Scan, mut rng: Rng) {
        if scan.was_done_by_another(&self.outputs, &mut rng) {
            return;
        }
        let small = Plan { largest: WIDE_FILE_BYTES, deaths: 1, ..scan.plan.clone() };
        let scan =
            if self.outputs[0].contains(WIDE) { Scan { plan: &small, ..scan } } else { scan };
        // A batch's tasks are counted, and their command lines do not tell them apart.
        let task = (self.step == Step::Survey || rng.u32(..4) > 0).then(|| self.outputs[0].clone());
        let will_read = self.input.clone().filter(|_| self.step == Step::Combine && rng.bool());
        let flags = Flags { task, will_read };
        scan.persist(&self.outputs, |tries| {
            let job = self.draw(scan, tries, &mut rng);
            scan.attempt_as(self.step, Job::Refine(job), &flags, tries, &mut rng)
        });
    }

    fn draw(&self, scan: Scan, tries: u32, rng: &mut Rng) -> Refining {
        let input = match self.input.clone().filter(|_| tries < TRIES_WITH_INPUT) {
            None => Input::None,
            Some(folder) if self.step == Step::Combine => Input::Folder(folder),
            // Under `bytes` it could be mapped before it fails, which is a SIGBUS.
            Some(path) if Rule::of(&path) != Rule::Bytes && rng.u32(..6) == 0 => {
                Input::Mapped(path)
            }
            Some(path) => {
                let call_bytes = [4096, 65_536, 100_003, 1 << 20][rng.usize(..4)];
                Input::File { path, call_bytes, asks_size: rng.u32(..4) == 0 }
            }
        };
        let mut output = self.draw_output(scan, rng);
        let (path, _) = &mut output.files[0];
        // A folder cannot be renamed over the one that an earlier try has left.
        let is_renamed = (self.step == Step::Reduce
            || (self.step == Step::Combine && tries == 0 && !scan.plan.take_over))
            && Rule::of(path) != Rule::Bytes
            && output.ending == Ending::Clean
            && rng.u32(..3) == 0;
        let rename_to = is_renamed.then(|| {
            let temporary = path.replace("/cal/", &format!("/tmp/{}-", rng.u64(..)));
            let temporary = temporary.replace("/image/", "/draft/");
            std::mem::replace(path, temporary)
        });
        let interrupt_after_ms = (rng.u32(..200) < scan.plan.deaths).then(|| rng.u64(..500));
        Refining { input, output, rename_to, timer: rng.u32(..3) == 0, interrupt_after_ms }
    }

    fn draw_output(&self, scan: Scan, rng: &mut Rng) -> Writing {
        let mut output = scan.draw_writing(&self.outputs, rng);
        if let Ending::Die { after_turns, .. } = output.ending
            && rng.u32(..3) == 0
        {
            output.ending = Ending::Stopped { after_turns };
        }
        let turns = output.files[0].1.div_ceil(output.call_bytes);
        let mut any_turn = || rng.u64(..=output.ending.cut().unwrap_or(turns).min(turns));
        let (hold, reopen) = (any_turn(), any_turn());
        let reopens = match Rule::of(&self.outputs[0]) {
            Rule::Twice => true,
            Rule::Exit => rng.bool(),
            _ => false,
        };
        let reopen_after_turns = reopens.then_some(reopen);
        Writing { hold_after_turns: rng.bool().then_some(hold), reopen_after_turns, ..output }
    }
}
