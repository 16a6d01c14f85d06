//! The tasks that end when the server does.

use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Clone)]
pub(crate) struct Tasks {
    pub runtime: Handle,
    running: TaskTracker,
    stopping: CancellationToken,
}

impl Tasks {
    /// Call it inside the runtime. Afterwards any thread may spawn.
    pub fn new() -> Self {
        let (running, stopping) = Default::default();
        Self { runtime: Handle::current(), running, stopping }
    }

    /// Tasks that stop with these, and share one new thread. They wake each other for nothing,
    /// where a pool would wake a thread, and never wait for a worker that is copying bytes.
    pub fn on_one_thread(&self, name: &str) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // For looking up hosts' names.
        crate::spare_threads::keep_spare_threads(runtime.handle(), 1);
        let tasks = Self { runtime: runtime.handle().clone(), ..self.clone() };
        let running = self.running.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            runtime.block_on(running.wait());
            runtime.shutdown_background();
        })?;
        Ok(tasks)
    }

    /// The same, for a thread that [goes first](go_first).
    pub fn on_one_urgent_thread(&self, name: &str) -> std::io::Result<Self> {
        self.on_one_thread(name).inspect(|tasks| tasks.spawn(async { go_first() }))
    }

    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        if !self.stopping.is_cancelled() {
            let work = self.stopping.clone().run_until_cancelled_owned(work);
            self.running.spawn_on(work, &self.runtime);
        }
    }

    pub async fn stop(&self) {
        self.stopping.cancel();
        self.running.close();
        self.running.wait().await;
    }
}

/// Puts this thread ahead of its host's programs, which are busiest just when all nodes wait for the catalog.
/// Linux lets root do so, and a user with `RLIMIT_NICE`. See journal/where-a-burst-waits.md.
pub(crate) fn go_first() {
    _ = rustix::process::nice(-10);
}
