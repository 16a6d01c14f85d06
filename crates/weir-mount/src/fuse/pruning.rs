//! Asking the kernel to forget the FUSE inodes that nobody uses.
//!
//! By itself it does so only when the host is short of memory, and until then the server keeps
//! about 700 bytes for every name that a program has ever touched.

use std::sync::Arc;

use fuser::{INodeNo, Notifier};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::fs::Fs;

/// Goes on until it is dropped.
pub(crate) struct Pruning(JoinHandle<()>);

impl Pruning {
    pub fn start(fs: Arc<Fs>, kernel: Notifier) -> Self {
        Self(tokio::spawn(async move {
            loop {
                fs.inodes.sweep_is_due().await;
                let (fs, kernel) = (fs.clone(), kernel.clone());
                if let Ok(Err(error)) = spawn_blocking(move || sweep(&fs, &kernel)).await {
                    return tracing::info!("the kernel does not drop unused names: {error}");
                }
            }
        }))
    }
}

impl Drop for Pruning {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The kernel keeps any id that is open, mapped, or somebody's working directory.
fn sweep(fs: &Fs, kernel: &Notifier) -> std::io::Result<()> {
    let ids: Vec<INodeNo> = fs.inodes.stale().into_iter().map(INodeNo).collect();
    ids.chunks(512).try_for_each(|ids| kernel.prune(ids))
}
