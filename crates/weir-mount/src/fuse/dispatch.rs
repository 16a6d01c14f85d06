//! The mount as fuser's threads see it.

use std::sync::Arc;

use fuser::Request;

use crate::calls::call::Call;
use crate::fs::Fs;
use crate::fuse::turns::{Turn, Turns};
use crate::library::rings::Rings;

pub(crate) struct Edge {
    pub fs: Arc<Fs>,
    pub turns: Arc<Turns>,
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

    /// Counts this thread as busy with a request that moves `bytes`.
    pub fn turn(&self, bytes: usize) -> Option<Turn<'_>> {
        self.turns.take(&self.fs.eager, bytes)
    }
}

/// Runs `$body` with `$call` bound to the request.
macro_rules! serve {
    ($edge:ident, $request:ident, |$call:pat_param| $body:expr) => {{
        let _turn = $edge.turn(0);
        let call = $edge.call($request);
        $edge.run(async move {
            $crate::calls::caller::stale::check(&call).await;
            let $call = call;
            $body
        })
    }};
}
pub(crate) use serve;
