//! The order of all that is done for a task, from its logged start to the freeing of its inputs.
//!
//! That order decides what a crash can destroy, so it is written only here. The server and the simulator each
//! ask [`Life::duty`] what comes next, carry that out, and tell [`Life::advance`] how it went.

/// The next thing to do for a task. They come in this order, but for the second [`Duty::Protect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// Wait until its earlier runs can change nothing.
    OutlastEarlier,
    /// Keep an earlier success from freeing its inputs under it, and see whether that has happened already.
    KeepInputs,
    /// Take back what its failed runs have left, if its step asks for that.
    Restore,
    /// Run its command.
    Run,
    /// Look for all that fails it whatever its status, while none of its files has heard of its end.
    Check,
    /// Have each store that it has changed commit with its last file.
    SealStores,
    /// Commit its files, or fail them. An attempt's are only sealed.
    EndFiles,
    /// Gather the [`Evidence`].
    Weigh,
    /// Put its outputs on a disk if the inputs that it frees are on one.
    Protect,
    /// Refuse its programs' changes, and wait for those that are under way.
    Shut,
    /// Undo what a failure must not leave, and fail its stores, before a retry can start.
    Undo,
    /// Log its success or its failure.
    Log,
    /// The log has refused that. Fail its files, and log a failure if the log still awaits one.
    Retract,
    /// Commit an attempt's sealed files, wait for those of any ranks, and log that.
    Commit,
    /// Let go of what was held until its end, such as a store in which an attempt has left no file to commit.
    Tidy,
    /// Tell whoever has run it. The rest goes on without them.
    Answer,
    /// Wait for the files that a provisional success has left growing.
    AwaitFiles,
    /// Log whether that success stands.
    Settle,
    /// Tell the shards what it has read, if anything, and whether it [frees](Life::frees) that.
    Free,
}

/// How a duty went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upshot {
    Done,
    /// The task has failed, or the log has refused what was asked.
    Failed,
    /// After [`Duty::KeepInputs`]: an earlier success has freed them, and stands, so the command is not run.
    Needless,
    /// After [`Duty::Weigh`], for a task that has not failed.
    Weighed(Evidence),
}

/// What a task has to show at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// It has read files that are kept until they are read.
    pub has_inputs: bool,
    /// It has an output under a rule of its own step, or that step is a sink.
    pub has_result: bool,
    /// Something that it wrote has failed or been taken away, although that does not fail it.
    pub lacks_an_output: bool,
    /// Some of its outputs have yet to commit, and do not wait for its success.
    pub is_provisional: bool,
    /// It has ranks, whose outputs do.
    pub has_ranks: bool,
}

/// What kind of task it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breed {
    /// It has no `--task`, so no repeat fences it.
    Unnamed,
    Named,
    /// An attempt of `weir work`, or the ranks of a task on one node. Its outputs commit only after its success.
    Attempt,
}

#[derive(Clone, Copy, Debug)]
pub struct Life {
    breed: Breed,
    duty: Option<Duty>,
    is_well: bool,
    is_answered: bool,
    evidence: Evidence,
}

impl Life {
    /// For a task whose start has been logged.
    pub fn new(breed: Breed) -> Self {
        let (duty, evidence) = (Some(Duty::OutlastEarlier), Evidence::default());
        Self { breed, duty, is_well: true, is_answered: false, evidence }
    }

    /// `None` once nothing is left to do.
    pub fn duty(&self) -> Option<Duty> {
        self.duty
    }

    /// False from its first failure on.
    pub fn is_well(&self) -> bool {
        self.is_well
    }

    pub fn is_provisional(&self) -> bool {
        self.is_well && self.evidence.is_provisional
    }

    /// Whether its success is to free what it has read.
    pub fn frees(&self) -> bool {
        let Evidence { has_inputs, has_result, lacks_an_output, .. } = self.evidence;
        self.is_well && has_inputs && has_result && !lacks_an_output
    }

    /// Whether its leftover processes are barred. A repeat fences only what is running, so a task with a name
    /// must leave nothing that could overwrite a repeat's result.
    pub fn shuts(&self) -> bool {
        !self.is_well || self.breed != Breed::Unnamed
    }

    fn has_sealed(&self) -> bool {
        self.breed == Breed::Attempt || self.evidence.has_ranks
    }

    /// Follows the present duty.
    pub fn advance(&mut self, upshot: Upshot) {
        let Some(done) = self.duty else { return };
        self.is_well &= upshot != Upshot::Failed;
        self.is_answered |= done == Duty::Answer;
        if let (Duty::Weigh, Upshot::Weighed(evidence)) = (done, upshot) {
            self.evidence = evidence;
        }
        self.duty = self.after(done, upshot);
    }

    fn after(&self, done: Duty, upshot: Upshot) -> Option<Duty> {
        use Duty::*;
        Some(match done {
            OutlastEarlier | KeepInputs | Restore if upshot != Upshot::Done => Check,
            OutlastEarlier => KeepInputs,
            KeepInputs => Restore,
            Restore => Run,
            Run => Check,
            Check if self.is_well => SealStores,
            Check | SealStores => EndFiles,
            EndFiles => Weigh,
            Weigh | AwaitFiles if self.frees() => Protect,
            AwaitFiles => Settle,
            Protect if self.is_answered => Settle,
            Weigh | Protect if self.shuts() => Shut,
            Shut if !self.is_well => Undo,
            Weigh | Protect | Shut | Undo => Log,
            Log if upshot == Upshot::Failed => Retract,
            Log if self.is_well && self.has_sealed() => Commit,
            Log | Retract | Commit => Tidy,
            // Whoever is told of a success may count on the room.
            Tidy if self.is_well && !self.is_provisional() => Free,
            Tidy => Answer,
            Free if !self.is_answered => Answer,
            Answer if self.is_provisional() => AwaitFiles,
            Settle if self.is_well => Free,
            Answer | Settle | Free => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A duty, the life that asked for it, and how it went.
    type Past = Vec<(Duty, Life, Upshot)>;

    /// Every way in which a life can go, if any duty may fail.
    fn all_ways(life: Life, past: Past, ways: &mut Vec<Past>) {
        let Some(duty) = life.duty() else { return ways.push(past) };
        assert!(past.len() < 21, "it goes in a circle: {past:?}");
        let weighed = (0..32).map(|bits: u8| {
            Upshot::Weighed(Evidence {
                has_inputs: bits & 1 > 0,
                has_result: bits & 2 > 0,
                lacks_an_output: bits & 4 > 0,
                is_provisional: bits & 8 > 0,
                has_ranks: bits & 16 > 0,
            })
        });
        let good = match duty {
            Duty::KeepInputs => vec![Upshot::Done, Upshot::Needless],
            Duty::Weigh => weighed.collect(),
            _ => vec![Upshot::Done],
        };
        for upshot in good.into_iter().chain([Upshot::Failed]) {
            let mut next = life;
            next.advance(upshot);
            all_ways(next, [&past[..], &[(duty, life, upshot)]].concat(), ways);
        }
    }

    #[test]
    fn every_way_keeps_the_order_that_a_crash_depends_on() {
        let mut ways = Vec::new();
        for breed in [Breed::Unnamed, Breed::Named, Breed::Attempt] {
            all_ways(Life::new(breed), Vec::new(), &mut ways);
        }
        for way in &ways {
            let count = |duty| way.iter().filter(|it| it.0 == duty).count();
            assert_eq!([count(Duty::Log), count(Duty::Answer)], [1, 1], "{way:?}");
            for (nth, &(duty, life, _)) in way.iter().enumerate() {
                let past = &way[..nth];
                let has = |duty| past.iter().any(|it| it.0 == duty);
                let is_unfailed = past.iter().all(|it| it.2 != Upshot::Failed);
                let last = past.last().map(|it| it.0);
                let holds = match duty {
                    Duty::Run => is_unfailed && past.len() == 3,
                    Duty::SealStores => is_unfailed,
                    Duty::EndFiles => !life.is_well() || last == Some(Duty::SealStores),
                    Duty::Log if life.is_well() => {
                        (has(Duty::Shut) || life.breed == Breed::Unnamed)
                            && (has(Duty::Protect) || !life.frees())
                    }
                    Duty::Log => has(Duty::Shut) && has(Duty::Undo),
                    Duty::Commit => is_unfailed && has(Duty::Log),
                    Duty::Settle => !life.frees() || last == Some(Duty::Protect),
                    Duty::Free => {
                        is_unfailed
                            && has(Duty::Log)
                            && has(Duty::Commit) == life.has_sealed()
                            && has(Duty::Settle) == life.is_provisional()
                    }
                    _ => true,
                };
                assert!(holds, "{duty:?} after {past:?}");
            }
        }
        assert!(ways.iter().any(|way| way.last().is_some_and(|it| it.0 == Duty::Free)));
    }
}
