//! The table of scans: a row for each ruled directory, judged here for every command and for the metrics.

mod reading;
mod row;
mod unfired;

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde::Serialize;
use tokio::time::timeout;
use weir_core::{Name, RECENT_SCANS, Scan, ScanCounts, ScanRow};

pub use self::reading::Reading;
pub use self::row::{Leg, Row, State, seconds, stage_words};
pub use self::unfired::Unfired;
use super::{Ask, Client, NoQuorum, Overview, next_frame};
use crate::text;

/// A scan is late if a leg has taken twice the usual time, and this much more at least.
const LEAST_LATENESS_NS: i64 = 1_000_000_000;
const SAVED: &str = "logs/scans.record";

pub struct Table {
    /// Those that have fired, in the order of their last inputs, and then the others, oldest first.
    pub rows: Vec<Row>,
    pub totals: Totals,
}

/// Tonight's scans.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Totals {
    pub unfired: u64,
    pub fired: u64,
    pub short: u64,
    /// This and the next are counted among a few dozen for each shard.
    pub stuck: u64,
    pub failed: u64,
    /// How many of the last to fire were late, and how many those are.
    pub late_of_recent: u64,
    pub recent: u64,
}

/// The longest that a rule's scans may take to fire, and from then to their result, without being late.
#[derive(Clone, Copy, Default)]
struct Limits([Option<i64>; 2]);

impl Overview {
    pub fn has_scans(&self) -> bool {
        !self.rules.pipeline.directories.is_empty()
    }

    /// The rows that matter now: the latest, and those that are unfinished or short.
    pub fn scan_table(&self) -> Table {
        self.judge(self.scans.iter().flat_map(|page| &page.rows), None)
    }

    /// With `late`, that is the most time from a scan's last input to its result.
    fn judge<'r>(&self, rows: impl Iterator<Item = &'r ScanRow>, late: Option<Duration>) -> Table {
        let summary = || self.scans.iter().flat_map(|page| &page.rows);
        let fired = summary().filter(|row| row.scan.fired_ns > Some(0));
        let recent = Vec::from_iter(fired.k_largest_by_key(RECENT_SCANS, |row| row.scan.fired_ns));
        let limits = self.limits(recent.iter().map(|row| &row.scan));
        let now_ns = weir_node::wall_ns();
        let judge = |row: &ScanRow| {
            let limits = limits.get(self.pattern_of(&row.scan.path)).copied().unwrap_or_default();
            Row::of(row, self, (limits, late), now_ns)
        };
        let counts = self.scans.iter().fold(ScanCounts::default(), |sum, page| sum + page.counts);
        let states = summary().map(|row| judge(row).state).counts();
        let count = |state| states.get(&state).map_or(0, |&count| count as u64);
        let totals = Totals {
            unfired: counts.unfired,
            fired: counts.fired,
            short: counts.short,
            stuck: count(State::Stuck),
            failed: count(State::Failed),
            late_of_recent: recent.iter().filter(|row| judge(row).late).count() as u64,
            recent: recent.len() as u64,
        };
        let order = |row: &&'r ScanRow| {
            let since_ns = row.info.as_ref().map(|info| info.times.filling_since_ns);
            let since_ns = since_ns.filter(|&ns| ns != 0).unwrap_or(i64::MAX);
            let fired = row
                .scan
                .fired_ns
                .map(|ns| if row.scan.input_ns > 0 { row.scan.input_ns } else { ns });
            (fired.unwrap_or(i64::MAX), since_ns, &row.scan.path)
        };
        Table { rows: rows.sorted_by_key(order).map(judge).collect(), totals }
    }

    fn pattern_of(&self, path: &Name) -> &str {
        self.rules.pipeline.dir_rule(path).map_or("", |rule| rule.path.as_str())
    }

    fn limits<'s>(&self, recent: impl Iterator<Item = &'s Scan>) -> HashMap<&str, Limits> {
        let by_rule = recent.into_group_map_by(|scan| self.pattern_of(&scan.path));
        let limit = |scans: &[&Scan], leg: usize| {
            let took = scans.iter().filter_map(|scan| row::legs_ns(scan)[leg]).sorted();
            let usual_ns = *took.as_slice().get(took.len().checked_sub(1)? / 2)?;
            Some(usual_ns.saturating_add(usual_ns.max(LEAST_LATENESS_NS)))
        };
        let of_rule = |scans: Vec<&Scan>| Limits([0, 1].map(|leg| limit(&scans, leg)));
        by_rule.into_iter().map(|(pattern, scans)| (pattern, of_rule(scans))).collect()
    }
}

impl Client {
    pub async fn all_scans(&self, late: Option<Duration>) -> Result<Table> {
        let (rows, overview) = self.scan_rows().await?;
        Ok(overview.judge(rows.iter(), late))
    }

    /// Every row, from the catalog's shards through one node.
    pub async fn scan_rows(&self) -> Result<(Vec<ScanRow>, Overview)> {
        let fetch = async |node| {
            let rows = async {
                let (mut conn, mut rows) = (self.open(node, &Ask::Scans).await?, Vec::new());
                loop {
                    let page = timeout(self.catalog_limit(), next_frame(&mut conn)).await;
                    match page.or(Err(NoQuorum))?? {
                        Some::<Vec<ScanRow>>(page) => rows.extend(page),
                        None => return Ok(rows),
                    }
                }
            };
            let (rows, mut overview) = tokio::try_join!(rows, self.overview(node))?;
            if overview.scans.len() < overview.shards.len() {
                // The rows have waited for an election, and it has not.
                overview = self.overview(node).await?;
            }
            Ok((rows, overview))
        };
        self.through_any(fetch).await
    }

    /// Keeps the table beside the logs, for a report on a cluster that has stopped.
    pub async fn save_scans(&self) -> Result<()> {
        let rows = self.all_scans(None).await?.rows;
        let path = self.cluster.dir.join(SAVED);
        std::fs::create_dir_all(path.with_file_name(""))?;
        crate::private::write(&path, &serde_json::to_string(&rows)?)
    }

    /// Refused if it is from before `since_ns`.
    pub fn saved_scans(&self, since_ns: i64) -> Result<Vec<Row>> {
        let path = self.cluster.dir.join(SAVED);
        let saved_at = path.metadata().and_then(|it| it.modified());
        let is_current = saved_at.is_ok_and(|at| text::to_ns(at) >= since_ns);
        ensure!(is_current, "`weir down` has not saved it since the night began");
        Ok(serde_json::from_slice(&std::fs::read(path)?)?)
    }
}

impl Table {
    /// None if there is no scan.
    pub fn headline(&self) -> Option<String> {
        let Totals { unfired, fired, short, stuck, failed, late_of_recent, recent } = self.totals;
        let mut line = format!("Scans: {fired} fired, {unfired} filling");
        for (count, word) in [(short, "short"), (stuck, "stuck"), (failed, "failed")] {
            (count > 0).then(|| write!(line, ", {count} {word}"));
        }
        (late_of_recent > 0).then(|| write!(line, ", {late_of_recent} of the last {recent} late"));
        (unfired + fired > 0).then_some(line)
    }

    /// The latest few that have a cause.
    pub fn troubles(&self, most: usize) -> Vec<&Row> {
        self.rows.iter().filter(|row| row.cause.is_some()).tail(most).collect()
    }

    /// For each rule, the last scan that has come to its end.
    pub fn last_done<'t>(&'t self, overview: &'t Overview) -> BTreeMap<&'t str, &'t Row> {
        let done = self.rows.iter().filter(|row| row.state == State::Done);
        done.map(|row| (overview.pattern_of(&row.path[..].into()), row)).collect()
    }
}

/// Lines `rows` up.
pub fn columns<'r>(rows: impl IntoIterator<Item = &'r Row>) -> String {
    let header = ["DIRECTORY", "STATE", "MEMBERS", "FIRED", "RESULT", "LAST", "CAUSE"];
    text::table(&header, rows.into_iter().map(Row::cells))
}
