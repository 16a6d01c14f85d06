//! The server's side of a shelf: what goes on it, and what comes off. It does no I/O, and reads no clock.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::SealFlags;

use super::{Key, Shelf, TAKEN};
use crate::{Address, Memory};

impl Memory {
    pub fn for_shelf() -> std::io::Result<Self> {
        Self::new("weir-shelf", size_of::<Shelf>(), SealFlags::empty())
    }

    pub(crate) fn shelf(&self) -> Option<&Shelf> {
        // SAFETY: it is all atomics, for which any bytes will do, and the mapping lives as long as `self`.
        (self.address().bytes as usize >= size_of::<Shelf>())
            .then(|| unsafe { &*self.base().cast() })
    }
}

/// One use of a task's shelf, for one directory. Nothing is offered under it once it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session(u64);

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub pid: u32,
    pub fd: u32,
    pub inode: u64,
}

/// `T` is what the server knows of a file. Each has a tag from when it is ordered.
pub struct Stock<T> {
    memory: Option<Memory>,
    session: Option<Session>,
    until_ns: u64,
    pauses: usize,
    serial: u64,
    files: BTreeMap<Key, File<T>>,
    claims_seen: u64,
    taken: Vec<T>,
    spent: Vec<u64>,
}

struct File<T> {
    tag: u64,
    what: T,
    /// `None` until the holder has it open.
    slot: Option<usize>,
}

impl<T> Default for Stock<T> {
    fn default() -> Self {
        let (memory, session, until_ns, pauses, files, taken, spent) = Default::default();
        Self { memory, session, until_ns, pauses, serial: 0, files, claims_seen: 0, taken, spent }
    }
}

impl<T> Stock<T> {
    fn shelf(&self) -> Option<&Shelf> {
        self.memory.as_ref()?.shelf()
    }

    fn next_tag(&mut self) -> u64 {
        self.serial += 2;
        self.serial
    }

    /// Programs keep the first memory that they are told of, so any later one is dropped.
    pub fn furnish(&mut self, memory: Memory) {
        self.memory.get_or_insert(memory);
    }

    pub fn address(&self) -> Option<Address> {
        self.memory.as_ref().map(Memory::address)
    }

    pub fn begin(&mut self) -> Session {
        self.end();
        let session = Session(self.next_tag());
        *self.session.insert(session)
    }

    pub fn is_in(&self, session: Session) -> bool {
        self.session == Some(session)
    }

    /// No claim succeeds after this, until another session has been renewed.
    pub fn end(&mut self) {
        (self.session, self.until_ns) = (None, 0);
        self.publish_lease();
        self.withdraw_if(|_| true);
        // Their holder goes with the session.
        self.spent = Vec::new();
    }

    /// `until_ns` must have been worked out before the views were found to be fresh.
    pub fn renew(&mut self, session: Session, until_ns: u64) {
        if self.is_in(session) {
            self.until_ns = until_ns;
            self.publish_lease();
        }
    }

    /// No claim that begins after this succeeds, in any session, until each pause has had its [`Self::resume`].
    pub fn pause(&mut self) {
        self.pauses += 1;
        self.publish_lease();
    }

    pub fn resume(&mut self) {
        self.pauses -= 1;
        self.publish_lease();
    }

    fn publish_lease(&self) {
        let until_ns = if self.pauses == 0 { self.until_ns } else { 0 };
        self.shelf().inspect(|shelf| shelf.valid_until_ns.store(until_ns, SeqCst));
    }

    pub fn set_behind(&self, is_behind: bool) {
        self.shelf().inspect(|shelf| shelf.is_behind.store(is_behind.into(), SeqCst));
    }

    /// Notes a file that the holder is to open. The view that shows it must not change meanwhile.
    pub fn order(&mut self, session: Session, key: Key, what: T) -> Option<u64> {
        (self.is_in(session) && !self.files.contains_key(&key)).then_some(())?;
        let tag = self.next_tag();
        self.files.insert(key, File { tag, what, slot: None });
        Some(tag)
    }

    pub fn has(&self, key: Key) -> bool {
        self.files.contains_key(&key)
    }

    /// The holder has answered an order. The file is offered, unless it has been withdrawn since.
    pub fn deliver(&mut self, key: Key, tag: u64, opened: Option<Descriptor>) {
        if self.files.get(&key).is_none_or(|file| file.tag != tag) {
            self.spent.push(tag);
        } else if opened.and_then(|opened| self.offer(key, tag, opened)).is_none() {
            self.files.remove(&key);
            self.spent.push(tag);
        }
    }

    fn offer(&mut self, key: Key, tag: u64, opened: Descriptor) -> Option<()> {
        let (at, slot) = self.shelf()?.bucket(key).find(|(_, it)| it.tag.load(SeqCst) == 0)?;
        slot.key.iter().zip(key).for_each(|(to, word)| to.store(word, SeqCst));
        slot.place.store(u64::from(opened.pid) << 32 | u64::from(opened.fd), SeqCst);
        slot.inode.store(opened.inode, SeqCst);
        slot.tag.store(tag, SeqCst);
        self.files.get_mut(&key)?.slot = Some(at);
        Some(())
    }

    pub fn withdraw(&mut self, key: Key) {
        if let Some(File { tag, what, slot: Some(at) }) = self.files.remove(&key) {
            let last = self.shelf().map(|shelf| shelf.slots[at].tag.swap(0, SeqCst));
            self.taken.extend((last == Some(tag | TAKEN)).then_some(what));
            self.spent.push(tag);
        }
    }

    pub fn withdraw_if(&mut self, is_unwanted: impl Fn(&T) -> bool) {
        self.withdraw_where(|_, file| is_unwanted(&file.what));
    }

    fn withdraw_where(&mut self, suits: impl Fn(&Self, &File<T>) -> bool) {
        let found = self.files.iter().filter(|(_, file)| suits(self, file));
        Vec::from_iter(found.map(|(key, _)| *key)).into_iter().for_each(|key| self.withdraw(key));
    }

    /// Each file that a program has been given, once. It includes every `open` that has returned.
    pub fn taken(&mut self) -> Vec<T> {
        let claims = self.shelf().map_or(0, |shelf| shelf.claims.load(SeqCst));
        if std::mem::replace(&mut self.claims_seen, claims) != claims {
            self.withdraw_where(|stock, file| {
                let now =
                    stock.shelf().zip(file.slot).map(|(it, at)| it.slots[at].tag.load(SeqCst));
                now.is_some_and(|now| now != file.tag)
            });
        }
        std::mem::take(&mut self.taken)
    }

    /// The tags of the descriptors that the holder may close now, once each.
    pub fn spent(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.spent)
    }
}
