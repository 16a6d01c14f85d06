//! All that file calls need from outside: the catalog, bytes, time, tasks and the machine's paths.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use weir_core::{
    Answer, Copies, Core, DirId, DirView, Fate, GenId, Incarnation, Located, Name, Progress,
    Request, Roster, Seconds, Shape, Sum, Topic,
};
use weir_data_logic::WriteError;
use weir_rules::Pipeline;

/// A server, real or simulated.
pub trait Host: Send + Sync + 'static {
    /// Keeps a directory's view loaded, and notes its changes.
    type Watch: Send + Sync;
    type Writing: Writing;

    // The catalog.

    /// Retries until there is an answer. Dropping the future stops a query, but not a change.
    /// Callers use [`Fs::call`](crate::Fs::call), unless they hold its gate open themselves.
    fn ask(&self, request: Request) -> impl Future<Output = Answer> + Send;
    /// Submits a change at once. It runs to its end whether or not the answer is awaited.
    fn submit(&self, request: Request) -> oneshot::Receiver<Answer>;
    /// Returns once this node's view has everything that was logged before the call.
    fn sync(&self, topic: Topic) -> impl Future<Output = ()> + Send;
    /// None only if the catalog has no such generation.
    fn locate(&self, generation: GenId) -> impl Future<Output = Option<Located>> + Send;
    /// None while the view is being fetched or this node is not serving, and if `read` has met the edge of a
    /// partial view, which then grows. `read` may run under the core's mutex,
    /// so it may ask for the roster and nothing else.
    fn try_look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R>;
    /// Starts to note changes of `name` (with None, of any name), of the directory itself and of the roster.
    fn watch(&self, dir: DirId, name: Option<&[u8]>) -> Self::Watch;
    /// Returns after such a change, and perhaps without one.
    fn changed(watch: &Self::Watch) -> impl Future<Output = ()> + Send;
    /// As [`Self::watch`] of any name, and it also notes which.
    fn watch_names(&self, dir: DirId) -> Self::Watch;
    /// As [`Self::changed`], with the names since the last call, or None if any may have changed. It is cancel-safe.
    fn changed_names(watch: &mut Self::Watch) -> impl Future<Output = Option<Vec<Name>>> + Send;
    /// Tells a growing generation's home that a task waits for its commit.
    fn want(&self, generation: GenId);

    // Membership.

    /// Waits until this node is a member with a lease.
    fn serving(&self) -> impl Future<Output = ()> + Send;
    /// Has the core make a new id. None if the incarnation has just ended.
    fn new_id<R>(&self, make: impl FnOnce(&mut Core) -> Option<R>) -> Option<R>;
    fn incarnation(&self) -> Option<Incarnation>;
    /// How many of this process's incarnations have ended.
    fn retirements(&self) -> watch::Receiver<u64>;
    fn roster<R>(&self, read: impl FnOnce(&Roster) -> R) -> R;
    /// Marked when the roster changes, and when this node starts or stops serving.
    fn roster_changes(&self) -> watch::Receiver<()>;
    fn is_retired(&self, who: Incarnation) -> bool {
        self.roster(|roster| roster.is_retired(who))
    }
    /// The rules in force.
    fn pipeline(&self) -> Arc<Pipeline> {
        self.roster(|roster| roster.rules.pipeline.clone())
    }
    /// The silence after which a node is retired.
    fn node_timeout(&self) -> Duration;

    // Bytes.

    fn start_writing(&self, generation: GenId, shape: Shape, rank: u8) -> Self::Writing;
    /// Its create is logged, so its progress is to be reported.
    fn has_started(&self, generation: GenId);
    /// Frees its bytes once it is closed.
    fn discard(&self, generation: GenId);
    fn settle(&self, generation: GenId, fate: Fate);
    /// Has what is here of a failing generation copied to another node.
    fn spread_remains(&self, generation: GenId);
    fn may_be_on_disk(
        &self,
        id: GenId,
        holders: &[Incarnation],
    ) -> impl Future<Output = bool> + Send;
    /// Whether a holder now has it on disk, for which it may exceed its allowance by `spare_bytes`.
    fn put_on_disk(
        &self,
        id: GenId,
        holders: &[Incarnation],
        spare_bytes: u64,
    ) -> impl Future<Output = bool> + Send;

    // Time, chance and tasks.

    /// On a clock that never goes back.
    fn now(&self) -> Duration;
    /// Nanoseconds since the Unix epoch.
    fn wall_ns(&self) -> i64;
    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send;
    fn yield_now(&self) -> impl Future<Output = ()> + Send;
    fn random(&self) -> u64;
    /// Starts a task that ends when the server does.
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static);
    /// Starts a task at once, which goes on if the result is dropped. None if it was cut short.
    fn detach<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send;

    // The machine's paths, for symbolic links.

    /// The rest of an absolute path that starts with any node's mount.
    fn below_a_mount<'a>(&self, path: &'a Path) -> Option<&'a Path>;
    /// Where a path leads, if that exists. A relative one starts at this node's mount.
    fn real_path(&self, path: PathBuf) -> impl Future<Output = Option<PathBuf>> + Send;
}

/// The bytes of a generation that grows on this node.
pub trait Writing: Clone + Send + Sync + 'static {
    type Resting;

    fn id(&self) -> GenId;
    fn progress(&self) -> Progress;
    /// Its create is logged.
    fn logged(&self);
    fn truncate(&self, len: u64) -> impl Future<Output = Result<(), WriteError>> + Send;
    /// Returns once the other nodes have confirmed the bytes so far.
    fn sync(&self) -> impl Future<Output = Result<(), WriteError>> + Send;
    /// Takes no more writes, and returns once the other nodes have confirmed them all.
    fn seal(&self) -> impl Future<Output = Result<(Sum, Seconds), WriteError>> + Send;
    /// Nothing more is confirmed until there are so many.
    fn raise_copies(&self, copies: Copies);
    /// The nodes that have, or are getting, the second copy and the third.
    fn seconds(&self) -> [Option<Incarnation>; 2];
    fn replace_second(&self, retired: Incarnation);
    fn hurry_to_disk(&self);
    fn abandon(&self);
    /// The small record that can stand for it while its file is closed.
    fn rest(&self) -> Option<Self::Resting>;
    fn resting_bytes(resting: &Self::Resting) -> u64;
    fn wake(resting: &Self::Resting) -> Self;
}
