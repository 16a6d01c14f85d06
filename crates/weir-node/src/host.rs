//! A real server as the host of `weir-fs`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::{oneshot, watch};
use weir_core::{
    Answer, Core, DirId, DirView, Fate, GenId, Incarnation, Input, Located, Name, Request, Roster,
    Shape, Topic,
};
use weir_rules::Pipeline;

use crate::clock;
use crate::node::Parts;
use crate::views::Changes;
use crate::watchers::Interest;

const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;

pub type NodeLock = weir_fs::NodeLock<Parts>;
pub type RestingWriter = weir_fs::RestingWriter<Parts>;
pub type Writer = weir_fs::Writer<Parts>;

impl weir_fs::Host for Parts {
    type Watch = Changes;
    type Writing = weir_data_io::Writer;

    fn ask(&self, request: Request) -> impl Future<Output = Answer> + Send {
        self.shell.call(request)
    }

    fn submit(&self, request: Request) -> oneshot::Receiver<Answer> {
        self.shell.submit(request).1
    }

    fn sync(&self, topic: Topic) -> impl Future<Output = ()> + Send {
        self.shell.sync(topic)
    }

    fn locate(&self, generation: GenId) -> impl Future<Output = Option<Located>> + Send {
        self.shell.locate(generation)
    }

    fn try_look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R> {
        self.shell.try_look(dir, read)
    }

    fn watch(&self, dir: DirId, name: Option<&[u8]>) -> Self::Watch {
        self.shell.watch(dir, name.map_or(Interest::Anything, |name| Interest::Name(name.into())))
    }

    fn changed(watch: &Self::Watch) -> impl Future<Output = ()> + Send {
        watch.watcher.changed.notified()
    }

    fn watch_names(&self, dir: DirId) -> Self::Watch {
        self.shell.watch(dir, Interest::Names)
    }

    fn changed_names(watch: &mut Self::Watch) -> impl Future<Output = Option<Vec<Name>>> + Send {
        watch.next()
    }

    fn want(&self, generation: GenId) {
        self.shell.input(Input::Want(generation));
    }

    fn serving(&self) -> impl Future<Output = ()> + Send {
        self.shell.serving()
    }

    fn new_id<R>(&self, make: impl FnOnce(&mut Core) -> Option<R>) -> Option<R> {
        make(&mut self.shell.state.lock().core)
    }

    fn incarnation(&self) -> Option<Incarnation> {
        self.shell.known.read().me
    }

    fn retirements(&self) -> watch::Receiver<u64> {
        self.shell.retirements.subscribe()
    }

    fn pipeline(&self) -> Arc<Pipeline> {
        self.shell.known.read().roster.rules.pipeline.clone()
    }

    fn roster<R>(&self, read: impl FnOnce(&Roster) -> R) -> R {
        let roster = self.shell.known.read().roster.clone();
        read(&roster)
    }

    fn roster_changes(&self) -> watch::Receiver<()> {
        self.shell.roster_changes.subscribe()
    }

    fn node_timeout(&self) -> Duration {
        self.cluster.settings.timeout()
    }

    fn start_writing(&self, generation: GenId, shape: Shape, rank: u8) -> Self::Writing {
        self.data.create(generation, shape, rank)
    }

    fn has_started(&self, generation: GenId) {
        weir_data_io::Catalog::holding(&*self.shell, generation, None);
        self.created.notify_one();
    }

    fn discard(&self, generation: GenId) {
        self.data.discard(generation);
    }

    fn settle(&self, generation: GenId, fate: Fate) {
        self.data.settle(generation, fate);
    }

    fn spread_remains(&self, generation: GenId) {
        self.data.spread_remains(generation);
    }

    fn may_be_on_disk(
        &self,
        id: GenId,
        holders: &[Incarnation],
    ) -> impl Future<Output = bool> + Send {
        self.data.may_be_on_disk(id, holders)
    }

    fn put_on_disk(
        &self,
        id: GenId,
        holders: &[Incarnation],
        spare_bytes: u64,
    ) -> impl Future<Output = bool> + Send {
        self.data.put_on_disk(id, holders, spare_bytes)
    }

    fn now(&self) -> Duration {
        clock::steady()
    }

    fn wall_ns(&self) -> i64 {
        clock::wall_ns()
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(span)
    }

    fn yield_now(&self) -> impl Future<Output = ()> + Send {
        tokio::task::yield_now()
    }

    fn random(&self) -> u64 {
        weir_archive::random::random()
    }

    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(work);
    }

    fn detach<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send {
        self.tasks.runtime.spawn(work).map(Result::ok)
    }

    fn below_a_mount<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        self.cluster.nodes.iter().find_map(|node| path.strip_prefix(&node.mount).ok())
    }

    fn real_path(&self, path: PathBuf) -> impl Future<Output = Option<PathBuf>> + Send {
        let (own, current_mounts) = (self.spec.mount.clone(), self.cluster.current_mounts());
        let resolve = move || {
            let real = own.join(path).canonicalize().ok()?;
            if real.starts_with(&own) || rustix::fs::statfs(&real).ok()?.f_type != FUSE_MAGIC {
                return Some(real);
            }
            // `below_a_mount` knows no node that was added since the start, so it is given this one's path.
            let mounts = current_mounts().ok()?;
            let inside = mounts.iter().find_map(|it| Some(own.join(real.strip_prefix(it).ok()?)));
            inside.or(Some(real))
        };
        tokio::task::spawn_blocking(resolve).map(|real| real.ok()?)
    }
}
