//! Threads for blocking calls that are there even when the user's tasks have used up `ulimit -u`.

use std::time::Duration;

use tokio::runtime::Handle;

/// Well within the ten seconds after which tokio ends an idle thread.
const EVERY: Duration = Duration::from_secs(2);
/// Long enough for each errand to go to another thread.
const ERRAND: Duration = Duration::from_millis(5);

/// Keeps `count` threads in a runtime's blocking pool, until it shuts down.
///
/// Tokio panics if it is refused a thread while that pool is empty, and otherwise queues the call.
/// So one more thread stays there even through a pause of the server. The errands keep the others from
/// ending, and ask again for any that were refused.
pub fn keep_spare_threads(runtime: &Handle, count: usize) {
    let (alive, ended) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || ended.recv());
    runtime.spawn(async move {
        let _alive = alive;
        loop {
            for _ in 0..count {
                tokio::task::spawn_blocking(|| std::thread::sleep(ERRAND));
            }
            tokio::time::sleep(EVERY).await;
        }
    });
}
