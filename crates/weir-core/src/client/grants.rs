//! When this node asks for the grant of a directory, and when it gives that back. None of this
//! decides an answer: a grant is used only while the log shows it, and it has not been given back.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Asker, Client};
use crate::outbox::Outbox;
use crate::{Attempt, DirId, Request, ShardOp, TICK};

/// How many files one task makes in a row before a grant is worth its two log entries. Each recall
/// doubles that, so a holder cannot starve those who recall it.
const FIRST_RUN: u64 = 16;

/// A pause of this long ends a series. Others wait for a silent holder, so an idle one keeps nothing.
const IDLE_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Grants {
    series: BTreeMap<DirId, Series>,
    last_number: u64,
}

/// This node's creates in one directory.
struct Series {
    /// The task that made the last, and how many it has made in a row.
    run: (Attempt, u64),
    needed: u64,
    used_at: Duration,
    /// The grant that has been asked for. It may have been refused.
    number: Option<u64>,
}

impl Grants {
    /// Counts a create, and gives the number of the grant that may cover it.
    pub fn count(
        &mut self,
        dir: DirId,
        task: Attempt,
        client: &mut Client,
        out: &Outbox,
    ) -> Option<u64> {
        let first = Series { run: (task, 0), needed: FIRST_RUN, used_at: out.now, number: None };
        let series = self.series.entry(dir).or_insert(first);
        series.used_at = out.now;
        series.run = (task, if series.run.0 == task { series.run.1 + 1 } else { 1 });
        if series.number.is_none() && series.run.1 >= series.needed {
            self.last_number += 1;
            let number = *series.number.insert(self.last_number);
            let request = Request::Shard(dir.shard(), ShardOp::Grant { dir, number });
            client.ask_unless_asking(Asker::Grant(number), request);
        }
        series.number
    }

    pub fn recall(&mut self, dir: DirId, number: u64, client: &mut Client) {
        if let Some(series) = self.series.get_mut(&dir).filter(|it| it.number == Some(number)) {
            (series.number, series.run.1, series.needed) = (None, 0, series.needed * 2);
        }
        give_back(dir, number, client);
    }

    pub fn is_idle(&self) -> bool {
        self.series.is_empty()
    }

    pub fn tick(&mut self, client: &mut Client, out: &Outbox) {
        // A slow log is no pause of the writer's. Its answer may come just before the next tick.
        for pending in client.pending.values().flat_map(BTreeMap::values) {
            if let Request::Shard(_, ShardOp::Create(create)) = &pending.request {
                self.series.entry(create.dir).and_modify(|series| series.used_at = out.now + TICK);
            }
        }
        self.series.retain(|&dir, series| {
            // A return could otherwise overtake its grant.
            let is_unanswered = series.number.is_some_and(|it| client.is_asking(Asker::Grant(it)));
            let goes_on = is_unanswered || out.since(series.used_at) < IDLE_AFTER;
            if let Some(number) = series.number.filter(|_| !goes_on) {
                give_back(dir, number, client);
            }
            goes_on
        });
    }
}

fn give_back(dir: DirId, number: u64, client: &mut Client) {
    let request = Request::Shard(dir.shard(), ShardOp::GiveBack { dir, number });
    client.ask_unless_asking(Asker::GiveBack(number), request);
}
