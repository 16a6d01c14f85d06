//! Tells the root's leader how long this node's attempts are taking, so that it can move those far behind.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_core::{DirId, DirView, Effort, Kind, Name, State, TaskId};
use weir_mount::{Attempting, HeldBy, Streaming};
use weir_node::Node;

use super::Server;
use super::trailing::{FIRST_SPAN, Follower};

const SAMPLED_EVERY: Duration = Duration::from_millis(200);
/// A repeat must fetch its match and copy its outputs again, so an attempt is allowed as long as that may take.
const REPEATED_BYTES_PER_S: f64 = 50e6;
/// A link crawls if it has carried this little, the busier way, while an attempt has waited for it so long. One
/// that carries next to nothing says rather that its other end is silent.
const CRAWLING_BYTES_PER_S: std::ops::Range<f64> = 100e3..REPEATED_BYTES_PER_S / 5.0;
const CRAWLING_FOR: Duration = Duration::from_millis(550);
/// How many of a file's neighbours tell the usual size.
const NEIGHBOURS: usize = 64;

#[derive(Default)]
struct Meter {
    /// Known once its match is whole.
    size: Option<Size>,
    lag: Duration,
    work: Duration,
    told: (Duration, Duration),
    /// What the node had sent and received when it began to wait for its link, with its match whole.
    link_wait: Option<Traffic>,
    has_told_of_crawl: bool,
    /// For how long it has been sampled.
    age: Duration,
    /// Set while its match grows.
    follower: Option<Follower>,
    has_told_of_trail: bool,
}

#[derive(Clone, Copy)]
struct Traffic {
    at: Instant,
    bytes: [u64; 2],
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
    // For how long the latest matches have grown that were followed here.
    let mut growth = FIRST_SPAN;
    loop {
        let began = Instant::now();
        sleep(SAMPLED_EVERY).await;
        let attempts = match node.pipeline().may_move(step) {
            true => server.mount.attempts(step),
            false => Vec::new(),
        };
        let (mut before, span, mut news) =
            (std::mem::take(&mut meters), began.elapsed(), Vec::new());
        let traffic = (!attempts.is_empty()).then(|| server.traffic());
        for attempt in attempts {
            // One that is seen for the first time may have only just begun.
            let Some(mut meter) = before.remove(&attempt.task) else {
                meters.insert(attempt.task, Meter::default());
                continue;
            };
            _ = timeout(SAMPLED_EVERY, meter.sample(node, &attempt, span)).await;
            if let Some(followed) = meter.follow(node, &attempt, span) {
                // That attempt may have started late.
                growth = followed.max(growth * 3 / 4);
            }
            meter.link_wait =
                meter.link_wait.or(traffic).filter(|_| attempt.awaits_link && meter.size.is_some());
            meters.insert(attempt.task, meter);
        }
        let waiting = meters.values().filter(|it| it.link_wait.is_some());
        let awaited_bytes = waiting.filter_map(|it| Some(it.size?.bytes)).sum::<u64>();
        for (&task, meter) in &mut meters {
            let rate = traffic.and_then(|now| meter.crawling_rate(now));
            let crawl = rate.map(|rate| Duration::from_secs_f64(awaited_bytes as f64 / rate));
            news.extend(meter.news(task, crawl.unwrap_or_default(), growth));
        }
        if !news.is_empty() {
            node.tell_efforts(step.clone(), news);
        }
    }
}

impl Server {
    fn traffic(&self) -> Traffic {
        let network = self.node.traffic();
        Traffic { at: Instant::now(), bytes: [network.sent_bytes, network.received_bytes] }
    }
}

impl Meter {
    fn crawling_rate(&self, now: Traffic) -> Option<f64> {
        let began = self.link_wait.filter(|it| now.at - it.at >= CRAWLING_FOR)?;
        let bytes = (now.bytes[0] - began.bytes[0]).max(now.bytes[1] - began.bytes[1]);
        Some(bytes as f64 / (now.at - began.at).as_secs_f64())
            .filter(|it| CRAWLING_BYTES_PER_S.contains(it))
    }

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

    /// Gives the time for which it has followed its match, once that is whole.
    fn follow(&mut self, node: &Node, attempt: &Attempting, span: Duration) -> Option<Duration> {
        self.age += span;
        if self.size.is_some() {
            return self.follower.take().map(|_| self.age);
        }
        match attempt.streaming.filter(|_| attempt.held_by != HeldBy::Others) {
            None => self.follower = self.follower.take().map(|_| Follower::default()),
            Some(Streaming { dir, id, known_bytes, read_bytes, written_bytes, unsent_bytes }) => {
                let told_bytes = node.try_look(dir, |view| view.progress(id).safe_bytes);
                let Follower { input, output } = self.follower.get_or_insert_default();
                input.note(self.age, known_bytes.max(told_bytes.unwrap_or(0)), read_bytes);
                output.note(self.age, written_bytes, written_bytes.saturating_sub(unsent_bytes));
            }
        }
        None
    }

    fn excess(&self) -> Duration {
        self.size.map_or(Duration::ZERO, |size| {
            let allowed = Duration::from_secs_f64(size.bytes as f64 / REPEATED_BYTES_PER_S);
            self.lag.saturating_sub(allowed).div_f64(size.times_the_usual)
        })
    }

    /// Only when a figure has grown by an eighth, or the lag is over, so a long attempt says little.
    fn news(&mut self, task: TaskId, crawl: Duration, growth: Duration) -> Option<Effort> {
        let (lag, work) = (self.excess(), self.work);
        let has_grown = |now: Duration, told: Duration| now >= Effort::LEAST.max(told + told / 8);
        let is_news =
            lag < self.told.0 || has_grown(lag, self.told.0) || has_grown(work, self.told.1);
        let crawls = !crawl.is_zero();
        let has_changed = std::mem::replace(&mut self.has_told_of_crawl, crawls) != crawls;
        let trail = self.follower.as_ref().map_or(Duration::ZERO, |it| it.trail(self.age, growth));
        let trails = !trail.is_zero();
        let has_turned = std::mem::replace(&mut self.has_told_of_trail, trails) != trails;
        (is_news || has_changed || has_turned).then(|| {
            self.told = (lag, work);
            Effort { task, lag, work, crawl, trail }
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
