//! The core under its mutex: inputs, requests, and what may be known without the mutex.

use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use futures_util::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot, watch};
use weir_core::{
    Answer, Core, Effect, GenId, Generation, Incarnation, Input, Located, Now, Outcome, Query,
    Refusal, Request, RequestId, Roster, Standby, Sum, Topic,
};

use crate::clock;
use crate::watchers::Watchers;

pub(crate) struct Shell {
    pub state: Mutex<State>,
    /// Asks the driver for a poll.
    pub poll_due: Notify,
    pub standby: Standby,
    /// What has become of copies here, in order. It goes in ahead of the core's next input or poll,
    /// so that whoever adds to it need neither take the core's mutex nor wake a thread.
    copy_news: Mutex<Vec<Input>>,
    /// What the links and the log have for the next poll. On a busy host each turn at the core's
    /// mutex can take milliseconds, so the driver takes one for all of it.
    pub inbox: Mutex<Vec<Input>>,
    /// As of the last poll. Only then is a new copy a reason for another.
    pub awaits_copies: AtomicBool,
    pub known: RwLock<Known>,
    /// On the steady clock, or 0 while this node is not serving.
    pub serving_until_ns: AtomicU64,
    /// The standby has moved that on since the last poll, perhaps just after it had passed.
    pub was_renewed: AtomicBool,
    /// The last [`weir_core::Roster::floors`] whose effects have all been carried out.
    pub heeded_floors: AtomicU64,
    pub roster_changes: watch::Sender<()>,
    pub retirements: watch::Sender<u64>,
    pub on_effect: OnceLock<OnEffect>,
}

type OnEffect = Box<dyn Fn(&Effect) + Send + Sync>;

pub(crate) struct State {
    pub core: Core,
    pub askers: FxHashMap<RequestId, Asker>,
    /// The topics with a sync under way, each with those who wait for the one after it.
    pub syncing: FxHashMap<Topic, Option<Round>>,
    pub watchers: Watchers,
    pub observer: Vec<Arc<dyn crate::Observer>>,
    pub tracked: FxHashMap<GenId, Weak<Tracking>>,
}

pub(crate) enum Asker {
    One(oneshot::Sender<Answer>),
    Sync(Topic, Round),
}

/// Tells all who share one [`Query::Sync`] whether it counted.
pub(crate) type Round = watch::Sender<bool>;

/// The roster as of the last poll, for those who must not wait for the core's mutex.
pub(crate) struct Known {
    pub me: Option<Incarnation>,
    pub roster: Arc<Roster>,
    staying: Arc<[Incarnation]>,
    second_holders: Arc<[Incarnation]>,
    racks: Arc<weir_core::Racks>,
}

impl Known {
    pub fn of(core: &Core) -> Self {
        let roster = Arc::new(core.roster().clone());
        let (me, staying) = (core.incarnation(), roster.staying().collect::<Arc<[_]>>());
        let racks = Arc::new(core.racks().clone());
        let apart = me.map(|me| racks.next_holders(&[me.node()], &staying));
        Self { me, roster, staying, second_holders: apart.unwrap_or_default().into(), racks }
    }
}

impl State {
    pub fn start_sync(&mut self, now: Now, topic: Topic, round: Round) {
        let request = self.core.submit(now, Request::Query(Query::Sync(topic)));
        self.askers.insert(request, Asker::Sync(topic, round));
        self.syncing.insert(topic, None);
    }
}

impl Shell {
    pub fn new(core: Core) -> Self {
        Self {
            known: RwLock::new(Known::of(&core)),
            standby: core.standby().clone(),
            state: Mutex::new(State {
                core,
                askers: FxHashMap::default(),
                syncing: FxHashMap::default(),
                watchers: Watchers::default(),
                observer: Vec::new(),
                tracked: FxHashMap::default(),
            }),
            poll_due: Notify::new(),
            copy_news: Mutex::default(),
            inbox: Mutex::default(),
            awaits_copies: false.into(),
            serving_until_ns: AtomicU64::new(0),
            was_renewed: false.into(),
            heeded_floors: 0.into(),
            roster_changes: watch::Sender::new(()),
            retirements: watch::Sender::new(0),
            on_effect: OnceLock::new(),
        }
    }

    /// The clock is read under the mutex, so that the core never sees it go back.
    pub fn with<R>(&self, work: impl FnOnce(&mut State, Now) -> R) -> R {
        let mut state = self.state.lock();
        let (now, copy_news) = (clock::now(), std::mem::take(&mut *self.copy_news.lock()));
        for input in copy_news {
            match input {
                Input::Holding { generation, sum } => state.core.holding(generation, sum),
                input => state.core.handle(now, input),
            }
        }
        work(&mut state, now)
    }

    /// Like [`Self::with`], for work that may give the core something to do.
    pub fn change<R>(&self, work: impl FnOnce(&mut State, Now) -> R) -> R {
        let result = self.with(|state, now| {
            state.observer.iter().for_each(|observer| observer.behind(true));
            let known = state.core.pending_effects().len();
            let result = work(state, now);
            for effect in state.core.pending_effects().iter().skip(known) {
                state.observer.iter().for_each(|observer| observer.pending(effect));
            }
            result
        });
        self.poll_due.notify_one();
        result
    }

    pub fn input(&self, input: Input) {
        self.change(|state, now| state.core.handle(now, input));
    }

    /// Like [`Self::input`], for those who must not wait for the core's mutex.
    pub fn input_later(&self, input: Input) {
        self.inbox.lock().push(input);
        self.poll_due.notify_one();
    }

    pub fn is_serving(&self) -> bool {
        clock::steady().as_nanos() < self.serving_until_ns.load(Ordering::Acquire).into()
    }

    pub async fn serving(&self) {
        if !self.is_serving() {
            // The sender is in `self`, so this cannot fail.
            let _ = self.roster_changes.subscribe().wait_for(|()| self.is_serving()).await;
        }
    }

    /// Submits at once. A change runs to its end whether or not the answer is awaited.
    pub fn submit(&self, request: Request) -> (RequestId, oneshot::Receiver<Answer>) {
        let (asker, answer) = oneshot::channel();
        self.change(|state, now| {
            let request = state.core.submit(now, request);
            state.askers.insert(request, Asker::One(asker));
            (request, answer)
        })
    }

    pub async fn call(&self, request: Request) -> Answer {
        let is_query = matches!(request, Request::Query(_));
        let (request, answer) = self.submit(request);
        let mut query = CancelOnDrop(self, is_query.then_some(request));
        let answer = answer.await.unwrap_or(Err(Refusal::Retired));
        query.1 = None;
        answer
    }

    /// Callers share a round trip, but never one that began before they asked.
    pub async fn sync(&self, topic: Topic) {
        loop {
            self.serving().await;
            let mut counted = self.change(|state, now| match state.syncing.entry(topic) {
                Entry::Occupied(next) => next.into_mut().get_or_insert_default().subscribe(),
                Entry::Vacant(_) => {
                    let (round, counted) = watch::channel(false);
                    state.start_sync(now, topic, round);
                    counted
                }
            });
            if counted.wait_for(|counted| *counted).await.is_ok() {
                return;
            }
        }
    }

    /// None only if the catalog has no such generation.
    pub async fn locate(&self, generation: GenId) -> Option<Located> {
        self.find(Query::Locate, generation).await
    }

    pub async fn find(&self, query: fn(GenId) -> Query, generation: GenId) -> Option<Located> {
        loop {
            match self.call(Request::Query(query(generation))).await {
                Ok(Outcome::Located(located)) => return located,
                Err(Refusal::Retired) => self.serving().await,
                Ok(_) | Err(_) => return None,
            }
        }
    }
}

pub(crate) fn nanoseconds(time: std::time::Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// Stops the retries of a query whose caller has left.
struct CancelOnDrop<'a>(&'a Shell, Option<RequestId>);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(request) = self.1 {
            let mut state = self.0.state.lock();
            state.askers.remove(&request);
            state.core.cancel(request);
        }
    }
}

impl weir_data_io::Catalog for Shell {
    fn me(&self) -> Option<Incarnation> {
        self.known.read().me
    }

    fn candidates(&self) -> Arc<[Incarnation]> {
        self.known.read().staying.clone()
    }

    fn racks(&self) -> Arc<weir_core::Racks> {
        self.known.read().racks.clone()
    }

    fn second_holders(&self) -> Arc<[Incarnation]> {
        self.known.read().second_holders.clone()
    }

    fn is_slow(&self, node: weir_core::NodeId) -> bool {
        self.known.read().roster.slow.contains_key(&node)
    }

    fn is_retired(&self, who: Incarnation) -> bool {
        self.known.read().roster.is_retired(who)
    }

    fn is_member(&self, node: weir_core::NodeId) -> bool {
        self.known.read().roster.members.get(&node).is_some_and(|member| member.is_live())
    }

    fn holding(&self, generation: GenId, sum: Option<Sum>) {
        self.copy_news.lock().push(Input::Holding { generation, sum });
        if self.awaits_copies.load(Ordering::Acquire) {
            self.poll_due.notify_one();
        }
    }

    fn holding_remains(&self, generation: GenId) {
        self.copy_news.lock().push(Input::HoldingRemains(generation));
        self.poll_due.notify_one();
    }

    fn dropped(&self, generation: GenId) {
        self.copy_news.lock().push(Input::Dropped(generation));
        self.poll_due.notify_one();
    }

    fn locate(&self, generation: GenId) -> BoxFuture<'_, Option<Generation>> {
        Box::pin(async move { Some(Self::locate(self, generation).await?.generation) })
    }

    fn path_of(&self, generation: GenId) -> BoxFuture<'_, Option<weir_core::Name>> {
        Box::pin(async move { Some(Self::locate(self, generation).await?.path) })
    }
}

/// The readers of one growing generation share this.
pub(crate) struct Tracking {
    pub shell: Arc<Shell>,
    pub generation: GenId,
}

impl Drop for Tracking {
    fn drop(&mut self) {
        let mut state = self.shell.state.lock();
        if state.tracked.get(&self.generation).is_some_and(|last| std::ptr::eq(last.as_ptr(), self))
        {
            state.tracked.remove(&self.generation);
            state.core.untrack(self.generation);
        }
    }
}
