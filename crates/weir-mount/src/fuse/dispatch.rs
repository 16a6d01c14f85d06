//! The mount as fuser's threads see it.

use std::sync::Arc;

use fuser::Request;

use crate::calls::call::Call;
use crate::fs::Fs;
use crate::fuse::backlog::Backlog;
use crate::fuse::turns::{Turn, Turns};
use crate::library::rings::Rings;

pub(crate) struct Edge {
    pub fs: Arc<Fs>,
    pub turns: Arc<Turns>,
    pub backlog: Arc<Backlog>,
    pub rings: Arc<Rings>,
}

impl Edge {
    pub fn call(&self, request: &Request) -> Call {
        let uid = request.uid().unwrap_or(u32::MAX);
        Call::new(self.fs.clone(), request.request_id().0, request.pid(), uid)
    }

    /// Runs a handler on this thread as far as it goes without waiting, and the rest elsewhere.
    pub fn run(&self, handler: impl Future<Output = ()> + Send + 'static) {
        self.fs.eager.start(handler);
    }

    /// As [`Edge::run`], for a request that finds or makes a name. A directory's reader is one task
    /// against all its writers, and does not queue with them.
    pub fn run_in_turn<F>(&self, call: Call, handler: impl FnOnce(Call) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let _runtime = self.fs.runtime.enter();
        match self.fs.shelves.come_before(|| call.process()) {
            true => self.backlog.start(&self.fs.eager, Box::pin(handler(call))),
            false => self.run(handler(call)),
        }
    }

    /// Counts this thread as busy with a request that moves `bytes`.
    pub fn turn(&self, request: &Request, bytes: usize) -> Option<Turn<'_>> {
        self.turns.take(&self.fs.eager, request.pid(), bytes)
    }
}

/// Runs `$body` with `$call` bound to the request. One that a program's use of a path can begin with is `by name`, as all `in turn` are.
macro_rules! serve {
    ($edge:ident, $request:ident, |$call:pat_param| $body:expr) => {{
        let _turn = $edge.turn($request, 0);
        $edge.run(serve!(|$call| $body)($edge.call($request)))
    }};
    ($edge:ident, $request:ident, in turn |$call:pat_param| $body:expr) => {{
        let _turn = $edge.turn($request, 0);
        $edge.run_in_turn($edge.call($request), serve!(by name |$call| $body))
    }};
    ($edge:ident, $request:ident, by name |$call:pat_param| $body:expr) => {{
        let _turn = $edge.turn($request, 0);
        $edge.run(serve!(by name |$call| $body)($edge.call($request)))
    }};
    (by name |$call:pat_param| $body:expr) => {
        move |call| async move {
            serve!(|$call| $body)($crate::calls::caller::comeback::rejoin(call).await).await
        }
    };
    (|$call:pat_param| $body:expr) => {
        move |call| async move {
            $crate::calls::caller::stale::check(&call).await;
            let $call = call;
            $body
        }
    };
}
pub(crate) use serve;
