//! Tells the root's leader how long this node's attempts are taking, so that it can move those far behind.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_core::{DirId, DirView, Effort, Kind, Name, State, TaskId};
use weir_mount::{Attempting, HeldBy};
use weir_node::Node;

use super::Server;

const SAMPLED_EVERY: Duration = Duration::from_millis(200);
/// A repeat must fetch its match and copy its outputs again, so an attempt is allowed as long as that may take.
const REPEATED_BYTES_PER_S: f64 = 50e6;
/// How many of a file's neighbours tell the usual size.
const NEIGHBOURS: usize = 64;

#[derive(Default)]
struct Meter {
    /// Known once its match is whole.
    size: Option<Size>,
    lag: Duration,
    work: Duration,
    told: (Duration, Duration),
}

#[derive(Clone, Copy)]
struct Size {
    bytes: u64,
    /// The directory of a match that is a file, until it has been compared with its neighbours.
    among: Option<DirId>,
    times_the_usual: f64,
}

pub(super) async fn report(server: &Server, step: &Arc<str>) -> Infallible {
    let (node, mut meters) = (&server.node, BTreeMap::<TaskId, Meter>::new());
    loop {
        let began = Instant::now();
        sleep(SAMPLED_EVERY).await;
        let attempts = match node.pipeline().may_move(step) {
            true => server.mount.attempts(step),
            false => Vec::new(),
        };
        let (mut before, span, mut news) =
            (std::mem::take(&mut meters), began.elapsed(), Vec::new());
        for attempt in attempts {
            // One that is seen for the first time may have only just begun.
            let Some(mut meter) = before.remove(&attempt.task) else {
                meters.insert(attempt.task, Meter::default());
                continue;
            };
            _ = timeout(SAMPLED_EVERY, meter.sample(node, &attempt, span)).await;
            news.extend(meter.news(attempt.task));
            meters.insert(attempt.task, meter);
        }
        if !news.is_empty() {
            node.tell_efforts(step.clone(), news);
        }
    }
}

impl Meter {
    async fn sample(&mut self, node: &Node, attempt: &Attempting, span: Duration) {
        if let Some(bytes) = attempt.share_bytes {
            self.size = Some(Size { bytes, among: None, times_the_usual: 1.0 });
        } else if self.size.is_none() && attempt.held_by != HeldBy::Others {
            self.size = size_if_whole(node, &attempt.path).await;
        }
        let is_on_its_own = match attempt.held_by {
            HeldBy::Nobody => true,
            HeldBy::ItsMatch => self.size.is_some(),
            HeldBy::Others => false,
        };
        self.work += span * u32::from(is_on_its_own);
        self.lag = (self.lag + span) * u32::from(is_on_its_own && self.size.is_some());
        if self.excess() >= Effort::LEAST
            && let Some(size @ &mut Size { among: Some(dir), .. }) = self.size.as_mut()
        {
            let sizes =
                node.look(dir, |view| Vec::from_iter(whole_sizes(view).take(NEIGHBOURS))).await;
            let usual_bytes = sizes.iter().sum::<u64>() / sizes.len().max(1) as u64;
            let times_the_usual = (size.bytes as f64 / usual_bytes.max(1) as f64).max(1.0);
            *size = Size { among: None, times_the_usual, ..*size };
        }
    }

    fn excess(&self) -> Duration {
        self.size.map_or(Duration::ZERO, |size| {
            let allowed = Duration::from_secs_f64(size.bytes as f64 / REPEATED_BYTES_PER_S);
            self.lag.saturating_sub(allowed).div_f64(size.times_the_usual)
        })
    }

    /// Only when a figure has grown by an eighth, or the lag is over, so a long attempt says little.
    fn news(&mut self, task: TaskId) -> Option<Effort> {
        let (lag, work) = (self.excess(), self.work);
        let has_grown = |now: Duration, told: Duration| now >= Effort::LEAST.max(told + told / 8);
        let is_news =
            lag < self.told.0 || has_grown(lag, self.told.0) || has_grown(work, self.told.1);
        is_news.then(|| {
            self.told = (lag, work);
            Effort { task, lag, work }
        })
    }
}

fn whole_sizes(view: &DirView) -> impl Iterator<Item = u64> {
    view.entries().filter_map(|(_, entry)| match entry.file()?.current.state {
        State::Committed(sum) | State::Freed(sum) => Some(sum.bytes),
        State::Growing | State::Failed(_) => None,
    })
}

/// None while the file grows, or the directory has yet to fire.
async fn size_if_whole(node: &Node, path: &Name) -> Option<Size> {
    let (parent, entry) = node.resolve(path, false).await.ok()?;
    let (bytes, among) = match entry.kind {
        Kind::File(file) => (file.current.state.sum()?.bytes, Some(parent)),
        Kind::Dir(dir) => {
            let is_ruled = node.pipeline().dir_rule(path).is_some();
            let whole = |view: &DirView| (view.info().fired || !is_ruled).then(|| view.snapshot());
            (whole_sizes(&node.look(dir, whole).await?).sum(), None)
        }
        Kind::Symlink(_) | Kind::Pipe => (0, None),
    };
    Some(Size { bytes, among, times_the_usual: 1.0 })
}
