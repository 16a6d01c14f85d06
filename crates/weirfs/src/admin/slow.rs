//! The nodes that are far slower than their peers. The cluster works round them, so it stays healthy.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use weir_core::Slowness;

use super::survey::Survey;
use crate::text;

/// A disk is slow if its syncs take this long, and this many times as long as the median node's.
const SLOW_SYNC: Duration = Duration::from_millis(50);
const TIMES_THE_MEDIAN: u32 = 10;

#[derive(Serialize)]
pub struct Slow<'a> {
    pub node: &'a str,
    pub cause: &'static str,
    pub detail: String,
}

impl Survey {
    pub fn slow_nodes(&self) -> Vec<Slow<'_>> {
        let mut syncs = Vec::from_iter(self.answering().filter_map(|(_, it)| it.log_sync));
        syncs.sort();
        let usual = syncs.get(syncs.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let mut replaced = BTreeMap::new();
        for &(node, ago) in self.answering().flat_map(|(_, it)| &it.replaced_as_slow) {
            replaced.entry(node).and_modify(|it| *it = ago.min(*it)).or_insert(ago);
        }
        let mut slow = Vec::new();
        for seen in &self.nodes {
            let node = &*seen.spec.name;
            if let Some(sync) = seen.vitals.as_ref().ok().and_then(|it| it.log_sync)
                && sync >= SLOW_SYNC.max(usual * TIMES_THE_MEDIAN)
            {
                let detail = format!(
                    "its disk takes {sync:.0?} to sync the catalog's log, and the median node's {usual:.1?}; check that disk"
                );
                slow.push(Slow { node, cause: "disk", detail });
            }
            match self.overview.as_ref().and_then(|it| it.slow.get(&seen.spec.id)) {
                Some(Slowness::Silent) => {
                    let detail = "it does not answer, so its workers' matches run elsewhere".into();
                    slow.push(Slow { node, cause: "silent", detail });
                }
                Some(Slowness::Behind(step)) => {
                    let detail = format!(
                        "an attempt of step {} was far behind its peers there, so it gets work last; check its link and its load",
                        text::safe(&**step)
                    );
                    slow.push(Slow { node, cause: "behind", detail });
                }
                None => {}
            }
            if let Some(&ago) = replaced.get(&seen.spec.id) {
                let detail = format!(
                    "it answered far more slowly than its peers {} ago, and was replaced as a leader; check its link and its load",
                    text::span(ago)
                );
                slow.push(Slow { node, cause: "answers", detail });
            }
        }
        slow
    }
}
