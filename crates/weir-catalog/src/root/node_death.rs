//! How the root's leader finds that a node has died, and has its incarnation retired: at once if its
//! host refuses a connection, and after the timeout if it is silent.

use std::time::Duration;

use super::Root;
use super::leases::{Leases, Watched};
use crate::{Config, GroupId, Membership, NodeId, Request, RootOp, TICK};
use weir_proto::message::Body;
use weir_proto::outbox::Outbox;

/// For how long a lost task that may come back keeps its step from ending.
const AWAITED_FOR: Duration = Duration::from_secs(30);

impl Leases {
    pub fn refused(&mut self, node: NodeId, dialled: Duration, out: &Outbox) -> Option<Request> {
        let watched = self
            .members
            .get_mut(&node)
            .filter(|watched| dialled >= watched.known_since && !watched.condemned)?;
        Some(watched.condemn("its host refused a connection", out))
    }

    pub fn tick(&mut self, root: &Root, config: &Config, out: &mut Outbox) -> Vec<Request> {
        // While this node was itself held up it could hear nobody.
        let held_up =
            out.since(std::mem::replace(&mut self.ticked_at, out.now)).saturating_sub(TICK * 5);
        let mut requests = Vec::from_iter(self.found(root, config, out));
        if root.steps.are_too_many(&root.roster.rules.pipeline) {
            requests.push(Request::Root(RootOp::ForgetIdleSteps));
        }
        requests.extend(self.stop_awaiting(root, out));
        for (&node, watched) in &mut self.members {
            watched.heard_at = (watched.heard_at + held_up).min(out.now);
            let silence = out.since(watched.heard_at);
            if (silence >= self.timeout || watched.condemned)
                && (!watched.condemned || out.every(TICK * 10, &mut watched.called_at))
            {
                requests.push(watched.condemn("it fell silent", out));
            } else if silence > self.timeout / 4 && out.every(TICK * 5, &mut watched.called_at) {
                out.send(node, Body::Leads { group: GroupId::Root, term: self.term });
            }
        }
        requests
    }

    fn stop_awaiting(&mut self, root: &Root, out: &mut Outbox) -> Option<Request> {
        let (awaited, looked_at) = &mut self.awaited;
        out.every(TICK * 10, looked_at).then_some(())?;
        let since = |number| (number, awaited.get(&number).copied().unwrap_or(out.now));
        *awaited = root.steps.awaited().map(since).collect();
        let late = awaited.iter().filter(|&(_, &since)| out.since(since) >= AWAITED_FOR);
        let late = Vec::from_iter(late.map(|(&number, _)| number));
        (!late.is_empty()).then_some(Request::Root(RootOp::StopAwaiting(late)))
    }
}

impl Watched {
    fn condemn(&mut self, cause: &str, out: &Outbox) -> Request {
        if !std::mem::replace(&mut self.condemned, true) {
            tracing::warn!(incarnation = %self.incarnation, "retiring a node: {cause}");
        }
        self.called_at = out.now;
        Request::Root(RootOp::Membership(Membership::Retire {
            incarnation: self.incarnation,
            at_ns: out.wall_ns,
        }))
    }
}
