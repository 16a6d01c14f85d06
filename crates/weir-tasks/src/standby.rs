//! Circles through a listing and a writer that waits outside weir: for a task that it has started, or
//! by looking for a name again and again. The listing goes on without that writer.

use std::collections::BTreeSet;

use weir_core::{Name, NodeId};
use weir_rules::Pipeline;

use crate::circles::{Circle, Lack};
use crate::listers::Progress;
use crate::stance::{CALM_FOR, Excuse, POLLED_FOR, Pass, Run, Script, Stance, UNSTARTED};

/// A name with one of these in it is most likely a flag that a person sets. That only makes a listing wait.
const STOP_WORDS: [&str; 10] =
    ["stop", "halt", "abort", "quit", "cancel", "kill", "pause", "shutdown", "terminate", "exit"];

/// The launchers that wait for nothing but listings, for each lister that one of them has started.
pub fn past_launchers(tasks: &[&Progress]) -> Vec<Pass> {
    let listers = Vec::from_iter(tasks.iter().copied().filter(|it| it.listings().next().is_some()));
    let (mut held, mut launchers) = (listers.clone(), Vec::new());
    let mut free = Vec::from_iter(tasks.iter().copied().filter(|task| task.stance.only_waits));
    loop {
        let is_held = |run: &Run| held.iter().any(|task| task.run == *run);
        let more =
            Vec::from_iter(free.extract_if(.., |task| task.stance.launched.iter().all(is_held)));
        if more.is_empty() {
            break;
        }
        held.extend(&more);
        launchers.extend(more);
    }
    let pass = |&lister: &&Progress| {
        let parent = |child: &&Progress| {
            launchers.iter().copied().find(|it| it.stance.launched.contains(&child.run))
        };
        let above = std::iter::successors(Some(lister), parent).skip(1).take(launchers.len());
        let steps = Vec::from_iter(above.filter(|it| lister.lists_for(it)).map(|it| &it.step));
        let writers = launchers.iter().filter(|it| steps.contains(&&it.step)).map(|it| it.number);
        let pass =
            Pass { reader: lister.number, writers: writers.collect(), excuse: Excuse::Awaits };
        (!steps.is_empty()).then_some(pass)
    };
    listers.iter().filter_map(pass).collect()
}

/// The tasks yet to start, for the listers behind which all of a step's scripts are waiting.
pub fn past_scripts(tasks: &[&Progress], scripts: &[&Script]) -> Vec<Pass> {
    let lister = |step: &str, run: &Run| {
        let lists = |task: &Progress| task.listings().any(|wait| wait.step == step);
        tasks.iter().find(|task| task.run == *run && lists(task)).map(|task| task.number)
    };
    let mut passes = Vec::new();
    for step in BTreeSet::from_iter(scripts.iter().map(|it| &*it.step)) {
        let own = || scripts.iter().filter(|it| it.step == step);
        let readers = own().flat_map(|it| &it.awaits).map(|run| lister(step, run));
        let readers = readers.collect::<Option<BTreeSet<_>>>();
        let readers = readers.filter(|_| own().all(|it| !it.awaits.is_empty())).unwrap_or_default();
        let excuse = || Excuse::Scripted(step.into());
        let pass = |reader| Pass { reader, writers: vec![UNSTARTED], excuse: excuse() };
        passes.extend(readers.into_iter().map(pass));
    }
    passes
}

fn is_stop_flag(path: &Name) -> bool {
    let mut words = path.split().1.split(|byte| !byte.is_ascii_alphabetic());
    words.any(|word| {
        let starts = |stop: &str| {
            word.get(..stop.len()).is_some_and(|it| it.eq_ignore_ascii_case(stop.as_bytes()))
        };
        STOP_WORDS.into_iter().any(starts)
    })
}

/// The writers that poll for a name which a lister may be about to make.
pub fn past_pollers(tasks: &[&Progress], pipeline: &Pipeline) -> Vec<Pass> {
    let is_blocked =
        |it: &&Progress| it.stance.polls.is_some() || it.stance.only_waits || !it.waits.is_empty();
    let (is_all_still, mut passes) = (tasks.iter().all(is_blocked), Vec::new());
    for (poller, name) in tasks.iter().filter_map(|&it| Some((it, it.stance.polls.as_ref()?))) {
        let listers = Vec::from_iter(tasks.iter().filter(|task| task.lists_for(poller)));
        let readers = Vec::from_iter(listers.iter().map(|task| task.number));
        let Stance { calm_for, has_other_means, .. } = poller.stance;
        let (is_plain, is_due) = (calm_for >= POLLED_FOR && !has_other_means, calm_for >= CALM_FOR);
        for lister in &listers {
            let polls = || Excuse::Polls { name: name.clone(), readers: readers.clone() };
            let excuse = match pipeline.file_rule(name).and_then(|rule| rule.writer.as_deref()) {
                None if is_stop_flag(name) => continue,
                None if is_plain && is_all_still || is_due => polls(),
                Some(step) if step == lister.step && (is_plain || is_due) => polls(),
                Some(step) if pipeline.leads_to(&lister.step, step) && is_plain => Excuse::Stalled,
                Some(step) if pipeline.leads_to(&lister.step, step) && is_due => polls(),
                _ => continue,
            };
            passes.push(Pass { reader: lister.number, writers: vec![poller.number], excuse });
        }
    }
    passes
}

/// Whether a circle is only a listing and its writer, which does nothing but wait for that reader's file.
pub fn may_be_passed(circle: &Circle, pipeline: &Pipeline) -> bool {
    let [one, other] = circle[..] else { return false };
    [(one, other), (other, one)].into_iter().any(|((lister, listing), (writer, need))| {
        let is_ruled = |step| pipeline.dir_rule(&listing.path).is_some_and(|it| it.is_reader(step));
        listing.lacks == Lack::Firing
            && lister.step.as_deref().is_some_and(|step| !is_ruled(step))
            && matches!(need.lacks, Lack::Name | Lack::Bytes | Lack::Commit)
            && writer.is_idle
            && writer.outputs.iter().all(|output| output.needs_exit)
    })
}

/// The listings that wait for a task which has started their own, and has long done nothing, in a way
/// that does not show what it waits for.
pub fn behind_calm_launchers(tasks: &[&Progress]) -> Vec<(NodeId, u64)> {
    let mut listings = Vec::new();
    for launcher in tasks.iter().filter(|task| task.stance.calm_for >= CALM_FOR) {
        let Stance { launched, launched_afar, .. } = &launcher.stance;
        let own = |it: &&&Progress| launched.contains(&it.run) || launched_afar.contains(&it.step);
        let listers = tasks.iter().filter(own).filter(|task| task.lists_for(launcher));
        listings.extend(listers.flat_map(|task| task.listings()).filter_map(|wait| wait.listing));
    }
    listings
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::StepWait;

    fn task(number: u64, step: &str, stance: Stance) -> Progress {
        Progress {
            step: step.into(),
            number,
            run: (number as u32, 0),
            stance,
            ..Default::default()
        }
    }

    fn lister(number: u64) -> Progress {
        let listing = Some((NodeId(0), number));
        let waits = vec![StepWait { step: "w".into(), needs_all: true, listing }];
        Progress { waits, ..task(number, "r", Stance::default()) }
    }

    fn launcher(number: u64, child: u32) -> Progress {
        task(
            number,
            "w",
            Stance { launched: vec![(child, 0)], only_waits: true, ..Default::default() },
        )
    }

    fn poller(name: &str, calm_for: Duration, has_other_means: bool) -> Progress {
        let polls = Some(name.as_bytes().into());
        task(1, "w", Stance { polls, calm_for, has_other_means, ..Stance::default() })
    }

    #[test]
    fn only_a_launchers_own_reader_goes_on_and_not_past_one_whose_child_is_at_work() {
        let at_work = task(6, "r", Stance::default());
        let launchers = [launcher(1, 4), launcher(2, 5), launcher(3, 6)];
        let others = [lister(4), lister(5), at_work, lister(7)];
        let passes = past_launchers(&Vec::from_iter(launchers.iter().chain(&others)));
        let pass = |reader| Pass { reader, writers: vec![1, 2], excuse: Excuse::Awaits };
        assert_eq!(passes, [pass(4), pass(5)]);
    }

    #[test]
    fn a_poller_is_passed_once_nothing_else_is_likely_to_bring_its_name() {
        let rules = "files = [{ path = 'own', writer = 'r' }, { path = 'other', writer = 'x' }]";
        let pipeline = Pipeline::reread(rules).unwrap();
        let passes = |poller: Progress, is_alone: bool| {
            let all = [poller, lister(2), task(3, "x", Stance::default())];
            past_pollers(&Vec::from_iter(&all[..3 - usize::from(is_alone)]), &pipeline).len()
        };
        assert_eq!(passes(poller("own", POLLED_FOR / 2, false), true), 0);
        assert_eq!(passes(poller("own", POLLED_FOR, false), false), 1);
        assert_eq!(passes(poller("other", CALM_FOR, false), true), 0);
        assert_eq!(passes(poller("any", POLLED_FOR / 2, false), true), 0);
        assert_eq!(passes(poller("any", POLLED_FOR, false), true), 1);
        assert_eq!(passes(poller("any", POLLED_FOR, false), false), 0);
        assert_eq!(passes(poller("any", POLLED_FOR, true), true), 0);
        assert_eq!(passes(poller("any", CALM_FOR, true), false), 1);
        assert_eq!(passes(poller("run/ingest.stop", CALM_FOR, false), true), 0);
    }

    #[test]
    fn a_lister_goes_on_only_if_each_script_of_the_step_waits_for_listers_alone() {
        let tasks = [lister(1), lister(2), task(3, "r", Stance::default())];
        let readers = |all: &[&[u32]]| {
            let awaits = |runs: &[u32]| runs.iter().map(|&pid| (pid, 0)).collect();
            let script = |runs: &&[u32]| Script { step: "w".into(), awaits: awaits(runs) };
            let scripts = Vec::from_iter(all.iter().map(script));
            let passes = past_scripts(&Vec::from_iter(&tasks), &Vec::from_iter(&scripts));
            Vec::from_iter(passes.iter().map(|pass| pass.reader))
        };
        assert_eq!(readers(&[&[1]]), [1]);
        assert_eq!(readers(&[&[1], &[1, 2]]), [1, 2]);
        assert!(readers(&[&[1], &[]]).is_empty() && readers(&[&[1, 3]]).is_empty());
    }

    #[test]
    fn a_listing_is_given_up_behind_a_launcher_that_has_long_been_calm() {
        let given_up = |calm_for| {
            let stance = Stance { launched_afar: vec!["r".into()], calm_for, ..Stance::default() };
            behind_calm_launchers(&[&task(1, "w", stance), &lister(2)])
        };
        assert_eq!(given_up(CALM_FOR / 2), []);
        assert_eq!(given_up(CALM_FOR), [(NodeId(0), 2)]);
    }
}
