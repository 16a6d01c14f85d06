//! What every node knows about the cluster: members, shards, rules and steps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use crate::change::Change;
use crate::night::Nights;
use crate::{GroupId, Incarnation, NodeId, ShardId, TaskId};

/// With more nodes than this, a leader's time goes on packets, and fewer are worth a short wait.
pub const SMALL_CLUSTER: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// The latest incarnation of every node that has joined.
    pub members: BTreeMap<NodeId, Member>,
    /// The nodes that hold each group's replicas.
    pub replicas: BTreeMap<GroupId, Vec<NodeId>>,
    /// Each shard's first voters. Empty until the cluster is founded.
    pub founders: Arc<Vec<Vec<Incarnation>>>,
    pub rules: Rules,
    steps: BTreeMap<Arc<str>, StepState>,
    /// The version at which each step succeeded. A repeat of one of its tasks does not make that
    /// success new, since the others' still count towards it.
    #[serde(default, deserialize_with = "crate::added")]
    pub succeeded_at: BTreeMap<Arc<str>, u64>,
    #[serde(default, deserialize_with = "crate::added")]
    pub nights: BTreeMap<Arc<str>, Nights>,
    /// The tasks that have been failed from outside, and whose nodes have yet to say that they change
    /// nothing more. Each cause completes "it …".
    #[serde(default, deserialize_with = "crate::added")]
    pub fenced: BTreeMap<TaskId, Arc<str>>,
    /// The outputs of each attempt of `weir work` whose node was lost between its success and its word
    /// that they had committed. Shards commit these in place of failing them.
    #[serde(default, deserialize_with = "crate::added")]
    pub sealed: BTreeMap<crate::TaskId, Vec<crate::Sealed>>,
    /// The steps that `weir work` runs.
    #[serde(default, deserialize_with = "crate::added")]
    pub worked: BTreeSet<Arc<str>>,
    /// The highest level that all members have spoken at one time.
    #[serde(default, deserialize_with = "crate::added")]
    pub level: crate::Level,
    /// The steps that have succeeded, and some of whose tasks have left files that are still growing. False if
    /// each of those waits for a file that its script has open, since a job's log stays open until its last step has ended.
    #[serde(default, deserialize_with = "crate::added")]
    pub provisional: BTreeMap<Arc<str>, bool>,
    /// The live members that are passed over for now: they get work last, and carry nothing for others.
    #[serde(default, deserialize_with = "crate::added")]
    pub slow: BTreeMap<NodeId, crate::Slowness>,
    /// The date of the rules that the catalog was founded with, unless an earlier release founded it.
    #[serde(default, deserialize_with = "crate::added")]
    first_rules_date: Option<u64>,
    /// How far a node's view has come.
    #[serde(skip)]
    pub version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub incarnation: Incarnation,
    pub host: Host,
    pub standing: Standing,
    /// When it joined or was retired.
    pub since_ns: i64,
}

/// How to find a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    /// `host:port`.
    pub address: String,
    pub pid: u32,
    #[serde(default, deserialize_with = "crate::added")]
    pub rack: Option<String>,
    #[serde(default, deserialize_with = "crate::added")]
    pub levels: crate::Levels,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Up,
    /// Up, while its copies and replicas move elsewhere.
    Draining,
    /// It crashed or fell silent, and may come back as a new incarnation.
    Retired,
    /// The operator has taken it out of the cluster.
    Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepState {
    /// Not ended, whether or not a task has started.
    #[default]
    Open,
    /// Open, with a lost or failed task that no retry has replaced.
    Troubled,
    Succeeded,
    Failed,
}

/// The pipeline file in force. It is stored and sent as text, and compiled only if the process has
/// no other of the same text. That can take seconds, so servers are given new rules beforehand.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "(u64, Arc<str>)", into = "(u64, Arc<str>)")]
pub struct Rules {
    /// Counts from 1, and grows with each `weir apply`.
    pub version: u64,
    pub text: Arc<str>,
    pub pipeline: Arc<Pipeline>,
}

impl TryFrom<(u64, Arc<str>)> for Rules {
    type Error = String;

    fn try_from((version, text): (u64, Arc<str>)) -> Result<Self, String> {
        // A node's replicas and its roster all get the same text, and a rule compiles to kilobytes.
        static IN_USE: Mutex<Vec<(Arc<str>, Weak<Pipeline>)>> = Mutex::new(Vec::new());
        let in_use = || IN_USE.lock().unwrap_or_else(PoisonError::into_inner);
        in_use().retain(|(_, pipeline)| pipeline.strong_count() > 0);
        let shared = in_use().iter().filter(|it| it.0 == text).find_map(|it| it.1.upgrade());
        let pipeline = match shared {
            Some(pipeline) => pipeline,
            None => {
                let read = Arc::new(Pipeline::reread(&text).map_err(|it| it.to_string())?);
                in_use().push((text.clone(), Arc::downgrade(&read)));
                read
            }
        };
        Ok(Self { version, text, pipeline })
    }
}

impl From<Rules> for (u64, Arc<str>) {
    fn from(rules: Rules) -> Self {
        (rules.version, rules.text)
    }
}

impl PartialEq for Rules {
    fn eq(&self, other: &Self) -> bool {
        (self.version, &self.text) == (other.version, &other.text)
    }
}

impl StepState {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed)
    }
}

impl Member {
    pub fn is_live(&self) -> bool {
        matches!(self.standing, Standing::Up | Standing::Draining)
    }

    /// This node's lowest incarnation that is not retired.
    pub fn floor(&self) -> Incarnation {
        Incarnation::new(
            self.incarnation.node(),
            self.incarnation.ordinal() + u64::from(!self.is_live()),
        )
    }
}

impl Roster {
    /// Whether `incarnation` is over. One too new for this roster to know is not.
    pub fn is_retired(&self, incarnation: Incarnation) -> bool {
        self.members.get(&incarnation.node()).is_some_and(|member| incarnation < member.floor())
    }

    /// The sum of all nodes' floors, which grows whenever one is retired.
    pub fn floors(&self) -> u64 {
        self.members.values().fold(0, |sum, member| sum.wrapping_add(member.floor().0))
    }

    /// The members that may be given new copies and replicas.
    pub fn staying(&self) -> impl Iterator<Item = Incarnation> + '_ {
        self.members
            .values()
            .filter(|member| member.standing == Standing::Up)
            .map(|member| member.incarnation)
    }

    pub fn is_large(&self) -> bool {
        self.members.len() > SMALL_CLUSTER
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.founders.len() as u16).map(ShardId)
    }

    /// The date with which every copy of the cluster's folder keeps the rules in force. It comes from no clock, and
    /// is above that of all the rules that they have replaced, in this catalog or an earlier one.
    pub fn rules_date(&self) -> Option<u64> {
        Some(self.first_rules_date?.saturating_add(self.rules.version.saturating_sub(1)))
    }

    pub fn step(&self, name: &str) -> StepState {
        self.steps.get(name).copied().unwrap_or_default()
    }

    /// Whether `attempt` is of a step that `weir work` runs.
    pub fn is_worked(&self, attempt: crate::Attempt) -> bool {
        self.worked.iter().any(|step| attempt.is_of(step))
    }

    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Member(member) => {
                drop(self.members.insert(member.incarnation.node(), member.clone()))
            }
            Change::Replicas(group, nodes) => drop(self.replicas.insert(*group, nodes.clone())),
            Change::Founders(founders) => self.founders = founders.clone(),
            Change::Rules(rules) => self.rules = rules.clone(),
            Change::Step(name, StepState::Open) => drop(self.steps.remove(name)),
            Change::Step(name, state) => drop(self.steps.insert(name.clone(), *state)),
            Change::SucceededAt(name, None) => _ = self.succeeded_at.remove(name),
            Change::SucceededAt(name, Some(at)) => _ = self.succeeded_at.insert(name.clone(), *at),
            Change::Nights(name, nights) => _ = self.nights.insert(name.clone(), nights.clone()),
            Change::Fenced(task, None) => _ = self.fenced.remove(task),
            Change::Fenced(task, Some(cause)) => _ = self.fenced.insert(*task, cause.clone()),
            Change::Sealed(task, outputs) if outputs.is_empty() => _ = self.sealed.remove(task),
            Change::Sealed(task, outputs) => _ = self.sealed.insert(*task, outputs.clone()),
            Change::FirstRulesDate(date) => self.first_rules_date = *date,
            Change::Level(level) => self.level = *level,
            Change::Provisional(name, Some(holds)) => {
                _ = self.provisional.insert(name.clone(), *holds)
            }
            Change::Provisional(name, None) => _ = self.provisional.remove(name),
            Change::Slow(node, Some(cause)) => _ = self.slow.insert(*node, cause.clone()),
            Change::Slow(node, None) => _ = self.slow.remove(node),
            Change::Worked(name, true) => _ = self.worked.insert(name.clone()),
            Change::Worked(name, false) => _ = self.worked.remove(name),
            Change::Entry(..) | Change::Entries(_) | Change::Info(_) | Change::Progress(..) => {}
        }
    }

    /// The changes that build this roster from an empty one.
    pub fn snapshot(&self) -> Vec<Change> {
        let mut changes =
            vec![Change::Founders(self.founders.clone()), Change::Rules(self.rules.clone())];
        changes.extend([Change::Level(self.level), Change::FirstRulesDate(self.first_rules_date)]);
        changes.extend(self.members.values().cloned().map(Change::Member));
        changes.extend(
            self.replicas.iter().map(|(group, nodes)| Change::Replicas(*group, nodes.clone())),
        );
        changes.extend(self.steps.iter().map(|(name, state)| Change::Step(name.clone(), *state)));
        changes
            .extend(self.nights.iter().map(|(name, it)| Change::Nights(name.clone(), it.clone())));
        changes
            .extend(self.fenced.iter().map(|(task, it)| Change::Fenced(*task, Some(it.clone()))));
        changes.extend(self.sealed.iter().map(|(task, it)| Change::Sealed(*task, it.clone())));
        changes.extend(self.worked.iter().map(|name| Change::Worked(name.clone(), true)));
        changes.extend(
            self.provisional
                .iter()
                .map(|(name, &holds)| Change::Provisional(name.clone(), Some(holds))),
        );
        changes.extend(self.slow.iter().map(|(&node, it)| Change::Slow(node, Some(it.clone()))));
        let successes = self.succeeded_at.iter();
        changes.extend(successes.map(|(name, at)| Change::SucceededAt(name.clone(), Some(*at))));
        changes
    }
}
