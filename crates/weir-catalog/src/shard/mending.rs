//! Making the shards agree again on where each file is, once one of them has lost commits.
//!
//! A generation's *trail* leads from the shard that made it, by forwards, to the one that lists it. A
//! re-formed shard may have forgotten that a file came and left, which breaks the trail, or only that it
//! left, which gives it two names, as it does a folder or a link. Or only that it came, which leaves it none.
//! Until all that is mended, that shard calls no file absent, and its leader frees and fires nothing.

mod folders;
mod nameless;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::{Answer, GenId, Outcome, Query, Refusal, Request, ShardId, ShardOp};
use weir_proto::shard_types::{Listing, Named, Step, TrailOp, TrailQuery, Trails};

/// How often files that keep changing are asked about, before they are left to the next run.
const MOST_LOOKS: usize = 8;

/// What each shard has of one generation, by the shard's number.
type Trail = Vec<Option<Step>>;

/// Mends the trails of all `shards`, with `call` to make requests. Of those that need it, only the first
/// does it. Runs may overlap, and one that does not finish is asked for again.
pub async fn mend_trails<F: Future<Output = Answer>>(
    own: ShardId,
    shards: Vec<ShardId>,
    call: impl Fn(Request) -> F,
) -> Result<(), Refusal> {
    let catalog = Catalog { shards, call };
    let states = catalog.ask_all(&[]).await?;
    let broken = catalog.shards.iter().zip(&states).filter(|(_, state)| state.needs_mending);
    let broken = Vec::from_iter(broken.filter_map(|(&shard, it)| Some((shard, it.reformed_ns?))));
    if broken.first().is_none_or(|(first, _)| *first != own) {
        return Ok(());
    }
    let mut is_whole = catalog.mend_trips(&states).await?;
    is_whole &= catalog.mend_names(&states).await?;
    is_whole = is_whole && catalog.mend_folders(&states).await?;
    for &shard in &catalog.shards {
        let mut after = None;
        loop {
            let Trails { steps, next, .. } =
                catalog.ask(shard, TrailQuery::Travellers { after }).await?;
            is_whole &= catalog.mend(steps.into_iter().map(|(id, _)| id).collect()).await?;
            after = next;
            if after.is_none() {
                break;
            }
        }
    }
    for (shard, reformed_ns) in broken.into_iter().filter(|_| is_whole) {
        catalog.tell(shard, TrailOp::Mended(reformed_ns)).await?;
    }
    Ok(())
}

struct Catalog<C> {
    shards: Vec<ShardId>,

    call: C,
}

impl<F: Future<Output = Answer>, C: Fn(Request) -> F> Catalog<C> {
    /// Says whether all these were seen to be whole. The shards do not answer at one moment, so only a
    /// trail that is the same twice is known to have been so.
    async fn mend(&self, mut ids: Vec<GenId>) -> Result<bool, Refusal> {
        for _ in 0..MOST_LOOKS {
            if ids.is_empty() {
                break;
            }
            let (first, second) = (self.ask_all(&ids).await?, self.ask_all(&ids).await?);
            let is_reformed = Vec::from_iter(second.iter().map(|it| it.reformed_ns.is_some()));
            let (mut redirects, mut again) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for (nth, id) in ids.into_iter().enumerate() {
                let [before, trail]: [Trail; 2] =
                    [&first, &second].map(|all| all.iter().map(|it| it.steps[nth].1).collect());
                let entries = Vec::from_iter(second.iter().map(|it| &it.entries[nth][..]));
                if before != trail || trail.contains(&Some(Step::Leaving)) {
                    again.push(id);
                } else if let Some((shard, to)) = flaw(id, &trail, &entries, &is_reformed) {
                    redirects.entry(shard).or_default().push((id, trail[index(shard)], to));
                    again.push(id);
                }
            }
            for (shard, all) in redirects {
                self.tell(shard, TrailOp::Redirect(all)).await?;
            }
            ids = again;
        }
        Ok(ids.is_empty())
    }

    /// Leaves each folder and link one name, and says whether they had no more. A folder that moves has a
    /// later version in its new shard.
    async fn mend_names(&self, states: &[Trails]) -> Result<bool, Refusal> {
        let before = self.shared_names().await?;
        if before.is_empty() {
            return Ok(true);
        }
        let is_reformed = |it: &Named| states[index(it.dir.shard())].reformed_ns.is_some();
        let lasting = Vec::from_iter(self.shared_names().await?.intersection(&before).cloned());
        for names in lasting.chunk_by(|one, other| one.inode == other.inode) {
            let best = names.iter().max_by_key(|&it| (!is_reformed(it), it));
            for name in names.iter().filter(|&it| Some(it) != best && is_reformed(it)) {
                self.tell(name.dir.shard(), TrailOp::Unname(name.clone())).await?;
            }
        }
        // Those that were seen only once were being renamed.
        Ok(lasting.iter().map(|it| it.inode).all_unique())
    }

    /// The names of the folders and links that are seen to have several.
    async fn shared_names(&self) -> Result<BTreeSet<Named>, Refusal> {
        let all = Vec::from_iter(self.names().await?.into_iter().flat_map(|page| page.names));
        let counts = all.iter().map(|it| it.inode).counts();
        Ok(all.into_iter().filter(|it| counts[&it.inode] > 1).collect())
    }

    async fn names(&self) -> Result<Vec<Trails>, Refusal> {
        let mut pages = Vec::new();
        for &shard in &self.shards {
            let mut from = None;
            loop {
                let page = self.ask(shard, TrailQuery::Names { from }).await?;
                from = page.next_dir;
                pages.push(page);
                if from.is_none() {
                    break;
                }
            }
        }
        Ok(pages)
    }

    async fn ask_all(&self, ids: &[GenId]) -> Result<Vec<Trails>, Refusal> {
        let mut answers = Vec::new();
        for &shard in &self.shards {
            answers.push(self.ask(shard, TrailQuery::Of(ids.into())).await?);
        }
        Ok(answers)
    }

    async fn ask(&self, shard: ShardId, query: TrailQuery) -> Result<Trails, Refusal> {
        match (self.call)(Request::Query(Query::Trails(shard, query))).await? {
            Outcome::Trails(trails) => Ok(*trails),
            _ => Err(Refusal::Invalid("the catalog gave no trails".into())),
        }
    }

    async fn tell(&self, shard: ShardId, op: TrailOp) -> Answer {
        (self.call)(Request::Shard(shard, ShardOp::Trail(op))).await
    }
}

fn index(shard: ShardId) -> usize {
    shard.0.into()
}

/// A shard that is to send those who ask for `id` on to another, and that other. `entries` has the
/// generations that each lists with it.
fn flaw(
    id: GenId,
    trail: &[Option<Step>],
    entries: &[&[GenId]],
    is_reformed: &[bool],
) -> Option<(ShardId, ShardId)> {
    let listings = (0..).map(ShardId).zip(trail).filter_map(|(shard, step)| match step {
        Some(Step::Listed(listing)) => Some((shard, *listing)),
        _ => None,
    });
    // A shard that has lost nothing is right. Of others, the one that made it is the likeliest to be behind.
    let merit = |&(shard, Listing { is_current, is_committed, .. }): &(ShardId, Listing)| {
        (!is_reformed[index(shard)], is_current, is_committed, shard != id.shard(), shard)
    };
    let (best, kept) = listings.clone().max_by_key(merit)?;
    let is_within = |one: ShardId, other: ShardId| {
        entries[index(one)].iter().all(|it| entries[index(other)].contains(it))
    };
    // Its entry's other generations have gone the same way, if it is known to be the one that is behind.
    let may_go = |&(shard, listing): &(ShardId, Listing)| {
        let is_behind = !is_reformed[index(best)] || kept.is_committed && !listing.is_committed;
        shard != best
            && is_reformed[index(shard)]
            && listing.is_current
            && (is_behind || is_within(shard, best))
    };
    if let Some((shard, _)) = listings.clone().find(may_go) {
        return Some((shard, best));
    }
    // Another name has all that this one has, and a later version.
    let has_more =
        |&(shard, _): &(ShardId, Listing)| is_within(best, shard) && !is_within(shard, best);
    if let Some((shard, _)) = listings.clone().find(has_more)
        && is_reformed[index(best)]
        && kept.is_current
    {
        return Some((best, shard));
    }
    let next = |shard: &ShardId| match trail.get(index(*shard))? {
        Some(Step::Forward(to, _)) => Some(*to),
        _ => None,
    };
    let way = Vec::from_iter(std::iter::successors(Some(id.shard()), next).take(trail.len()));
    let end = *way.last()?;
    if matches!(trail.get(index(end))?, Some(Step::Listed(_))) {
        return None;
    }
    // Forwards before that shard stay as they are, since somebody may be following them.
    Some((way.into_iter().find(|&shard| is_reformed[index(shard)]).unwrap_or(end), best))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;

    /// It was made in shard 0.
    const FILE: GenId = GenId { home: Incarnation(1), serial: 1 << 16 };
    const NAMED: Listing =
        Listing { version: 1, is_current: true, is_committed: true, is_alone: true };

    fn flaw_in(trail: [Option<Step>; 3], reformed: &[usize]) -> Option<(u16, u16)> {
        let is_reformed = [0, 1, 2].map(|shard| reformed.contains(&shard));
        // No two entries have the same earlier version.
        let entries = [0, 1, 2].map(|shard| match trail[shard] {
            Some(Step::Listed(it)) if !it.is_alone => {
                vec![FILE, GenId { serial: shard as u64, ..FILE }]
            }
            _ => vec![FILE],
        });
        flaw(FILE, &trail, &entries.each_ref().map(|it| &it[..]), &is_reformed)
            .map(|(shard, to)| (shard.0, to.0))
    }

    #[test]
    fn a_trail_is_mended_where_it_was_forgotten() {
        let (named, to) = (Some(Step::Listed(NAMED)), |to| Some(Step::Forward(ShardId(to), 1)));
        assert_eq!(flaw_in([to(1), to(2), named], &[0, 1, 2]), None);
        assert_eq!(flaw_in([to(1), None, None], &[1]), None);
        assert_eq!(flaw_in([to(1), None, named], &[1]), Some((1, 2)));
        assert_eq!(flaw_in([to(1), to(0), named], &[0]), Some((0, 2)));
    }

    #[test]
    fn of_two_names_only_one_that_can_be_spared_goes() {
        let named = Some(Step::Listed(NAMED));
        assert_eq!(flaw_in([named, named, None], &[1]), Some((1, 0)));
        assert_eq!(flaw_in([named, named, None], &[0, 1]), Some((0, 1)));
        let failed = Some(Step::Listed(Listing { is_committed: false, ..NAMED }));
        assert_eq!(flaw_in([named, failed, None], &[0, 1]), Some((1, 0)));
        let with_previous = Some(Step::Listed(Listing { is_alone: false, ..NAMED }));
        assert_eq!(flaw_in([with_previous, named, None], &[0]), Some((0, 1)));
        assert_eq!(flaw_in([with_previous, named, None], &[0, 1]), Some((1, 0)));
        assert_eq!(flaw_in([with_previous, with_previous, None], &[0, 1]), None);
    }
}
