//! How the attempt of a part gets its members.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use weir_core::{
    DirId, DirView, Entry, Kind, Mark, Name, Outcome, Part, Refusal, Request, Seat, ShardOp,
    SplitId, SplitOp, SplitQuery, Splitting, Version,
};

use super::fresh::Fresh;
use crate::Node;
use crate::awaiting::{Unmet, Why, await_fired, within};

const SIT_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What one part has of its directory.
pub struct Share {
    pub part: Part,
    pub dir: DirId,
    pub version: Version,
    /// In order.
    pub names: Vec<Name>,
    pub bytes: u64,
    /// Set if the directory has fired short.
    pub mark: Option<Mark>,
}

impl Share {
    /// Whether `path` is one of its members.
    pub fn has(&self, path: &Name) -> bool {
        let (dir, name) = path.split();
        *dir == *self.part.dir && self.names.binary_search_by(|it| it[..].cmp(name)).is_ok()
    }
}

/// Why a part's command is not started.
pub struct NoShare {
    /// It completes "it was not started, since …".
    pub cause: String,
    /// Set if that is an input's failure, which may be mended.
    pub failed_input: Option<Name>,
}

impl NoShare {
    fn of(path: &Name, cause: impl std::fmt::Display) -> Self {
        Self { cause: format!("{path} {cause}"), failed_input: None }
    }

    fn unmet(Unmet { path, why }: Unmet) -> Self {
        let may_be_mended = matches!(
            why,
            Why::MemberFailed | Why::StepFailed(_) | Why::StepTroubled(_) | Why::NeverFired(_)
        );
        let cause = format!("{path} cannot be shared out: {why}");
        Self { cause, failed_input: may_be_mended.then_some(path) }
    }
}

/// A worker's attempt waits for the split, and calls `fired` meanwhile as soon as its directory has.
/// Any other task passes `None`, and needs a split that stands.
pub async fn await_share(
    fresh: &Fresh<'_>,
    step: &Arc<str>,
    part: Part,
    fired: Option<impl Future<Output = ()>>,
) -> Result<Share, NoShare> {
    let (node, path) = (fresh.node, &part.dir);
    let gone = || NoShare::of(path, "has gone, or is no directory");
    let Some(Entry { kind: Kind::Dir(dir), .. }) = fresh.find(path).await else {
        return Err(gone());
    };
    let id = SplitId { dir, step: step.clone(), count: part.count };
    let (waits, ask) = (fired.is_some(), |query| node.call(id.ask(query)));
    let (mut answer, ()) =
        tokio::join!(ask(SplitQuery::Members(part.number)), fresh.bring_up_to_date(dir));
    let members = async {
        while waits && answer == Err(Refusal::Changed) {
            let awaited = async {
                loop {
                    match ask(SplitQuery::AwaitMembers(part.number)).await {
                        Err(Refusal::Changed) => {}
                        answer => return answer,
                    }
                }
            };
            answer = tokio::select! {
                biased;
                answer = awaited => answer,
                unmet = cannot_fire(node, dir, path) => return Err(NoShare::unmet(unmet)),
                never = sit(node, &id, part.number) => match never {},
            };
        }
        match answer {
            Ok(Outcome::Splitting(Splitting::Members(version, names))) => Ok((version, names)),
            Err(Refusal::Invalid(cause)) => Err(NoShare::of(path, cause)),
            Err(Refusal::Changed) => {
                let count = part.count;
                Err(NoShare::of(
                    path,
                    format!("has not been split; start `weir work --parts {count}`"),
                ))
            }
            _ => Err(gone()),
        }
    };
    // No entry has this name, so only the directory's own changes wake it.
    let in_view = node.wait_for(dir, Some(b""), |view, _| {
        let info = view.info();
        let mark = || info.short.as_ref().map(|it| it.mark.clone());
        (info.fired || !info.exists).then(|| (info.exists && info.path == *path).then(mark))
    });
    let in_view = async {
        let mark = in_view.await.ok_or_else(gone)?;
        futures_util::future::OptionFuture::from(fired).await;
        Ok(mark)
    };
    let fetched = async {
        let (version, names) = members.await?;
        // This node gets their entries while it waits for the rest.
        drop(node.look(dir, |view| weigh(view, &names)).await);
        Ok((version, names))
    };
    let ((version, names), mark) = tokio::try_join!(fetched, in_view)?;
    let bytes = node.look(dir, |view| weigh(view, &names)).await.map_err(|name| {
        let path = path.join(&name);
        NoShare { failed_input: Some(path.clone()), ..NoShare::of(&path, "has been removed") }
    })?;
    Ok(Share { part, dir, version, names, bytes, mark })
}

/// An error is the name of a member that has been removed.
fn weigh(view: &DirView, names: &[Name]) -> Result<u64, Name> {
    let entries = Vec::from_iter(names.iter().map(|name| view.get(name)));
    if let Some(nth) = entries.iter().position(Option::is_none)
        && view.info().forgotten.is_none()
    {
        return Err(names[nth].clone());
    }
    let files = entries.iter().flatten().filter_map(Entry::member);
    Ok(files.filter_map(|member| member.state.sum()).map(|sum| sum.bytes).sum())
}

/// It waits as a listing does, and returns only if that would end in an error.
async fn cannot_fire(node: &Node, dir: DirId, path: &Name) -> Unmet {
    let pipeline = node.pipeline();
    let Some(rule) = pipeline.dir_rule(path) else {
        return Why::Unfinished("it has no directory rule".into()).at(path);
    };
    let fired =
        within(node, path, rule.wait_limit, Duration::ZERO, await_fired(node, dir, path, rule));
    let has_left = |view: &DirView| view.info().path != *path;
    let left = node.wait_for(dir, Some(b""), |view, _| has_left(view).then_some(()));
    tokio::select! {
        biased;
        Err(unmet) = Box::pin(fired) => unmet,
        () = left => Why::Gone.at(path),
    }
}

/// Keeps the shard told of where this part waits, and of how fast this machine is.
async fn sit(node: &Node, id: &SplitId, number: u16) -> Infallible {
    let mut pace = crate::pace::of_this_machine();
    loop {
        let told = async {
            let seat = Seat { node: node.incarnation()?.node(), pace };
            let sit = ShardOp::Split(id.clone(), SplitOp::Sit(number, seat));
            node.call(Request::Shard(id.dir.shard(), sit)).await.ok()
        };
        match told.await {
            Some(_) => pace = crate::changed_pace(pace).await,
            None => tokio::time::sleep(SIT_AGAIN_AFTER).await,
        }
    }
}
