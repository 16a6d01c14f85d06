//! The threads that the data plane's tasks run on, and stopping them all.

use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::task::LocalPoolHandle;

#[derive(Clone)]
pub struct Tasks {
    runtime: Handle,
    link_threads: LocalPoolHandle,
    stopped: watch::Sender<bool>,
}

impl Tasks {
    pub fn new() -> Self {
        let link_threads = LocalPoolHandle::new(Handle::current().metrics().num_workers());
        Self { runtime: Handle::current(), link_threads, stopped: watch::Sender::new(false) }
    }

    /// Runs `work` until it ends or all are stopped.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(until_stopped(self.stopped.subscribe(), work));
    }

    /// The same for a link, which stays on the thread that has fewest. That thread watches the
    /// socket itself, and keeps the link's buffers in one core's cache.
    pub fn spawn_link(&self, work: impl Future<Output = ()> + Send + 'static) {
        let work = until_stopped(self.stopped.subscribe(), work);
        self.link_threads.spawn_pinned(|| work);
    }

    pub fn stop(&self) {
        self.stopped.send_replace(true);
    }
}

async fn until_stopped(mut stopped: watch::Receiver<bool>, work: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        _ = stopped.wait_for(|&stopped| stopped) => {}
        () = work => {}
    }
}
