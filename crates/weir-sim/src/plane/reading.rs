//! What a reader calls, and the checks on what it gets.

use std::ops::Range;

use weir_core::{Fate, GenId, Generation, Shape, State};
use weir_data_logic::{Gather, ReadAhead, ReadError, Request, Supply};

use super::content::Part;
use crate::ms;
use crate::world::{Server, World};

/// An open generation. A program must [`close`](Self::close) it.
pub struct Reading {
    server: Server,
    id: GenId,
    shape: Shape,
    ahead: ReadAhead,
    gathers: bool,
}

impl Server {
    /// A growing generation must also be tracked.
    pub fn open(&self, generation: &Generation, gather: Option<Gather>) -> Reading {
        let Generation { id, shape, .. } = *generation;
        self.sim.world().update(self.pid, id, |file, _| {
            if let State::Committed(sum) = generation.state {
                file.settle(Fate::Committed { sum, holders: generation.holders.clone() });
            }
            match gather {
                Some(gather) => file.start_gathering(gather),
                None => file.open(generation.shape.copies),
            }
        });
        Reading {
            server: self.clone(),
            id,
            shape,
            ahead: ReadAhead::default(),
            gathers: gather.is_some(),
        }
    }
}

impl Reading {
    /// Returns how many bytes it got.
    pub async fn read(&mut self, range: Range<u64>, short: bool) -> Result<u64, ReadError> {
        let (id, pid, sim) = (self.id, self.server.pid, &self.server.sim);
        let len = (range.end - range.start) as usize;
        let request = Request { offset: range.start, len, short, shape: self.shape };
        let outcome = sim.world().visit(pid, id, None, |file, cx| {
            let outcome = file.read(cx, request, &mut self.ahead);
            if outcome.is_err() && file.supply() != Supply::Held {
                file.tend(cx);
            }
            outcome
        });
        let answer = match outcome.expect("programs end with their server") {
            Ok(answer) => answer,
            Err(token) => {
                self.server
                    .until(|world| world.plane(pid)?.answers.borrow_mut().remove(&token))
                    .await
            }
        };
        let got = answer.map(|bytes| bytes.part);
        sim.world().check_read(id, &request, &got);
        got.map(|part| part.count())
    }

    /// Reads from `offset` to the end, in calls of `call_bytes`.
    pub async fn read_on(
        &mut self,
        mut offset: u64,
        call_bytes: u64,
        short: bool,
    ) -> Result<(), ReadError> {
        loop {
            match self.read(offset..offset + call_bytes, short).await? {
                0 => return Ok(()),
                count => offset += count,
            }
        }
    }

    /// Waits until every holder has heard of this handle.
    pub async fn held(&self) {
        let Server { sim, pid } = &self.server;
        let is_held = |world: &mut World| {
            let plane = world.plane(*pid)?;
            plane.look(self.id, |file| file.supply() == Supply::Held && file.is_pinned(&plane))
        };
        while sim.with(is_held) != Some(true) {
            sim.sleep(ms(1)).await;
        }
    }

    pub fn close(self) {
        self.server.sim.world().update(self.server.pid, self.id, |file, _| match self.gathers {
            true => file.stop_gathering(),
            false => file.close(),
        });
    }
}

impl World {
    fn check_read(&mut self, id: GenId, request: &Request, got: &Result<Part, ReadError>) {
        let written = self.written.get(&id).cloned().unwrap_or_default();
        let (offset, is_committed) = (request.offset, self.ledger.is_committed(id));
        let (promise, detail) = match got {
            Err(
                error @ (ReadError::Gone
                | ReadError::Lost
                | ReadError::Damaged
                | ReadError::Replaced),
            ) => {
                if !self.ledger.may_be_lost(id) && self.ledger.needed().any(|needed| needed.0 == id)
                {
                    self.ledger
                        .forgot("read", format!("{id} is kept, and a reader was told: {error}"));
                }
                return;
            }
            Err(ReadError::Failed(_)) => return,
            Ok(part) => {
                let (end, is_full) = (offset + part.count(), part.count() == request.len as u64);
                let is_final = is_committed || request.shape.streamed && end <= written.run_end(0);
                if part.count() > 0 && !(is_final && *part == written.part(offset..end)) {
                    ("bytes", format!("a read of {id} at {offset} gave {part:?} of {written:?}"))
                } else if is_full
                    || request.short && end > offset
                    || is_committed && end >= written.len
                {
                    return;
                } else {
                    ("end", format!("a read of {id} ended at {end}"))
                }
            }
        };
        self.ledger.broken(promise, detail);
    }
}
