//! Having a large file's holder make its draft, so that saving grows with the nodes.
//!
//! The holder writes one new file in the saver's work folder, whose random name proves that both see the same
//! disk. Only the saver puts it in place, and only once the holder has said that it is synced. So a holder
//! that fails, or wakes late, leaves at most a draft that nobody uses.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout};
use weir_core::{NodeId, OwedFile};
use weir_net::{Conn, Lane, read_frame, write_frame};

use super::ANSWERS_WITHIN;
use super::drafts::DRAFTS_AT_ONCE;
use crate::Node;
use weir_archive::fence::create_in;

const REPORT_EVERY: Duration = Duration::from_millis(200);
const SILENT_AFTER: Duration = Duration::from_secs(2);
const MOST_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Commission {
    pub save_to: String,
    /// The draft's path from there.
    pub draft: [String; 3],
    pub file: OwedFile,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Drafting {
    Wrote { bytes: u64 },
    Synced { digest: u64 },
}

/// A holder's drafts, with those that hang on its disk after their saver has given them up.
pub(super) struct Commissions(Semaphore);

impl Default for Commissions {
    fn default() -> Self {
        Self(Semaphore::new(2 * DRAFTS_AT_ONCE))
    }
}

impl Node {
    /// The saver's end. It gives the draft's digest.
    pub(super) async fn commission(&self, holder: NodeId, work: &Commission) -> io::Result<u64> {
        let call = async {
            let mut conn = self.net().dial(holder, Lane::Saving).await.map_err(io::Error::other)?;
            write_frame(&mut conn, work).await.map(|()| conn)
        };
        let mut conn = timeout(SILENT_AFTER, call).await??;
        let mut last = (0, Instant::now());
        while last.1.elapsed() < ANSWERS_WITHIN {
            let news = timeout(SILENT_AFTER, read_frame(&mut conn, MOST_MESSAGE_BYTES)).await;
            let news = news.map_err(|_| io::Error::other("it is silent"))?;
            match news.map_err(|_| io::Error::other("it has hung up, and its log may say why"))? {
                Drafting::Synced { digest } => return Ok(digest),
                Drafting::Wrote { bytes } if bytes > last.0 => last = (bytes, Instant::now()),
                Drafting::Wrote { .. } => {}
            }
        }
        Err(io::Error::other("the folder has not answered it for a long time"))
    }

    /// The holder's end. It hangs up if it fails.
    pub(crate) async fn serve_commission(self, mut conn: Conn) {
        let Ok(_turn) = self.0.saves.commissions.0.try_acquire() else { return };
        if let Err(cause) = self.draft_for_saver(&mut conn).await {
            tracing::warn!("cannot copy a file to its save_to folder for the saver: {cause}");
        }
    }

    async fn draft_for_saver(&self, conn: &mut Conn) -> io::Result<()> {
        conn.move_here()?;
        let Commission { save_to, draft, file } =
            timeout(SILENT_AFTER, read_frame(conn, MOST_MESSAGE_BYTES)).await??;
        let (progress, mut news) = watch::channel(Drafting::Wrote { bytes: 0 });
        let fill = async move {
            let tell = |news| progress.send(news).map_err(|_| io::Error::other("it has hung up"));
            let top = PathBuf::from(&save_to);
            let create = move || create_in(&top, &draft);
            let wrote = |bytes| tell(Drafting::Wrote { bytes });
            tell(Drafting::Synced {
                digest: self.fill_draft(&save_to, &file, create, wrote).await?,
            })
        };
        let report = async move {
            let is_synced = |it: &Drafting| matches!(it, Drafting::Synced { .. });
            loop {
                let is_over = timeout(REPORT_EVERY, news.wait_for(is_synced)).await.is_ok();
                let latest = *news.borrow();
                if write_frame(conn, &latest).await.is_err() || is_over {
                    return;
                }
            }
        };
        tokio::join!(fill, report).0
    }
}
