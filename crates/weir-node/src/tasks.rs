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
