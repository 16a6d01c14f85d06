//! This node's own membership: joining, and holding a lease.

use std::time::Duration;

use super::{Asker, Client};
use crate::{
    Answer, Config, GroupId, Incarnation, LEASE_SHARE, Outcome, Refusal, Request, RootOp, TICK,
};
use weir_proto::message::{Body, Heartbeat, LeaseVerdict, ToLeader};
use weir_proto::outbox::Outbox;

/// Heartbeats in one timeout.
const HEARTBEATS: u32 = 10;

#[derive(Default)]
pub struct Membership {
    pub incarnation: Option<Incarnation>,
    pub lease_until: Duration,
    /// The operator has taken this node out, so this process does not join again.
    pub is_removed: bool,
    join_after: Duration,
    /// This node's last incarnation, as far as it knows.
    last: Option<Incarnation>,
    beat_at: Option<Duration>,
    pub heard_at: Duration,
}

impl Membership {
    pub fn joined(&mut self, answer: Answer, out: &Outbox) {
        match answer {
            Ok(Outcome::Joined(incarnation)) => {
                tracing::info!(%incarnation, "joined the cluster");
                *self =
                    Self { incarnation: Some(incarnation), heard_at: out.now, ..Self::default() };
            }
            Err(Refusal::Busy { home }) => self.last = Some(home),
            Err(refusal) => {
                tracing::error!("cannot join the cluster: {refusal}");
                self.join_after = out.now + TICK * 50;
            }
            _ => {}
        }
    }

    /// True if this incarnation is over.
    pub fn lease(
        &mut self,
        of: Incarnation,
        sent: Duration,
        verdict: LeaseVerdict,
        config: &Config,
        out: &Outbox,
    ) -> bool {
        if self.incarnation != Some(of) || sent > out.now {
            return false;
        }
        self.heard_at = out.now;
        match verdict {
            LeaseVerdict::Granted => {
                self.lease_until = self.lease_until.max(sent + config.timeout.mul_f64(LEASE_SHARE));
                assert!(
                    self.lease_until <= out.now + config.timeout,
                    "a lease outlasts the timeout"
                );
            }
            LeaseVerdict::AskAgain => self.beat_now(),
            LeaseVerdict::Retired => return true,
            LeaseVerdict::Removed => self.is_removed = true,
        }
        self.is_removed
    }

    pub fn retire(&mut self) {
        *self = Self { is_removed: self.is_removed, last: self.incarnation, ..Self::default() };
    }

    /// When the next heartbeat is due, or the lease lapses.
    pub fn idle_until(&self, config: &Config) -> Option<Duration> {
        Some(self.lease_until.min(self.beat_at? + config.timeout / HEARTBEATS))
    }

    pub fn beat_now(&mut self) {
        self.beat_at = None;
    }

    pub fn advance(&mut self, config: &Config, client: &mut Client, out: &mut Outbox) {
        let Some(incarnation) = self.incarnation else {
            if !self.is_removed && out.now >= self.join_after && !client.is_asking(Asker::Join) {
                let (nonce, host) = (out.rng.u64(..), config.host.clone());
                let join = crate::Membership::Join {
                    node: config.node,
                    nonce,
                    after: self.last,
                    host,
                    at_ns: out.wall_ns,
                    edition: crate::ROOT_EDITION,
                };
                client.ask_unless_asking(Asker::Join, Request::Root(RootOp::Membership(join)));
            }
            return;
        };
        let (period, urgent) = (config.timeout / HEARTBEATS, self.lease_until <= out.now);
        if self
            .beat_at
            .is_some_and(|at| out.since(at) < if urgent { period.min(TICK * 2) } else { period })
        {
            return;
        }
        let deaf_for = out.since(self.heard_at);
        if deaf_for > period * 3 / 2 {
            client.routes.doubt(GroupId::Root, out);
        }
        if let Some(leader) = client.routes.leader(GroupId::Root, out) {
            self.beat_at = Some(out.now);
            let heartbeat = Heartbeat { incarnation, sent: out.now, deaf_for, urgent };
            out.send(leader, Body::Leader(GroupId::Root, ToLeader::Heartbeat(heartbeat)));
        }
    }
}
