//! Reporting how far the files that grow here have come.

use weir_core::{Input, PROGRESS_EVERY};

use crate::Node;

impl Node {
    /// Tells the core how far this node's files have grown, and sleeps while none grows.
    pub(crate) async fn report_progress(self) {
        loop {
            self.0.created.notified().await;
            let mut is_growing = true;
            while is_growing {
                tokio::time::sleep(PROGRESS_EVERY).await;
                let growing = self.0.data.growing();
                is_growing = !growing.is_empty();
                self.0.shell.input(Input::Growing(growing));
            }
        }
    }
}
