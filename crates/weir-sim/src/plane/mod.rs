//! The data plane: `weir-data-logic`'s own decisions, on simulated stores and links.
//!
//! | Module | Its job |
//! |---|---|
//! | `writing`, `reading` | What programs call, and the checks on what they get |
//! | `effects`, `carry` | Carrying out files' decisions, and packets over links |
//! | `host`, `link`, `store` | What a file can see |
//! | `content` | Bytes, as the writes that they came from |
//!
//! This file keeps track of where copies really are, and passes on what the core has to say.

#![expect(clippy::arc_with_non_send_sync, reason = "a world stays on one thread")]

mod carry;
mod content;
mod effects;
mod host;
mod link;
mod outlasting;
mod reading;
mod store;
mod writing;

use std::rc::Rc;

use weir_core::{GenId, NodeId, Sum};
use weir_data_logic::{Host, Resting, Settings};

pub use self::content::Content;
pub use self::host::Plane;
pub use self::reading::Reading;
pub use self::store::Hardware;
pub use self::writing::STREAMED;
use crate::world::{Pid, World};

impl World {
    /// Gives a server that has just started its data plane, with the copies on its disk.
    pub fn start_plane(&mut self, pid: Pid) {
        let (machine, timeout) = (self.machine(pid.node), self.setup.timeout);
        let memory_bytes = machine.hardware.memory_bytes;
        let plane = Plane::new(pid, Settings { id: pid.node, memory_bytes, timeout }, self.now);
        for (id, sum) in machine.copies.iter().filter_map(|(&id, &sum)| Some((id, sum?))) {
            let mut content = self.written.get(&id).cloned().unwrap_or_default();
            content.resize(sum.bytes);
            let blob = plane.store.restore(id, content);
            plane.resting.borrow_mut().insert(id, Resting { blob, sum: Some(sum), series: None });
        }
        plane.resting.borrow().keys().for_each(|&id| self.ledger.put_on_disk(id, pid.node));
        self.machine_mut(pid.node).plane = Some(Rc::new(plane));
    }

    /// With `tells_peers`, its sockets close.
    pub fn stop_plane(&mut self, node: NodeId, tells_peers: bool) {
        let Some(plane) = self.machine_mut(node).plane.take() else { return };
        for link in plane.links.all() {
            if tells_peers && self.network.is_open(node, link.peer) {
                self.break_links(link.peer, node);
            }
        }
    }

    pub fn roster_changed(&mut self, pid: Pid) {
        let Some(plane) = self.plane(pid) else { return };
        plane.known.take();
        plane.node.note_roster(plane.me().is_some(), plane.now());
        plane.links.all().iter().for_each(|link| self.tend_bound(link));
    }

    /// Its incarnation is over, so every file growing there has failed.
    pub fn retired(&mut self, pid: Pid) {
        let growing = self.process_mut(pid).map(|own| std::mem::take(&mut own.growing));
        for id in growing.into_iter().flat_map(|growing| growing.into_keys()) {
            self.update(pid, id, |file, cx| file.abandon(cx));
        }
    }

    pub fn store_copy(&mut self, node: NodeId, id: GenId, sum: Option<Sum>) {
        self.machine_mut(node).copies.insert(id, sum);
        if sum.is_some() {
            self.ledger.copied(id, node);
        }
    }

    /// A copy is whole if it has just what was written.
    fn sealed(&mut self, node: NodeId, id: GenId, sum: Sum) {
        let is_right = self.written.get(&id).is_none_or(|written| written.sum() == sum);
        if is_right && self.machine(node).copies.contains_key(&id) {
            self.store_copy(node, id, Some(sum));
        }
    }

    fn discarded(&mut self, pid: Pid, id: GenId) {
        let was_growing = self.process_mut(pid).and_then(|own| own.growing.remove(&id)).is_some();
        let is_whole = self.machine_mut(pid.node).copies.remove(&id).flatten().is_some();
        let is_healthy = was_growing && self.serving_as(pid.node) == Some(id.home);
        self.ledger.discarded(id, pid.node, is_whole, is_healthy);
    }

    /// Loses a copy by a fault.
    pub fn destroy_copy(&mut self, node: NodeId, id: GenId) {
        if self.machine_mut(node).copies.remove(&id).flatten().is_some() {
            self.ledger.destroyed(id, node);
        }
    }

    /// Has a server find that it cannot read a copy back.
    pub fn damage_copy(&mut self, pid: Pid, id: GenId) {
        self.destroy_copy(pid.node, id);
        self.process_mut(pid).map(|own| own.growing.remove(&id));
        self.update(pid, id, |file, cx| {
            file.blob().cloned().map(|blob| file.give_up_damaged(cx, &blob))
        });
    }

    pub fn has_copy(&self, node: NodeId, id: GenId, sum: Sum) -> bool {
        self.machine(node).copies.get(&id) == Some(&Some(sum))
    }

    /// Once all is at rest, nothing may be open, and no bytes kept but those of the copies.
    pub fn check_plane(&self, pid: Pid) -> Result<(), String> {
        let (node, plane) = (pid.node.0, self.plane(pid).ok_or("it has stopped")?);
        if let Some((id, _)) =
            plane.awake.borrow().iter().find(|(_, it)| it.file.links().next().is_some())
        {
            return Err(format!("node {node} still has {id} on a link"));
        }
        let (awake, resting) = (plane.awake.borrow(), plane.resting.borrow());
        let kept = awake.iter().filter(|(_, it)| it.file.blob().is_some()).map(|(id, _)| id);
        match kept.chain(resting.keys()).find(|id| !self.machine(pid.node).copies.contains_key(id))
        {
            Some(id) => Err(format!("node {node} still has the bytes of {id}")),
            None => Ok(()),
        }
    }
}
