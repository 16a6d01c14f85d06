//! A [`Writer`] as `weir-fs` sees it. Each method is the writer's own of that name.

use weir_core::{Copies, GenId, Incarnation, Progress, Seconds, Sum};

use crate::{RestingWriter, WriteError, Writer};

impl weir_fs::Writing for Writer {
    type Resting = RestingWriter;

    fn id(&self) -> GenId {
        self.id()
    }

    fn progress(&self) -> Progress {
        self.progress()
    }

    fn logged(&self) {
        self.logged();
    }

    fn truncate(&self, len: u64) -> impl Future<Output = Result<(), WriteError>> + Send {
        self.truncate(len)
    }

    fn sync(&self) -> impl Future<Output = Result<(), WriteError>> + Send {
        self.sync()
    }

    fn seal(&self) -> impl Future<Output = Result<(Sum, Seconds), WriteError>> + Send {
        self.seal()
    }

    fn raise_copies(&self, copies: Copies) {
        self.raise_copies(copies);
    }

    fn seconds(&self) -> [Option<Incarnation>; 2] {
        self.seconds()
    }

    fn replace_second(&self, retired: Incarnation) {
        self.replace_second(retired);
    }

    fn hurry_to_disk(&self) {
        self.hurry_to_disk();
    }

    fn abandon(&self) {
        self.abandon();
    }

    fn rest(&self) -> Option<Self::Resting> {
        self.rest()
    }

    fn resting_bytes(resting: &Self::Resting) -> u64 {
        resting.stored_bytes()
    }

    fn wake(resting: &Self::Resting) -> Self {
        resting.wake()
    }
}
