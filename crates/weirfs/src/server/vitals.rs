//! What a server says of itself, and of the catalog as a whole.

use std::cmp::Reverse;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, timeout_at};
use weir_core::{Name, Outcome, Query, Request, Topic};
use weir_mount::Awaited;
use weir_store::{Class, Shortage, Stall};

use super::Server;
use crate::admin::{Notes, Overview, Traffic, Usage, Vitals, Wait, Wanted};
use crate::text;

/// How long the catalog's groups have to answer: enough for an election after a crash.
const CATALOG_LIMIT: Duration = Duration::from_millis(1500);
/// A shorter wait for room or for the cluster is ordinary flow control.
const NOTICEABLE: Duration = Duration::from_millis(100);
const WAITS_IN_VITALS: usize = 16;
const WAITS_IN_NOTES: usize = 256;

impl Server {
    pub(super) fn vitals(&self) -> Vitals {
        let (store, mut waits) = (self.node.usage(), self.waits(|_| true));
        let count = |is_kind: fn(Wanted) -> bool| {
            waits.iter().filter(|wait| is_kind(wait.wanted)).count() as u64
        };
        let (network, catalog) = (self.node.traffic(), self.node.footprint());
        let usage = Usage {
            memory_bytes: store.memory_bytes,
            kept_memory_bytes: store.kept_memory_bytes.saturating_sub(store.withheld_bytes),
            memory_limit_bytes: store.memory_cap_bytes,
            spill_bytes: store.spill_bytes,
            overflow_part_bytes: self.node.overflow_part_bytes(),

            spill_limit_bytes: store.spill_limit_bytes,
            catalog_bytes: catalog.bytes() as u64,
            catalog_limit_bytes: catalog.limit_bytes as u64,
            disk_written_bytes: store.disk_written_bytes,
            disk_read_bytes: store.disk_read_bytes,
            sent_bytes: network.sent_bytes,
            received_bytes: network.received_bytes,
            new_bytes: network.new_bytes,
            unsent_bytes: network.unsent_bytes,
            tasks: self.running_tasks.load(Ordering::SeqCst),
            growing_files: self.node.growing_files() as u64,
            stalled_writers: count(Wanted::is_stall),
            disk_bound: !store.stalls.is_empty()
                && store.stalls.iter().all(|stall| stall.lacks == Shortage::Memory),
            longest_heartbeat_wait_ms: self.node.longest_heartbeat_wait().as_millis() as u64,
            waiting_readers: count(|wanted| !wanted.is_stall()),
        };
        waits.truncate(WAITS_IN_VITALS);
        let traffic = |totals: weir_mount::StepTotals| Traffic {
            step: totals.step.to_string(),
            written_bytes: totals.bytes_written,
            read_bytes: totals.bytes_read,
        };

        let floors = Some(self.node.heeded_floors());
        let troubles = self.node.troubles();
        let is_full = |stall: &Stall| {
            stall.lacks == Shortage::Room && matches!(stall.class, Class::Home { .. })
        };
        let spill_problem = store.disk_error.map(|error| format!("cannot spill to disk: {error}"));
        Vitals {
            pid: std::process::id(),
            data_dir: self.node.spec().data_dir.as_os_str().as_encoded_bytes().into(),
            version: env!("CARGO_PKG_VERSION").into(),
            incarnation: self.node.incarnation(),
            serving: self.node.is_serving(),
            is_stopping: self.is_stopping.load(Ordering::SeqCst),
            usage,
            waits,
            steps: self.mount.steps().into_iter().map(traffic).collect(),
            problems: spill_problem
                .into_iter()
                .chain(self.node.problems())
                .chain(self.mount.problem())
                .chain(self.deadlocks.problems())
                .collect(),
            cannot_save: self.node.cannot_save(),
            is_blank: self.node.is_blank(),
            may_lack_commits: self.node.may_lack_commits(),
            is_full: store.stalls.iter().any(is_full),
            unreachable: troubles.unreachable,
            slow: troubles.slow,
            second_lacks_room: troubles.second_lacks_room,
            repair_lacks_room: troubles.repair_lacks_room,
            exposed_files: troubles.exposed_files,
            unsettled_copies: troubles.unsettled_copies + self.node.bad_copies(),
            log_sync: self.node.log_sync_time(),
            replaced_as_slow: self.node.replaced_as_slow(),
            cut_links: self.node.cut_links(),
            unfit_reads: self.node.unfit_reads().map(|(step, name)| (step.to_string(), name)),
            overflow_trouble: self.node.overflow_trouble(),
            floors,
        }
    }

    pub(super) fn notes(&self, path: &Name) -> Notes {
        let writers = self.mount.writers_of(path);
        let mut waits = self.waits(|wait| {
            wait.path == *path || writers.as_ref().is_none_or(|writes| writes(wait.task))
        });
        waits.sort_by_key(|wait| wait.path != *path);
        waits.truncate(WAITS_IN_NOTES);
        let error = |logged: weir_mount::Logged| {
            let who = logged.step.map_or("a program".into(), |step| text::safe(&*step).to_string());
            let errno = nix::errno::Errno::from_raw(logged.errno);
            (
                text::to_ns(logged.at),
                format!("{who} (pid {}) got {errno:?}: {}", logged.pid, logged.cause),
            )
        };
        Notes {
            waits,
            errors: self.mount.errors(path).into_iter().map(error).collect(),
            needs: self.mount.growing(path),
        }
    }

    /// Stalled writers first, then the longest waits.
    fn waits(&self, is_wanted: impl Fn(&weir_mount::Wait) -> bool) -> Vec<Wait> {
        let mut waits: Vec<Wait> =
            self.mount.waits().into_iter().filter(is_wanted).filter_map(noticeable).collect();
        waits.sort_by_key(|wait| (!wait.wanted.is_stall(), Reverse(wait.lasted)));
        waits
    }

    /// Whatever part of the catalog answers in time.
    pub(super) async fn overview(&self) -> Overview {
        let deadline =
            Instant::now() + if self.node.is_serving() { CATALOG_LIMIT } else { Duration::ZERO };
        let query = async |query| {
            timeout_at(deadline, self.node.call(Request::Query(query))).await.ok()?.ok()
        };
        let steps = async {
            query(Query::Sync(Topic::Roster)).await?;
            let Outcome::Steps(steps) = query(Query::Steps).await? else { return None };
            Some(steps)
        };
        let stats = async |shard| {
            let Outcome::Stats(stats) = query(Query::Stats(shard)).await? else { return None };
            Some(*stats)
        };
        let summary = weir_core::ScanQuery::Summary(self.night_began_ns());
        let scans = async |shard| {
            let Outcome::Scans(page) = query(Query::Scans(shard, summary)).await? else {
                return None;
            };
            Some(*page)
        };
        let (steps, root, shards, scans) = tokio::join!(
            steps,
            query(Query::RootSettled),
            join_all(self.node.roster(|roster| roster.shards()).map(stats)),
            join_all(self.node.roster(|roster| roster.shards()).map(scans))
        );
        self.node.roster(|roster| Overview {
            rules_date: roster.rules_date(),
            members: roster.members.clone(),
            replicas: roster.replicas.clone(),
            rules: roster.rules.clone(),
            level: roster.level,
            slow: roster.slow.clone(),
            steps,
            is_root_settled: matches!(root, Some(Outcome::Settled(true))),
            shards,
            scans: scans.into_iter().flatten().collect(),
            reset_ns: (roster.rules.pipeline.step_names().into_iter())
                .filter_map(|step| Some((step.into(), roster.dusk(Some(step))?.at_ns)))
                .collect(),
        })
    }
}

pub(super) fn noticeable(wait: weir_mount::Wait) -> Option<Wait> {
    let wanted = wanted(&wait)?;
    let step = wait.step.map(|step| step.to_string());
    Some(Wait { path: wait.path, step, pid: wait.pid, wanted, lasted: wait.waited })
}

/// What a call waits for, unless that is too brief to mention.
pub(super) fn wanted(wait: &weir_mount::Wait) -> Option<Wanted> {
    Some(match wait.awaited {
        Awaited::Room | Awaited::Copy | Awaited::SecondCopy | Awaited::Cluster
            if wait.waited < NOTICEABLE =>
        {
            return None;
        }
        Awaited::Room | Awaited::Copy => Wanted::Room,
        Awaited::SecondCopy => Wanted::SecondCopy,
        Awaited::Cluster => Wanted::Cluster,
        Awaited::Missing => Wanted::Creation,
        Awaited::Bytes => Wanted::Bytes,
        Awaited::Commit => Wanted::Commit,
        Awaited::Directory => Wanted::Directory,
        Awaited::Size => Wanted::Size,
        Awaited::Lock(_) => Wanted::Lock,
    })
}
