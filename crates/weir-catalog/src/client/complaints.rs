//! Tells a group's voters that its leader keeps a request waiting, which has them try that leader. So a
//! cluster that is idle or quick pays nothing for the trials.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{GroupId, NodeId, Roster};
use weir_proto::message::{Body, ToLeader, ToVoter};
use weir_proto::outbox::Outbox;

/// How long a request waits before the first complaint. Each later one comes after as long again as it
/// had waited, so that an overload does not feed itself.
const PATIENCE: Duration = Duration::from_millis(50);

/// About how many nodes complain at a time if all are kept waiting.
const COMPLAINERS: usize = 24;

#[derive(Default)]
pub(super) struct Complaints {
    made_at: BTreeMap<GroupId, Duration>,
}

impl Complaints {
    /// `since` is when the oldest request that is out was first sent to `leader`'s group.
    pub fn advance(
        &mut self,
        (group, leader): (GroupId, NodeId),
        since: Duration,
        roster: &Roster,
        out: &mut Outbox,
    ) {
        // All tasks of a large cluster may start at once, which would hold up any root leader's echoes.
        let may_be_tried = group != GroupId::Root || !roster.is_large();
        let Some(voters) = roster.replicas.get(&group).filter(|_| may_be_tried) else { return };
        let made_at = self.made_at.entry(group).or_default();
        if !out.is_due(since.max(*made_at) + PATIENCE.max(made_at.saturating_sub(since))) {
            return;
        }
        *made_at = out.now;
        out.is_due(out.now + PATIENCE);
        if let Some(&announced) = voters.first().filter(|&&it| it != leader) {
            out.send(announced, Body::Leader(group, ToLeader::WhoLeads));
        }
        if out.rng.usize(..=roster.members.len()) < COMPLAINERS {
            for &voter in voters.iter().filter(|&&it| it != leader) {
                out.send(voter, Body::Voter(group, ToVoter::KeptWaiting));
            }
        }
    }
}
