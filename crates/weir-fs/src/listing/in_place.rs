//! A wait for a directory is for the one that has its path.

use weir_core::{DirId, DirView, Name};

use crate::error::{Result, Why};
use crate::{Fs, Host};

/// Ends `wait` with [`Why::Gone`] if `dir` leaves `path`.
pub async fn while_in_place<T>(
    node: &Fs<impl Host>,
    dir: DirId,
    path: &Name,
    wait: impl Future<Output = Result<T>>,
) -> Result<T> {
    let has_left = |view: &DirView| !view.info().exists || view.info().path != *path;
    tokio::select! {
        biased;
        // No entry has this name, so only the directory's own changes wake it.
        () = node.wait_for(dir, Some(b""), |view, _| has_left(view).then_some(())) => {
            Err(Why::Gone.at(path))
        }
        ended = wait => ended,
    }
}
