//! Asks every node who it is, and compares the answers with the roster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use weir_core::{Copies, FileCounts, Incarnation, Member, NodeId, Racks, Standing};
use weir_net::{DialError, NodeSpec};

use super::{Ask, Client, Overview, Vitals};
use crate::{data_dir, host, paths, text};

/// How many nodes are asked for the catalog, in case the first is cut off from it.
const OVERVIEWS: usize = 3;
const OVERVIEW_GAP: Duration = Duration::from_millis(250);

pub struct Survey {
    pub nodes: Vec<SurveyedNode>,
    pub overview: Option<Overview>,
    pub overflow: Option<std::path::PathBuf>,
    /// Empty unless it has been [measured](Self::measure_unusable).
    pub unusable: super::Unusable,
}

pub struct SurveyedNode {
    /// Its folders are empty paths if it was added after this copy of the cluster's folder was made.
    pub spec: NodeSpec,
    pub state: NodeState,
    pub vitals: Result<Vitals>,
    pub member: Option<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// A member under its current process.
    Up,
    /// Likewise, while its copies move elsewhere.
    Draining,
    /// Its server answers, but holds no membership.
    Joining,
    /// Paused, cut off, or not this cluster's.
    Unreachable,
    /// Nothing listens at its address.
    Down,
}

impl Survey {
    /// Refuses if a server on this host was started from a copy of the folder with its own disks. It
    /// has this one's addresses and secret, but not its files.
    pub fn check_servers_are_own(&self) -> Result<()> {
        for (node, vitals) in self.answering().filter(|(node, _)| host::owns(&node.address)) {
            let used = paths::as_path(&vitals.data_dir);
            ensure!(
                used == node.data_dir
                    || node.data_dir.as_os_str().is_empty()
                    || data_dir::is_held(&node.data_dir),
                "{} runs from another copy of this folder, with its files in {}. Nothing was changed; \
                 name that copy with --cluster, or stop it first",
                node.name,
                text::path(used)
            );
        }
        Ok(())
    }

    /// Takes a few seconds at most, whatever is dead, paused or without a quorum.
    pub async fn take(client: &Client) -> Self {
        let (mut answers, overview) = ask_all(client).await;
        let mut specs = client.cluster.nodes.clone();
        let no_members = BTreeMap::new();
        let members = overview.as_ref().map_or(&no_members, |overview| &overview.members);
        let is_removed = |id: &NodeId| {
            members.get(id).is_some_and(|member| member.standing == Standing::Removed)
        };
        let newcomers =
            members.iter().filter(|(id, _)| client.cluster.node(**id).is_none() && !is_removed(id));
        let newcomers = newcomers.map(async |(&id, Member { host, .. })| {
            client.net.learn(id, &host.address);
            let (name, address) = (host.name.clone(), host.address.clone());
            let spec = NodeSpec {
                id,
                name,
                address,
                mount: "".into(),
                data_dir: "".into(),
                rack: host.rack.clone(),
            };
            (spec, client.ask_soon(id, &Ask::Vitals).await)
        });
        for (spec, vitals) in join_all(newcomers).await {
            answers.insert(spec.id, vitals);
            specs.push(spec);
        }
        let seen = |spec: NodeSpec| {
            let (vitals, member) = (answers.remove(&spec.id)?, members.get(&spec.id).cloned());
            Some(SurveyedNode { state: state(&vitals, member.as_ref()), spec, vitals, member })
        };
        let nodes =
            specs.into_iter().filter(|spec| !is_removed(&spec.id)).filter_map(seen).collect();
        Self {
            nodes,
            overview,
            overflow: client.cluster.overflow.clone(),
            unusable: Default::default(),
        }
    }

    /// As [`Self::take`], for saying that all is safe. The nodes are then asked once more, since the
    /// catalog may have counted a copy that came to its node after that had answered.
    pub async fn take_and_confirm(client: &Client) -> Self {
        let mut survey = Self::take(client).await;
        if survey.files().under_replicated == 0 {
            let each = survey.nodes.iter_mut().map(async |node| {
                if node.vitals.is_ok() {
                    node.vitals = client.ask_soon(node.spec.id, &Ask::Vitals).await;
                    node.state = state(&node.vitals, node.member.as_ref());
                }
            });
            join_all(each).await;
        }
        survey
    }

    pub fn files(&self) -> FileCounts {
        let files = self.overview.as_ref().map(Overview::files).unwrap_or_default();
        let is_well = |node: NodeId| {
            let seen = self.nodes.iter().find(|seen| seen.spec.id == node);
            seen.is_some_and(|seen| matches!(seen.state, NodeState::Up | NodeState::Draining))
        };
        let under_replicated = self.overview.as_ref().map_or(1, |it| it.under_replicated(is_well));
        let on_nodes = self.exposed_files() + self.unsettled_copies();
        FileCounts { under_replicated: under_replicated.max(on_nodes), ..files }
    }

    /// See [`Vitals::unsettled_copies`].
    pub fn unsettled_copies(&self) -> u64 {
        // Only a failed file's holders know which parts match, and one may not have heard of a loss yet.
        let floors =
            self.overview.as_ref().filter(|it| it.files().failed > 0).map(Overview::floors);
        let is_behind = |vitals: &Vitals| vitals.floors.zip(floors).is_some_and(|(a, b)| a != b);
        let counted = self.answering().map(|(_, vitals)| vitals.unsettled_copies).sum();
        u64::max(counted, self.answering().any(|(_, vitals)| is_behind(vitals)).into())
    }

    /// The open files that one more loss could take from their readers. Some may have no name.
    pub fn exposed_files(&self) -> u64 {
        self.answering().map(|(_, vitals)| vitals.exposed_files).sum()
    }

    pub fn may_hide_unsaved(&self) -> bool {
        self.overview.as_ref().is_some_and(Overview::may_hide_unsaved)
    }

    /// Whether every node is a member under its current process, no link is known to be cut, and
    /// as many nodes can be lost as the rules ask for.
    pub fn is_healthy(&self) -> bool {
        let files = self.files();
        self.nodes.iter().all(|node| matches!(node.state, NodeState::Up | NodeState::Draining))
            && self.overview.as_ref().is_some_and(Overview::is_settled)
            && files.under_replicated + files.lost == 0
            && self.overview.iter().all(|it| it.check_copies(&it.staying()).is_ok())
            && self.cut_links().is_empty()
    }

    /// How many nodes can surely be lost at once, with no such file lost and the catalog going on. It is 0
    /// until every repair is done.
    pub fn can_lose(&self, copies: Copies) -> usize {
        let overview = self.overview.as_ref().filter(|_| self.files().under_replicated == 0);
        overview.map_or(0, |it| it.spare_voters().min(copies.losses()))
    }

    /// The pairs of nodes that answer, and cannot reach each other.
    pub fn cut_links(&self) -> BTreeSet<[&str; 2]> {
        let name = |id| self.answering().find(|(node, _)| node.id == id).map(|it| &*it.0.name);
        let of_node = self.answering().flat_map(|(node, vitals)| {
            vitals.cut_links.iter().map(|&other| [node.id.min(other), node.id.max(other)])
        });
        of_node.filter_map(|[one, other]| Some([name(one)?, name(other)?])).collect()
    }

    /// Whether every server answers, and the catalog has yet to catch up with that.
    pub fn is_settling(&self) -> bool {
        self.nodes.iter().all(|node| node.vitals.is_ok())
            && (self.nodes.iter().any(|node| node.state == NodeState::Joining)
                || !self.overview.as_ref().is_some_and(Overview::is_settled))
    }

    /// The nodes that answered.
    pub fn answering(&self) -> impl Iterator<Item = (&NodeSpec, &Vitals)> {
        self.nodes.iter().filter_map(|node| Some((&node.spec, node.vitals.as_ref().ok()?)))
    }
}

impl Overview {
    /// How many files have too few copies on members that are well. It is 1 at least unless
    /// the catalog would outlast the loss of one more node, and has heard of every loss so far.
    pub fn under_replicated(&self, is_well: impl Fn(NodeId) -> bool) -> u64 {
        let live = || self.members.values().filter(|member| member.is_live());
        let well: BTreeSet<Incarnation> =
            live().map(|member| member.incarnation).filter(|it| is_well(it.node())).collect();
        let copies = self.answered().flat_map(|shard| &shard.copies);
        let unsure: u64 = copies.filter(|(holder, _)| !well.contains(holder)).map(|it| it.1).sum();
        let floors = self.floors();
        let is_sound = self.is_settled()
            && well.len() == live().count()
            && self.answered().all(|shard| shard.floors == floors);
        (self.files().under_replicated + unsure).max(u64::from(!is_sound))
    }

    /// As [`weir_core::Roster::floors`].
    fn floors(&self) -> u64 {
        self.members.values().fold(0, |sum, it| it.floor().0.wrapping_add(sum))
    }

    pub fn racks(&self) -> Racks {
        Racks::of(&self.members)
    }

    /// The members that are up, and are not being drained.
    pub fn staying(&self) -> Vec<NodeId> {
        let up = self.members.iter().filter(|(_, member)| member.standing == Standing::Up);
        up.map(|(&node, _)| node).collect()
    }

    /// Refuses `nodes` that could not give the rules all that their copies promise.
    pub fn check_copies(&self, nodes: &[NodeId]) -> Result<(), String> {
        self.racks().check_copies(self.rules.pipeline.most_copies(), self.shards.len(), nodes)
    }

    /// How many voters every group can lose, once it is settled.
    pub fn spare_voters(&self) -> usize {
        self.racks().fewest_voters(self.shards.len(), &self.staying()).saturating_sub(1) / 2
    }
}

impl SurveyedNode {
    /// Why its server turned the call away: it has another release, or another secret.
    pub fn rejection(&self) -> Option<&DialError> {
        let error = self.vitals.as_ref().err()?.downcast_ref();
        error.filter(|error| matches!(error, DialError::Rejected { .. }))
    }

    /// The one that it joined with, which the folder may have changed since.
    pub fn rack(&self) -> Option<&str> {
        self.member.as_ref().map_or(&self.spec.rack, |member| &member.host.rack).as_deref()
    }

    pub fn pid(&self) -> Option<u32> {
        match (&self.vitals, self.state) {
            (Ok(vitals), _) => Some(vitals.pid),
            (_, NodeState::Down) => None,
            _ => (data_dir::holder(&self.spec.data_dir).map(|pid| pid.as_raw_pid() as u32))
                .or(self.member.as_ref().map(|member| member.host.pid)),
        }
    }
}

impl NodeState {
    pub fn word(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

fn state(vitals: &Result<Vitals>, member: Option<&Member>) -> NodeState {
    match (vitals, member) {
        (Err(error), _) if Client::is_down(error) => NodeState::Down,
        (Err(_), _) => NodeState::Unreachable,
        (Ok(vitals), Some(member))
            if vitals.serving && vitals.incarnation == Some(member.incarnation) =>
        {
            match member.standing {
                Standing::Up => NodeState::Up,
                Standing::Draining => NodeState::Draining,
                Standing::Retired | Standing::Removed => NodeState::Joining,
            }
        }
        (Ok(_), _) => NodeState::Joining,
    }
}

/// The catalog is asked for as soon as a member answers, so silent nodes delay it by nothing.
async fn ask_all(client: &Client) -> (BTreeMap<NodeId, Result<Vitals>>, Option<Overview>) {
    let ask = |node: &NodeSpec| {
        client.ask_soon::<Vitals>(node.id, &Ask::Vitals).map({
            let id = node.id;
            move |vitals| (id, vitals)
        })
    };
    let mut asking: FuturesUnordered<_> = client.cluster.nodes.iter().map(ask).collect();
    let (mut answers, mut best, mut called) = (BTreeMap::new(), None::<Overview>, 0);
    let start = Instant::now();
    let overview_from = async |id, turn: usize| {
        sleep_until(start + OVERVIEW_GAP * turn as u32).await;
        client.overview(id).await
    };
    let mut overviews = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some((id, vitals)) = asking.next() => {
                let is_last_hope = asking.is_empty() && called == 0;
                let serving = vitals.as_ref().is_ok_and(|vitals| vitals.serving);
                answers.insert(id, vitals);
                // Even a node without a lease can say which members it last knew.
                let answering = || answers.iter().find(|(_, vitals)| vitals.is_ok()).map(|(id, _)| *id);
                let chosen = if serving { Some(id) } else { is_last_hope.then(answering).flatten() };
                if let Some(id) = chosen.filter(|_| called < OVERVIEWS) {
                    overviews.push(overview_from(id, called));
                    called += 1;
                }
            }
            Some(overview) = overviews.next(), if !best.as_ref().is_some_and(Overview::is_complete) => {
                let worth = |overview: &Overview| (overview.steps.is_some(), overview.answered().count());
                best = best.into_iter().chain(overview).max_by_key(worth);
            }
            else => return (answers, best),
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::ShardStats;

    use super::*;

    #[test]
    fn a_failed_file_is_not_safe_on_the_word_of_a_node_that_has_not_heard_of_a_loss() {
        let unsettled = |failed, floors| {
            let files = FileCounts { failed, ..FileCounts::default() };
            let overview = Overview {
                rules_date: None,
                slow: Default::default(),
                scans: Vec::new(),
                reset_ns: Default::default(),
                members: BTreeMap::new(),
                replicas: BTreeMap::new(),
                rules: Default::default(),
                steps: None,
                is_root_settled: true,
                shards: vec![Some(ShardStats { files, ..ShardStats::default() })],
                level: weir_core::Level::DIRECT,
            };
            let (name, address, mount, data_dir, rack) = Default::default();
            let node = SurveyedNode {
                spec: NodeSpec { id: NodeId(0), name, address, mount, data_dir, rack },
                state: NodeState::Up,
                vitals: Ok(Vitals { floors, ..Vitals::default() }),
                member: None,
            };
            let (nodes, overview, unusable) = (vec![node], Some(overview), Default::default());
            Survey { nodes, overview, overflow: None, unusable }.unsettled_copies()
        };
        assert_eq!(unsettled(1, Some(7)), 1);
        assert_eq!([unsettled(1, Some(0)), unsettled(1, None), unsettled(0, Some(7))], [0; 3]);
    }
}
