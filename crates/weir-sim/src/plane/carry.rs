//! Carrying packets over links, with a speed and a socket's buffer, and watching the links.

use std::sync::Arc;
use std::time::Duration;

use weir_core::{GenId, NodeId};
use weir_data_logic::message::{Message, ToPusher};
use weir_data_logic::{Link as _, SILENT};

use super::link::{Link, Packet};
use crate::ms;
use crate::world::{Pid, World};

/// What a socket takes though nobody reads it.
const BUFFER_BYTES: u64 = 2 << 20;
/// How soon TCP tries again across a cut.
const RESEND: Duration = ms(200);
/// As in the server: how often links are looked at, when a silent one is given up, and for how long
/// its peer is then suspected.
const WATCH: Duration = ms(100);
const DEAD: Duration = ms(5000);
const SUSPICION: Duration = ms(10_000);
/// The share of frames that arrive while the store is busy spilling.
const MISSED: f64 = 0.01;

impl World {
    pub(super) fn send_packet(&mut self, link: &Arc<Link>, packet: Packet) {
        let Some(plane) = self.plane(link.owner).filter(|_| !link.is_dead.get()) else { return };
        // A garbled roster can name any node.
        if usize::from(link.peer.0) >= self.machines.len() {
            return;
        }
        let speed = |node| self.machine(node).hardware.bytes_per_s as f64;
        let time_at = |speed| Duration::from_secs_f64(packet.bytes() as f64 / speed);
        let left_at = plane.links.busy_until.get().max(self.now) + time_at(speed(link.owner.node));
        plane.links.busy_until.set(left_at);
        let through_at = self.machine(link.peer).plane.as_ref().map_or(left_at, |peer| {
            let until = &peer.links.receiving_until;
            until.set(until.get().max(self.now) + time_at(speed(link.peer)));
            until.get().max(left_at)
        });
        link.count(packet.bytes(), 0);
        link.piped_bytes.set(link.piped_bytes.get() + packet.bytes());
        link.pipe.borrow_mut().push_back((through_at + self.latency(), packet));
        self.carry_soon(link, Duration::ZERO);
    }

    pub(super) fn enqueue(&mut self, link: &Arc<Link>, id: Option<GenId>) {
        link.ready.borrow_mut().extend(id);
        let can_send = link.piped_bytes.get() < BUFFER_BYTES && !link.ready.borrow().is_empty();
        let Some(plane) = self.plane(link.owner).filter(|_| can_send) else { return };
        if !link.is_sending.replace(true) {
            let link = link.clone();
            self.later(
                Some(link.owner),
                plane.links.busy_until.get().saturating_sub(self.now),
                move |world| {
                    let id = link.ready.borrow_mut().pop_front().filter(|_| !link.is_dead.get());
                    id.into_iter().for_each(|id| world.transmit(&link, id));
                    link.is_sending.set(false);
                    world.enqueue(&link, None);
                },
            );
        }
    }

    fn carry_soon(&mut self, link: &Arc<Link>, least_wait: Duration) {
        let Some(at) = link.pipe.borrow().front().map(|first| first.0) else { return };
        if !link.is_carrying.replace(true) {
            let link = link.clone();
            self.later(None, at.saturating_sub(self.now).max(least_wait), move |world| {
                let wait = world.carry_packets(&link);
                link.is_carrying.set(false);
                wait.into_iter().for_each(|wait| world.carry_soon(&link, wait));
            });
        }
    }

    /// Hands over what has arrived. Returns how long to wait before the next, unless none can follow.
    fn carry_packets(&mut self, link: &Arc<Link>) -> Option<Duration> {
        self.plane(link.owner).filter(|_| !link.is_dead.get())?;
        if !self.is_passable(link) {
            return Some(RESEND);
        }
        let far_end = self.connect(link)?;
        if self.reach(link.owner.node, link.peer).is_none() || link.lags() || far_end.lags() {
            return Some(ms(5));
        }
        while let Some((_, packet)) = { link.pipe.borrow_mut().pop_front_if(|it| it.0 <= self.now) }
        {
            link.piped_bytes.set(link.piped_bytes.get() - packet.bytes());
            far_end.count(0, packet.bytes());
            self.receive(&far_end, packet);
        }
        self.enqueue(link, None);
        Some(Duration::ZERO)
    }

    fn is_passable(&self, link: &Link) -> bool {
        let is_on = self.machines.get(usize::from(link.peer.0)).is_some_and(|it| it.is_on);
        is_on && self.network.is_open(link.owner.node, link.peer)
    }

    /// The far end of a link whose peer's host answers. If that has gone, the link breaks.
    fn connect(&mut self, link: &Arc<Link>) -> Option<Arc<Link>> {
        let is_new = link.far_end.borrow().is_none();
        let peer = self.pid(link.peer).and_then(|pid| self.plane(pid));
        if let Some(peer) = peer.as_ref().filter(|_| is_new) {
            let far_end = peer.links.add(peer.pid, link.owner.node, Some(Arc::downgrade(link)));
            link.far_end.replace(Some(Arc::downgrade(&far_end)));
            [link, &far_end].into_iter().for_each(|end| self.suspect(end, Duration::ZERO));
        }
        let far_end = link.far_end().filter(|end| peer.is_some_and(|peer| peer.pid == end.owner));
        if far_end.is_none() {
            if is_new {
                self.suspect(link, SUSPICION);
            }
            self.break_link(link);
        }
        far_end
    }

    fn suspect(&self, link: &Link, span: Duration) {
        if let Some(plane) = self.plane(link.owner) {
            plane.links.suspected_until.borrow_mut().insert(link.peer, self.now + span);
        }
    }

    fn receive(&mut self, link: &Arc<Link>, packet: Packet) {
        match packet {
            Packet::Message(id, message) => {
                let is_answer = matches!(message, Message::ToPusher(_, ToPusher::Checked { .. }));
                self.update(link.owner, id, |file, cx| file.hear(cx, link, message));
                if is_answer {
                    self.wake_waiters(link.owner);
                }
            }
            Packet::Frame(id, purpose, part) => {
                let Some(plane) = self.plane(link.owner) else { return };
                let is_missed = self.setup.is_checked && self.chance(MISSED);
                plane
                    .received_bytes
                    .set(plane.received_bytes.get() + part.count() * u64::from(!is_missed));
                let place =
                    plane.look(id, |file| Some(file.landing_place(link, purpose)?.0.clone()));
                let Some(blob) = place.flatten() else { return };
                if !is_missed && blob.write(&part) {
                    self.visit(link.owner, id, None, |file, cx| {
                        file.landed(cx, link.peer, purpose, part.range)
                    });
                } else {
                    self.update(link.owner, id, |file, cx| {
                        file.missed(cx, link.peer, purpose, part.range)
                    });
                }
            }
        }
    }

    /// Its owner finds out a moment later.
    fn break_link(&mut self, link: &Arc<Link>) {
        let (link, wait) = (link.clone(), self.latency());
        self.later(Some(link.owner), wait, move |world| {
            link.is_dead.set(true);
            world.plane(link.owner).iter().for_each(|plane| plane.links.remove(&link));
            world.tend_bound(&link);
        });
    }

    /// Breaks the links that `node` has with `peer`.
    pub fn break_links(&mut self, node: NodeId, peer: NodeId) {
        let plane = self.pid(node).and_then(|pid| self.plane(pid));
        plane
            .iter()
            .flat_map(|plane| plane.links.with(peer))
            .for_each(|link| self.break_link(&link));
    }

    pub(super) fn tend_bound(&mut self, link: &Link) {
        let ids = link.bound.borrow().clone();
        for id in ids {
            self.update(link.owner, id, |_, _| ());
        }
    }

    /// Stands for the pings on each link that is in use.
    pub(super) fn watch_links(&mut self, pid: Pid) {
        if self.plane(pid).is_none_or(|plane| plane.links.is_watched.replace(true)) {
            return;
        }
        self.later(Some(pid), WATCH, move |world| {
            let Some(plane) = world.plane(pid) else { return };
            let mut links = plane.links.all();
            links.retain(|link| {
                let is_used = link.quiet.get() >= SILENT || !link.bound.borrow().is_empty();
                link.quiet.set(link.quiet.get() * is_used.into());
                is_used
            });
            plane.links.is_watched.set(false);
            links.iter().for_each(|link| world.ping(link));
            if !links.is_empty() {
                world.watch_links(pid);
            }
        });
    }

    fn ping(&mut self, link: &Arc<Link>) {
        if self.is_passable(link)
            && self.connect(link).is_some()
            && self.reach(link.owner.node, link.peer).is_some()
        {
            if link.quiet.take() >= SILENT {
                self.suspect(link, Duration::ZERO);
            }
            return link.count(0, (self.now.as_millis() / WATCH.as_millis() % 2) as u64);
        }
        link.quiet.set(link.quiet.get() + WATCH);
        if link.quiet.get() >= DEAD {
            self.break_link(link);
        } else if link.quiet.get() >= SILENT {
            self.suspect(link, SUSPICION);
            self.tend_bound(link);
        }
    }
}
