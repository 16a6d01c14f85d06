//! Prometheus metrics. They are gathered when asked for, so they cost the data path nothing.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use weir_core::Standing;

use super::Server;
use crate::admin::scans::{Row, Totals, Unfired};
use crate::admin::{Overview, Traffic};
use crate::text;

/// How many members report on the whole cluster too. If all did, the catalog's load would grow
/// with the square of the cluster.
const REPORTERS: usize = 3;

pub(super) async fn render(server: &Server) -> String {
    let mut families = Families::default();
    families.of_node(server);
    let me = server.node.incarnation();
    if server
        .node
        .roster(|roster| roster.staying().take(REPORTERS).any(|member| Some(member) == me))
    {
        families.of_cluster(&server.overview().await);
    }
    let mut registry = Registry::with_prefix("weir");
    registry.register_collector(Box::new(families));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string takes any text");
    text
}

type Labels = Vec<(&'static str, String)>;

#[derive(Debug)]
struct Family {
    kind: MetricType,
    name: &'static str,
    help: &'static str,
    samples: Vec<(Labels, f64)>,
}

#[derive(Debug, Default)]
struct Families(Vec<Family>);

impl Families {
    fn one(&mut self, kind: MetricType, name: &'static str, help: &'static str, value: f64) {
        self.0.push(Family { kind, name, help, samples: vec![(Vec::new(), value)] });
    }

    fn many(
        &mut self,
        kind: MetricType,
        name: &'static str,
        help: &'static str,
        samples: impl IntoIterator<Item = (Labels, u64)>,
    ) {
        let samples = samples.into_iter().map(|(labels, value)| (labels, value as f64)).collect();
        self.0.push(Family { kind, name, help, samples });
    }

    fn of_node(&mut self, server: &Server) {
        let (vitals, store, traffic) =
            (server.vitals(), server.node.usage(), server.node.traffic());
        let usage = vitals.usage;
        for (kind, name, help, value) in [
            (Gauge, "serving", "1 while this node is a member with a lease", vitals.serving.into()),
            (
                Gauge,
                "memory_bytes",
                "File bytes in memory, cached ones included",
                usage.memory_bytes,
            ),
            (
                Gauge,
                "kept_memory_bytes",
                "File bytes in memory that cannot be dropped",
                usage.kept_memory_bytes,
            ),
            (Gauge, "memory_limit_bytes", "The cap on memory", usage.memory_limit_bytes),
            (Gauge, "spill_bytes", "File bytes on disk", usage.spill_bytes),
            (
                Gauge,
                "spill_limit_bytes",
                "The allowance on disk, less while the disk is full",
                usage.spill_limit_bytes,
            ),
            (Gauge, "catalog_bytes", "Memory charged to the catalog", usage.catalog_bytes),
            (
                Gauge,
                "catalog_limit_bytes",
                "Where new names are refused",
                usage.catalog_limit_bytes,
            ),
            (Gauge, "tasks", "Tasks running here", usage.tasks),
            (Gauge, "growing_files", "Files being written here", usage.growing_files),
            (
                Gauge,
                "stalled_writers",
                "Writers waiting for room or for a second copy",
                usage.stalled_writers,
            ),
            (Gauge, "waiting_readers", "Other calls that are blocked", usage.waiting_readers),
            (
                Gauge,
                "disk_problems",
                "Faults of the spill disk, the catalog's log, save_to or the overflow",
                vitals.problems.len() as u64 + u64::from(vitals.overflow_trouble.is_some()),
            ),
            (Counter, "disk_written_bytes", "Bytes spilled", store.disk_written_bytes),
            (Counter, "disk_read_bytes", "Bytes read back from spill", store.disk_read_bytes),
            (Counter, "sent_bytes", "File bytes sent to other nodes", traffic.sent_bytes),
            (
                Counter,
                "received_bytes",
                "File bytes received from other nodes",
                traffic.received_bytes,
            ),
        ] {
            self.one(kind, name, help, value as f64);
        }
        self.one(
            Counter,
            "stall_seconds",
            "Time that writes have waited for room, summed over writers",
            store.stalled.as_secs_f64(),
        );
        let slowness =
            server.node.roster(|roster| roster.slow.get(&server.node.spec().id).cloned());
        self.one(
            Gauge,
            "slow",
            "1 while this node is passed over, since its work was far behind its peers'",
            slowness.is_some().into(),
        );
        let by_step = |bytes: fn(&Traffic) -> u64| {
            vitals.steps.iter().map(move |step| (vec![label("step", &step.step)], bytes(step)))
        };
        self.many(
            Counter,
            "written_bytes",
            "Bytes that programs wrote through this mount",
            by_step(|step| step.written_bytes),
        );
        self.many(
            Counter,
            "read_bytes",
            "Bytes that programs read through this mount",
            by_step(|step| step.read_bytes),
        );
    }

    fn of_cluster(&mut self, overview: &Overview) {
        self.one(
            Gauge,
            "cluster_catalog_answers",
            "1 if every group of the catalog answered",
            overview.is_complete().into(),
        );
        let standings =
            [("up", Standing::Up), ("draining", Standing::Draining), ("lost", Standing::Retired)];
        let members = |standing| {
            overview.members.values().filter(|member| member.standing == standing).count() as u64
        };
        self.many(
            Gauge,
            "cluster_nodes",
            "Nodes by state",
            standings.map(|(word, standing)| (vec![label("state", word)], members(standing))),
        );
        if !overview.is_complete() {
            return;
        }
        let files = overview.files();
        let states = [
            ("growing", files.growing),
            ("committed", files.committed),
            ("failed", files.failed),
            ("freed", files.freed),
        ];
        self.many(
            Gauge,
            "cluster_files",
            "Files by state",
            states.map(|(state, count)| (vec![label("state", state)], count)),
        );
        for (name, help, value) in [
            (
                "cluster_under_replicated_files",
                "Committed files with too few copies, or 1 while the catalog is short of a voter",
                overview.under_replicated(|_| true),
            ),
            ("cluster_lost_files", "Committed files with no copy on a running node", files.lost),
            (
                "cluster_unsaved_files",
                "Committed files still to be copied to save_to",
                files.unsaved,
            ),
            ("cluster_committed_bytes", "The size of all committed files", files.committed_bytes),
        ] {
            self.one(Gauge, name, help, value as f64);
        }
        let tasks = overview.all_steps().into_iter().flat_map(|(step, report)| {
            let states = [
                ("running", report.running),
                ("succeeded", report.succeeded),
                ("failed", report.failed),
            ];
            states.map(|(state, count)| (vec![label("step", step), label("state", state)], count))
        });
        self.many(Gauge, "cluster_tasks", "Tasks by step and state", tasks);
        self.of_night(overview);
        self.of_scans(overview);
    }

    fn of_scans(&mut self, overview: &Overview) {
        if overview.scans.len() < overview.shards.len() {
            return;
        }
        let table = overview.scan_table();
        let Totals { unfired, fired, short, stuck, failed, late_of_recent, recent: _ } =
            table.totals;
        for (name, help, value) in [
            (
                "cluster_unfired_scans",
                "Ruled directories that have files and have not fired",
                unfired,
            ),
            ("cluster_fired_scans", "Ruled directories that have fired tonight", fired),
            ("cluster_short_scans", "Those that lack members, or have incomplete ones", short),
            ("cluster_stuck_scans", "Unfired ones that nothing will complete", stuck),
            ("cluster_failed_scans", "Fired ones whose member or reader has failed", failed),
            (
                "cluster_recent_late_scans",
                "How many of the last 32 to fire were late",
                late_of_recent,
            ),
        ] {
            self.one(Gauge, name, help, value as f64);
        }
        let seconds = |(rule, row): (&str, &Row)| {
            let ends = [("firing", row.seconds_to_firing), ("result", row.seconds_to_result)];
            ends.map(|(to, it)| Some((vec![label("rule", rule), label("to", to)], it?)))
        };
        self.0.push(Family {
            kind: Gauge,
            name: "cluster_last_scan_seconds",
            help: "From the last input of each rule's last finished scan",
            samples: table.last_done(overview).into_iter().flat_map(seconds).flatten().collect(),
        });
    }

    fn of_night(&mut self, overview: &Overview) {
        let oldest = overview.unfired().into_iter().next();
        self.one(
            Gauge,
            "cluster_oldest_unfired_seconds",
            "The age of the oldest directory that has files and has not fired, or 0",
            oldest.as_ref().map_or(0.0, |scan| scan.age.as_secs_f64()),
        );
        let lacks = oldest.map_or(Unfired::LACKS.map(|state| (state, 0)), |scan| scan.lacks());
        self.many(
            Gauge,
            "cluster_oldest_unfired_lacking_files",
            "The files that this directory waits for, by state",
            lacks.map(|(state, count)| (vec![label("state", state)], count)),
        );
        self.one(
            Gauge,
            "cluster_night_stuck",
            "1 while `weir status` says that the night cannot go on",
            (!overview.holdups().is_empty()).into(),
        );
    }
}

fn label(name: &'static str, value: &str) -> (&'static str, String) {
    (name, text::printable(value))
}

impl Collector for Families {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for Family { kind, name, help, samples } in &self.0 {
            let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
            for (labels, value) in samples {
                let encode = |sample: &mut prometheus_client::encoding::MetricEncoder| match kind {
                    Counter => sample.encode_counter::<Labels, _, f64>(value, None),
                    _ => sample.encode_gauge(value),
                };
                if labels.is_empty() {
                    encode(&mut family)
                } else {
                    encode(&mut family.encode_family(labels)?)
                }?;
            }
        }
        Ok(())
    }
}
