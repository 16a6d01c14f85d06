//! Visiting a file, and carrying out what it decides. This is the simulator's `weir-data-io`.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{GenId, Generation, Input, Outcome, Query, Refusal, Request};
use weir_data_logic::message::Purpose;
use weir_data_logic::{Context, Effect, File, ReadError, Timer};

use super::host::{Awake, Known, Plane};
use super::link::{Link, Packet};
use super::store::{Blob, News};
use crate::ms;
use crate::world::{Pid, World};

const LOCATE_LIMIT: Duration = ms(2000);

impl World {
    /// Brought up to date with its machine and its core.
    pub fn plane(&self, pid: Pid) -> Option<Rc<Plane>> {
        let (machine, core) = (self.machine(pid.node), &self.process(pid)?.core);
        let plane = machine.plane.clone()?;
        plane.now.set(self.now);
        plane.me.set(core.incarnation());
        plane.store.now_ms.set(self.now.as_millis() as u32);
        plane.store.hardware.set(machine.hardware);
        plane.store.is_full.set(machine.is_full);
        Some(plane)
    }

    /// Makes a change to a file, which is blank if nothing was known of it, and tends it.
    pub fn update<R>(
        &mut self,
        pid: Pid,
        id: GenId,
        change: impl FnOnce(&mut File<Plane>, &mut Context<Plane>) -> R,
    ) -> Option<R> {
        self.visit(pid, id, None, |file, cx| {
            let result = change(file, cx);
            file.tend(cx);
            result
        })
    }

    pub(super) fn transmit(&mut self, link: &Arc<Link>, id: GenId) {
        if link.bound.borrow().contains(&id) {
            self.visit(link.owner, id, Some(link), |file, cx| file.transmit(cx, link));
        }
    }

    /// `sending` is the link that any frames are for.
    pub(super) fn visit<R>(
        &mut self,
        pid: Pid,
        id: GenId,
        sending: Option<&Arc<Link>>,
        work: impl FnOnce(&mut File<Plane>, &mut Context<Plane>) -> R,
    ) -> Option<R> {
        let (plane, core) = (self.plane(pid)?, &self.process(pid)?.core);
        plane.known.borrow_mut().get_or_insert_with(|| Known::of(core, pid.node));
        let mut awake = plane.awake.borrow_mut().remove(&id).unwrap_or_default();
        if let Some(resting) = plane.resting.borrow_mut().remove(&id) {
            awake.file = File::woken(&resting);
            self.set_timer(&plane, id, Timer::Rest);
        }
        let mut cx = Context::new(&*plane, id);
        let result = work(&mut awake.file, &mut cx);
        let effects = Vec::from_iter(awake.file.effects(cx));
        self.bind_links(pid, id, &mut awake);
        if !awake.file.is_forgotten() {
            plane.awake.borrow_mut().insert(id, awake);
        }
        for news in plane.store.news.take() {
            match news {
                News::Created(id) => self.store_copy(pid.node, id, None),
                News::Sealed(id, sum) => self.sealed(pid.node, id, sum),
                News::Discarded(id) => self.discarded(pid, id),
            }
        }
        if plane.node.wrong_copies.load(Relaxed) > 0 {
            self.ledger.broken("push", format!("a copy of {id} came out wrong"));
        }
        // The core hears last, since it may answer with another visit.
        let inputs =
            effects.into_iter().filter_map(|effect| self.carry_out(&plane, id, effect, sending));
        for input in Vec::from_iter(inputs) {
            self.input(pid, input);
        }
        Some(result)
    }

    fn bind_links(&mut self, pid: Pid, id: GenId, awake: &mut Awake) {
        awake.bound.drain(..).for_each(|link| _ = link.bound.borrow_mut().remove(&id));
        awake.bound.extend(awake.file.links().cloned());
        awake.bound.iter().for_each(|link| _ = link.bound.borrow_mut().insert(id));
        if !awake.bound.is_empty() {
            self.watch_links(pid);
        }
    }

    fn carry_out(
        &mut self,
        plane: &Plane,
        id: GenId,
        effect: Effect<Plane>,
        sending: Option<&Arc<Link>>,
    ) -> Option<Input> {
        let pid = plane.pid;
        match effect {
            Effect::Send(link, message) => {
                tracing::debug!(t = ?self.now, node = pid.node.0, "{id} to {}: {message:?}", link.peer.0);
                self.send_packet(&link, Packet::Message(id, message));
            }
            Effect::Frames { purpose, offset, bytes } => {
                assert_eq!(offset, bytes.part.range.start);
                let link = sending.filter(|_| bytes.part.count() > 0)?;
                self.send_packet(link, Packet::Frame(id, purpose, bytes.part));
            }
            Effect::Ready(link) => self.enqueue(&link, Some(id)),
            Effect::Timer(timer) => self.set_timer(plane, id, timer),
            Effect::Wake(other) => {
                self.later(Some(pid), Duration::ZERO, move |world| {
                    _ = world.update(pid, other, |_, _| ())
                });
            }
            Effect::Load { token, blob, range } => {
                let (bytes, wait) = (blob.load(range.clone()), self.up_to(ms(4)));
                self.later(Some(pid), wait, move |world| {
                    world.update(pid, id, |file, cx| {
                        file.loaded(cx, token, (&blob, range), Some(bytes))
                    });
                });
            }
            Effect::AwaitRoom { purpose, blob, range } => {
                self.await_room(pid, id, purpose, blob, range)
            }
            Effect::Locate => self.locate(pid, id),
            Effect::Holding(sum) => return Some(Input::Holding { generation: id, sum }),
            Effect::Dropped => return Some(Input::Dropped(id)),
            Effect::Repaired(outcome) => return outcome.is_err().then_some(Input::FetchFailed(id)),
            Effect::Answer(token, answer) => {
                plane.answers.borrow_mut().insert(token, answer);
                self.wake_waiters(pid);
            }
            Effect::Forget => {}
        }
        None
    }

    fn set_timer(&mut self, plane: &Plane, id: GenId, timer: Timer) {
        let (pid, lingers) = (plane.pid, u64::from(timer == Timer::Linger));
        plane.node.lingering.fetch_add(lingers, Relaxed);
        self.later(Some(pid), timer.delay(), move |world| {
            let Some(plane) = world.plane(pid) else { return };
            plane.node.lingering.fetch_sub(lingers, Relaxed);
            let resting = plane.awake.borrow().get(&id).map(|awake| awake.file.resting());
            match resting {
                Some(Some(resting)) if timer == Timer::Rest => {
                    plane.awake.borrow_mut().remove(&id);
                    plane.resting.borrow_mut().insert(id, resting);
                }
                Some(_) => _ = world.update(pid, id, |file, cx| file.timer_rang(cx, timer)),
                None => {}
            }
        });
    }

    fn await_room(
        &mut self,
        pid: Pid,
        id: GenId,
        purpose: Purpose,
        blob: Arc<Blob>,
        range: Range<u64>,
    ) {
        let wait = self.up_to(ms(30));
        self.later(Some(pid), wait, move |world| {
            let Some(plane) = world.plane(pid) else { return };
            if plane.look(id, |file| file.awaits_room(purpose, &blob)) != Some(true) {
            } else if plane.store.make_room(blob.class.get(), range.end - range.start) {
                blob.unspill(range.start);
                world.update(pid, id, |file, cx| file.found_room(cx, purpose, &blob));
            } else {
                world.await_room(pid, id, purpose, blob, range);
            }
        });
    }

    fn read_from_overflow(&mut self, pid: Pid, found: &Generation) {
        let (Some(sum), Some(copy), Some(plane)) =
            (found.state.sum(), &found.rare.stowed, self.plane(pid))
        else {
            return;
        };
        let is_there = self.ledger.overflow.contains(&(found.id, **copy));
        let blob = plane.store.restore(found.id, self.written[&found.id].clone());
        self.update(pid, found.id, |file, cx| match is_there {
            true => file.read_from_overflow(cx, blob, sum),
            false => file.fail_reads(cx, &ReadError::Damaged),
        });
    }

    fn locate(&mut self, pid: Pid, id: GenId) {
        let is_over = Rc::new(std::cell::Cell::new(false));
        let answer = move |world: &mut Self, answer: Option<Option<Generation>>| {
            if !is_over.replace(true) {
                answer.iter().flatten().for_each(|found| world.read_from_overflow(pid, found));
                world.update(pid, id, |file, cx| file.located(cx, answer));
            }
        };
        let time_out = answer.clone();
        self.later(Some(pid), LOCATE_LIMIT, move |world| time_out(world, None));
        self.spawn(pid, async move |server| {
            match server.call(Request::Query(Query::Locate(id))).await {
                Ok(Outcome::Located(found)) => {
                    answer(&mut server.sim.world(), Some(found.map(|it| it.generation)))
                }
                Err(Refusal::Retired) => {}
                Ok(_) | Err(_) => answer(&mut server.sim.world(), Some(None)),
            }
        });
    }
}
