//! A handle's descriptors that have been put into Unix sockets, as far as the library tells.
//!
//! Each that is taken out is closed in the end, with a FLUSH, and so is the one that was sent. One that dies in
//! its socket sends none. So too few show that a writer never had its turn, however soon the RELEASE comes.

use parking_lot::Mutex;

pub(crate) const NEVER_TAKEN: &str = "its descriptor was sent over a socket, and nobody took it";

#[derive(Default)]
pub(crate) struct Sent(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    sent: u64,
    /// Since the first was sent.
    closed: u64,
}

impl Sent {
    pub fn add(&self, count: i32) {
        let counts = &mut *self.0.lock();
        counts.sent = counts.sent.saturating_add_signed(count.into());
    }

    pub fn note_close(&self) {
        let counts = &mut *self.0.lock();
        counts.closed += u64::from(counts.sent > 0);
    }

    /// For its RELEASE.
    pub fn has_lost_one(&self) -> bool {
        let counts = self.0.lock();
        counts.sent > 0 && counts.closed <= counts.sent
    }
}
