//! A growing generation's simulated bytes, as `weir-fs` sees them.

use std::convert::Infallible;

use send_wrapper::SendWrapper;
use weir_core::{Copies, GenId, Incarnation, Progress, Seconds, Sum};
use weir_data_logic::{File, WriteError};

use crate::world::Server;

#[derive(Clone)]
pub struct Writing {
    pub(super) server: SendWrapper<Server>,
    pub(super) id: GenId,
}

impl weir_fs::Writing for Writing {
    /// Resting only saves a real server's memory.
    type Resting = Infallible;

    fn id(&self) -> GenId {
        self.id
    }

    fn progress(&self) -> Progress {
        self.server.look_at(self.id, File::progress).flatten().unwrap_or_default()
    }

    fn logged(&self) {
        self.server.update(self.id, |file, _| file.logged());
    }

    async fn truncate(&self, len: u64) -> Result<(), WriteError> {
        self.server.truncate(self.id, len)
    }

    async fn sync(&self) -> Result<(), WriteError> {
        SendWrapper::new(self.server.sync(self.id)).await.map(drop)
    }

    fn seal(&self) -> impl Future<Output = Result<(Sum, Seconds), WriteError>> + Send {
        SendWrapper::new(self.server.seal(self.id))
    }

    fn raise_copies(&self, copies: Copies) {
        self.server.update(self.id, |file, _| file.raise_copies(copies));
    }

    fn seconds(&self) -> [Option<Incarnation>; 2] {
        self.server.look_at(self.id, File::seconds).unwrap_or_default()
    }

    fn replace_second(&self, retired: Incarnation) {
        self.server.update(self.id, |file, cx| file.replace_second(cx, retired));
    }

    /// Simulated disks take only whole copies.
    fn hurry_to_disk(&self) {}

    fn abandon(&self) {
        self.server.stop_writing(self.id);
    }

    fn rest(&self) -> Option<Infallible> {
        None
    }

    fn resting_bytes(resting: &Infallible) -> u64 {
        match *resting {}
    }

    fn wake(resting: &Infallible) -> Self {
        match *resting {}
    }
}
