//! Putting a listing's small files into the kernel's page cache before their reader opens them.
//!
//! That copy is half of an OPEN's time, and other cores can make it. It is done for the files that were
//! gathered for the task. The kernel takes pages only for FUSE inodes that it knows, so the listing gives
//! it those. It may not remember the names: each use of one still comes here.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use weir_core::{Entry, Name, State};
use weir_fs::listing::Item;
use weir_node::Gatherer;
use weir_node::awaiting::Place;
use weir_rules::Keep;

use crate::calls::call::Call;
use crate::calls::open::small::{self, SMALL_BYTES};
use crate::calls::stat::attributes::Attributes;
use crate::fs::Fs;
use crate::handles::listing::Listing;
use crate::ids::inode::{Inode, Key, Role};

/// The kernel is asked to forget any more FUSE inodes than this before they would be used.
const MOST_FILES: usize = 4000;
/// A file that has not come by then is left to its OPEN.
const COPY_LIMIT: Duration = Duration::from_millis(100);

/// One core is the reader's.
static COPIERS: LazyLock<usize> = LazyLock::new(|| {
    std::thread::available_parallelism().map_or(0, |cores| cores.get() - 1).min(3)
});

/// One request for a listing's names, by a task that expects to read files.
pub(crate) struct Offer<'a> {
    call: &'a Call,
    listing: Arc<Listing>,
    gatherer: &'a Gatherer,
}

impl<'a> Offer<'a> {
    /// The kernel has taken in what the last request offered, so this starts on those files.
    pub fn begin(call: &'a Call, handle: u64) -> Option<Self> {
        let gatherer = call.process().task.gatherer().filter(|it| it.expects_any())?;
        let listing = call.fs.listings.get(handle).ok().filter(|_| *COPIERS > 0)?;
        // The kernel would drop the attributes that it has for the files on a shelf.
        (!call.fs.shelves.is_held(Some(listing.dir))).then_some(())?;
        let mut ahead = listing.ahead.lock();
        let offered = std::mem::take(&mut ahead.offered);
        ahead.known.extend(offered);
        while ahead.copiers < ahead.known.len().min(*COPIERS) {
            ahead.copiers += 1;
            let (fs, listing, gatherer) = (call.fs.clone(), listing.clone(), gatherer.clone());
            call.fs.runtime.spawn_blocking(move || copy_all(&fs, &listing, &gatherer));
        }
        drop(ahead);
        Some(Self { call, listing, gatherer })
    }

    /// If `item` is such a file, gives it to `add` with its FUSE inode counted. That says if it was full.
    pub fn add(&self, item: &Item, add: impl FnOnce(Attributes) -> bool) -> Option<bool> {
        let inodes = &self.call.fs.inodes;
        let (place, entry) = self.small_file(&item.name)?;
        let (current, attributes) = (&entry.file()?.current, Attributes::of(&entry));
        let (named, role) = (inodes.named(place, &entry), Role::Committed(current.id));
        let make = || Inode::file(named, role, Some(attributes.size));
        let fuse_ino = inodes.look_up_file(Some(Key::Committed(current.id)), entry.inode, make);
        // The listing has one field for the FUSE inode and the inode number.
        let is_full = (fuse_ino == item.inode).then(|| add(attributes));
        match is_full {
            Some(false) => {
                let mut ahead = self.listing.ahead.lock();
                ahead.offered.push(fuse_ino);
                ahead.files += 1;
            }
            _ => inodes.forget(fuse_ino, 1),
        }
        is_full
    }

    fn small_file(&self, name: &Name) -> Option<(Place, Entry)> {
        let (node, dir) = (&self.call.fs.node, self.listing.dir);
        (self.listing.ahead.lock().files < MOST_FILES).then_some(())?;
        // A file that is gathered is in the view already. To ask for the others would load them all.
        let (path, entry) = node.try_look(dir, |it| {
            Some((it.info().path.join(name), it.knows(name).then(|| it.get(name))??))
        })??;
        let current = &entry.file()?.current;
        let is_wanted = matches!(current.state, State::Committed(sum) if sum.bytes <= SMALL_BYTES)
            && self.gatherer.expects(current.id)
            // Reads from the page cache would not count.
            && node.pipeline().file_rule(&path).is_none_or(|rule| rule.keep != Keep::UntilRead);
        is_wanted.then(|| (Place { dir, name: name.clone(), path }, entry))
    }
}

/// From the last name back, to stay out of the way of a reader that starts with the first.
fn copy_all(fs: &Fs, listing: &Listing, gatherer: &Gatherer) {
    loop {
        let mut ahead = listing.ahead.lock();
        let Some(fuse_ino) = ahead.known.pop() else { return ahead.copiers -= 1 };
        drop(ahead);
        let copied = async { tokio::time::timeout(COPY_LIMIT, copy(fs, fuse_ino, gatherer)).await };
        drop(fs.runtime.block_on(copied));
    }
}

async fn copy(fs: &Fs, fuse_ino: u64, gatherer: &Gatherer) -> Option<()> {
    // Were the kernel to forget the id, the file's next generation could have it by the store.
    let pinned = fs.inodes.pin(fuse_ino)?;
    let Inode::File(node) = &*pinned.inode else { return None };
    let (id, size, entry) = (node.generation()?, node.small_size()?, node.named.last_entry());
    gatherer.arrived(id).await?;
    let reading = fs.node.open(node.named.dir(), entry.generation(id)?).ok()?;
    let store = async || small::store(fs, fuse_ino, &reading, size).await.map(|()| true).ok_or(());
    node.filled.get_or_try_init(store).await.ok().map(drop)
}
