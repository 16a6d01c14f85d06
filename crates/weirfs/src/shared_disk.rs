//! A command's calls to a disk that may hang.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Result, anyhow};

const CALL_LIMIT: Duration = Duration::from_secs(5);

/// Gives up on `work` once it has not said for a while that it has got on.
pub fn with_limit<T: Send + 'static>(
    work: impl FnOnce(&dyn Fn()) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let (tell, news) = mpsc::channel();
    std::thread::spawn(move || tell.send(Some(work(&|| drop(tell.send(None))))));
    loop {
        let heard =
            news.recv_timeout(CALL_LIMIT).map_err(|_| anyhow!("its disk does not answer"))?;
        if let Some(outcome) = heard {
            return Ok(outcome?);
        }
    }
}
