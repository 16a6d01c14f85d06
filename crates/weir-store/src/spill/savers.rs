//! Putting copies on disk for callers that wait. However many ask at once, few threads do the work.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Blob;
use crate::spill::{saved, writeback};
use crate::workers::Workers;

/// Two, so that one large copy holds no other up.
const SAVERS: usize = 2;
/// How many copies share one sync of the index.
const MAX_GROUP: usize = 64;

struct Wish {
    blob: Arc<Blob>,
    spare_bytes: u64,
    reply: oneshot::Sender<io::Result<()>>,
}

pub struct Savers {
    wishes: Arc<Mutex<Vec<Wish>>>,
    workers: Arc<Workers>,
}

impl Savers {
    pub fn new() -> Self {
        Self { wishes: Arc::default(), workers: Workers::new(SAVERS) }
    }

    /// Puts a whole copy on disk and in the index, if it fits in the allowance and `spare_bytes` beyond.
    pub async fn save(&self, blob: Arc<Blob>, spare_bytes: u64) -> io::Result<()> {
        let ((reply, outcome), wishes) = (oneshot::channel(), self.wishes.clone());
        wishes.lock().push(Wish { blob, spare_bytes, reply });
        self.workers.run(false, move || {
            let mut wishes = wishes.lock();
            let count = wishes.len().min(MAX_GROUP);
            let group = wishes.drain(..count).collect();
            drop(wishes);
            grant(group);
        });
        outcome.await.map_err(io::Error::other)?
    }
}

fn grant(group: Vec<Wish>) {
    let Some(shared) = group.first().map(|wish| wish.blob.shared.clone()) else { return };
    let write = |wish: &Wish| writeback::write_now(&wish.blob, wish.spare_bytes);
    let written: Vec<_> = group.iter().map(write).collect();
    let added = saved::add(&shared, &Vec::from_iter(group.iter().map(|wish| wish.blob.clone())));
    for (wish, written) in group.into_iter().zip(written) {
        let added = added.as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()));
        drop(wish.reply.send(written.and(added.copied())));
    }
}
