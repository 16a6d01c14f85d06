//! Keeping open files readable while their holders go.
//!
//! A file that has a name is repaired, and its readers need only learn where to. One that has lost
//! its name is known to nobody else, so its reader's node takes a copy for as long as it is open.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use weir_core::{GenId, Incarnation, State, Sum};
use weir_data_logic::Host;

use crate::files::{File, Files};

const RETRY: Duration = Duration::from_secs(1);
const AT_ONCE: usize = 16;

/// The open files that are known to be on some member, and not on enough that are staying.
pub fn exposed(files: &Arc<Files>) -> Vec<(GenId, Sum, Vec<Incarnation>)> {
    let staying = files.host.members();
    let look = |file: Arc<File>| {
        let ((sum, mut holders), copies) = file.look(|it| Some((it.read_from()?, it.copies())))?;
        holders.retain(|&holder| !files.host.is_retired(holder));
        let is_safe = copies.are_met_by(holders.iter().filter(|it| staying.contains(it)).count());
        (!is_safe && !holders.is_empty()).then_some((file.id, sum, holders))
    };
    files.awake_files().into_iter().filter_map(look).collect()
}

pub async fn run(files: Arc<Files>) {
    let rescue = async |(id, sum, holders): (GenId, Sum, Vec<Incarnation>)| {
        match files.host.catalog.locate(id).await {
            Some(found) if found.state == State::Committed(sum) => {
                let Some(file) = files.awake(id) else { return };
                file.update(|file, _| file.relocate(sum, found.holders.clone()));
                files.tasks.spawn(async move { file.read_from_overflow(&found).await });
            }
            // After a failure it is still exposed, and is tried again.
            _ => drop(files.fetch_copy(id, sum, holders).await),
        }
    };
    loop {
        let open = exposed(&files);
        if open.is_empty() {
            // A file may be opened by a view that has yet to show the change.
            let _ = tokio::time::timeout(RETRY * 5, files.roster_changed.notified()).await;
        } else {
            stream::iter(open).for_each_concurrent(AT_ONCE, &rescue).await;
            sleep(RETRY).await;
        }
    }
}
