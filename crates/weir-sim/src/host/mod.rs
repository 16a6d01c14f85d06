//! A simulated server as the host of `weir-fs`, so that programs make the server's own file calls.

mod writing;

use std::path::{Path, PathBuf};
use std::time::Duration;

use send_wrapper::SendWrapper;
use tokio::sync::{oneshot, watch};
use weir_core::{
    Answer, Core, DirId, DirView, Fate, GenId, Incarnation, Input, Located, Name, Outcome, Query,
    Refusal, Request, Roster, Shape, Topic,
};

pub use self::writing::Writing;
use crate::world::Server;

pub type Fs = weir_fs::Fs<Host>;
pub type Writer = weir_fs::Writer<Host>;

/// `weir-fs` demands `Send`, and a world never leaves its thread. The wrappers panic if it does.
pub struct Host {
    server: SendWrapper<Server>,
    roster_changes: watch::Sender<()>,
    retirements: watch::Sender<u64>,
}

pub struct Watch(SendWrapper<Server>, DirId);

impl Host {
    pub(crate) fn new(server: Server) -> Self {
        let (roster_changes, retirements) = Default::default();
        Self { server: SendWrapper::new(server), roster_changes, retirements }
    }

    pub(crate) fn note_roster(&self, is_retired: bool) {
        self.roster_changes.send_replace(());
        if is_retired {
            self.retirements.send_modify(|count| *count += 1);
        }
    }
}

impl weir_fs::Host for Host {
    type Watch = Watch;
    type Writing = Writing;

    fn ask(&self, request: Request) -> impl Future<Output = Answer> + Send {
        SendWrapper::new(self.server.call(request))
    }

    fn submit(&self, request: Request) -> oneshot::Receiver<Answer> {
        self.server.detach(self.server.submit(request))
    }

    async fn sync(&self, topic: Topic) {
        self.serving().await;
        while self.ask(Request::Query(Query::Sync(topic))).await.is_err() {
            self.serving().await;
        }
    }

    async fn locate(&self, generation: GenId) -> Option<Located> {
        loop {
            match self.ask(Request::Query(Query::Locate(generation))).await {
                Ok(Outcome::Located(located)) => return located,
                Err(Refusal::Retired) => self.serving().await,
                Ok(_) | Err(_) => return None,
            }
        }
    }

    fn try_look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R> {
        let Server { sim, pid } = &*self.server;
        // `read` may ask for the roster, so the world is not borrowed meanwhile.
        let view = sim.with(|world| world.look(*pid, dir, DirView::copy))?;
        let seen = read(&view);
        self.server.core(|core, _| core.send_for(dir, view.take_lacks())).then_some(seen)
    }

    fn watch(&self, dir: DirId, _name: Option<&[u8]>) -> Watch {
        self.server.core(|core, now| core.pin(now, dir));
        Watch(self.server.clone(), dir)
    }

    fn changed(watch: &Watch) -> impl Future<Output = ()> + Send {
        let mut has_waited = false;
        SendWrapper::new(
            watch.0.until(move |_| std::mem::replace(&mut has_waited, true).then_some(())),
        )
    }

    fn watch_names(&self, dir: DirId) -> Watch {
        self.watch(dir, None)
    }

    async fn changed_names(watch: &mut Watch) -> Option<Vec<Name>> {
        Self::changed(watch).await;
        None
    }

    fn want(&self, generation: GenId) {
        self.server.sim.world().input(self.server.pid, Input::Want(generation));
    }

    async fn serving(&self) {
        SendWrapper::new(self.server.serving()).await;
    }

    fn new_id<R>(&self, make: impl FnOnce(&mut Core) -> Option<R>) -> Option<R> {
        self.server.core(|core, _| make(core))
    }

    fn incarnation(&self) -> Option<Incarnation> {
        self.server.read_core(Core::incarnation)
    }

    fn retirements(&self) -> watch::Receiver<u64> {
        self.retirements.subscribe()
    }

    fn roster<R>(&self, read: impl FnOnce(&Roster) -> R) -> R {
        self.server.read_core(|core| read(core.roster()))
    }

    fn roster_changes(&self) -> watch::Receiver<()> {
        self.roster_changes.subscribe()
    }

    fn node_timeout(&self) -> Duration {
        self.server.sim.world().setup.timeout
    }

    fn start_writing(&self, generation: GenId, shape: Shape, rank: u8) -> Writing {
        self.server.update(generation, |file, cx| file.create(cx, shape, rank));
        Writing { server: self.server.clone(), id: generation }
    }

    fn has_started(&self, generation: GenId) {
        self.server.sim.world().start_growing(self.server.pid, generation);
    }

    fn discard(&self, generation: GenId) {
        self.server.update(generation, |file, cx| file.discard(cx));
        self.server.stop_writing(generation);
    }

    fn settle(&self, generation: GenId, fate: Fate) {
        self.server.update(generation, |file, _| file.settle(fate));
    }

    /// The checks know nothing of remains.
    fn spread_remains(&self, _generation: GenId) {}

    async fn may_be_on_disk(&self, id: GenId, holders: &[Incarnation]) -> bool {
        let (world, me) = (self.server.sim.world(), self.server.pid.node);
        let may_have = |node| world.reach(me, node).is_none() || world.ledger.is_on_disk(id, node);
        holders.iter().map(|it| it.node()).any(may_have)
    }

    async fn put_on_disk(&self, id: GenId, holders: &[Incarnation], _spare_bytes: u64) -> bool {
        let (mut world, me) = (self.server.sim.world(), self.server.pid.node);
        let can = |&node: &_| {
            world.reach(me, node).is_some() && world.machine(node).copies.contains_key(&id)
        };
        let holder = holders.iter().map(|it| it.node()).find(can);
        holder.map(|node| world.ledger.put_on_disk(id, node)).is_some()
    }

    fn now(&self) -> Duration {
        self.server.sim.now()
    }

    fn wall_ns(&self) -> i64 {
        self.server.sim.world().clock(self.server.pid.node).wall_ns
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        SendWrapper::new(self.server.sim.sleep(span))
    }

    fn yield_now(&self) -> impl Future<Output = ()> + Send {
        self.sleep(Duration::from_micros(10))
    }

    fn random(&self) -> u64 {
        self.server.sim.world().rng.u64(..)
    }

    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.server.sim.world().spawn(self.server.pid, async |_| work.await);
    }

    fn detach<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send {
        let result = self.server.detach(work);
        async { result.await.ok() }
    }

    /// A simulated machine has no paths but those inside weir.
    fn below_a_mount<'a>(&self, _path: &'a Path) -> Option<&'a Path> {
        None
    }

    async fn real_path(&self, _path: PathBuf) -> Option<PathBuf> {
        None
    }
}

impl Server {
    fn detach<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> oneshot::Receiver<T> {
        let (tell, told) = oneshot::channel();
        self.sim.world().spawn(self.pid, async |_| drop(tell.send(work.await)));
        told
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        if let Some(process) = self.0.sim.world().process_mut(self.0.pid) {
            process.core.unpin(self.1);
        }
    }
}
