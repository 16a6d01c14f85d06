//! The holder's LOOKUP, OPEN and GETATTR, which make a handle for a task's [shelf](weir_preload::shelf).
//!
//! They never wait for a writer, and leave no trace in the task: that comes if the file is taken.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use weir_core::Name;
use weir_fs::open::{Access, Pace};
use weir_preload::board::digest;

use crate::calls::call::Call;
use crate::calls::lookup::found::{self, Found};
use crate::calls::open::opening::{Opened, Opening};
use crate::calls::open::{handle, small};
use crate::calls::stat::attributes::Attributes;
use crate::error::{Error, Result};
use crate::handles::handle::{Content, Reader};
use crate::ids::inode::{Inode, Role};
use crate::shared_memory::shelves::{Order, Supply};

/// The supply that the caller is the holder of.
pub(crate) fn supply_of(call: &Call) -> Option<Arc<Supply>> {
    let pid = call.fs.shelves.is_held(None).then(|| call.process().pid).filter(|&pid| pid != 0)?;
    call.fs.shelves.find(|it| it.holder.load(SeqCst) == pid)
}

/// `None` unless the caller is a holder, and this is its directory.
pub(crate) fn look_up(call: &Call, parent: u64, name: &Name) -> Option<Result<Found>> {
    let supply = supply_of(call)?;
    let inode = call.fs.inodes.get(parent).ok()?;
    matches!(&*inode, Inode::Dir(dir) if dir.id == supply.dir).then_some(())?;
    Some(look_up_ordered(call, &supply, parent, name).ok_or(Error::plain(libc::ENOENT)))
}

/// An entry that is out of date must reach neither the mount's record of the file nor the kernel's.
fn standing_order(supply: &Supply, name: &Name) -> Option<Order> {
    let order = supply.state.lock().orders.get(name).cloned()?;
    let is_ordered = supply.shelf().lock().has(digest(&[&order.file.place.path]));
    (is_ordered && supply.is_on()).then_some(order)
}

fn look_up_ordered(call: &Call, supply: &Supply, parent: u64, name: &Name) -> Option<Found> {
    let order = standing_order(supply, name)?;
    let call = call.on_behalf_of(&supply.lister);
    let found = found::found(&call, order.file.place.clone(), &order.entry, parent);
    order.file.fuse_ino.store(found.fuse_ino, SeqCst);
    Some(found)
}

/// Repeats what the LOOKUP said. Linux keeps none of that if it has forgotten any other inode meanwhile,
/// and the reader would then ask at the end of the file. `None` unless a holder asks about a file.
pub(crate) fn getattr(call: &Call, fuse_ino: u64) -> Option<Result<Found>> {
    let supply = supply_of(call)?;
    let Inode::File(node) = &*call.fs.inodes.get(fuse_ino).ok()? else { return None };
    let order = standing_order(&supply, &node.named.place().name)
        .filter(|it| it.is_for(fuse_ino, node.role));
    let found = order.map(|it| Found { fuse_ino, attributes: Attributes::of(&it.entry) });
    Some(found.ok_or(Error::plain(libc::ENOENT)))
}

impl Order {
    fn is_for(&self, fuse_ino: u64, role: Role) -> bool {
        self.file.fuse_ino.load(SeqCst) == fuse_ino && role == Role::Committed(self.file.version)
    }
}

pub(crate) async fn open(call: &Call, supply: &Supply, fuse_ino: u64) -> Result<Opened> {
    let call = call.on_behalf_of(&supply.lister);
    open_ordered(&call, supply, fuse_ino).await.ok_or(Error::plain(libc::ENOENT))
}

async fn open_ordered(call: &Call, supply: &Supply, fuse_ino: u64) -> Option<Opened> {
    let Inode::File(node) = &*call.fs.inodes.get(fuse_ino).ok()? else { return None };
    let name = node.named.place().name;
    let order = supply.state.lock().orders.get(&name).cloned()?;
    let (file, access) = (&order.file, Access(libc::O_RDONLY));
    order.is_for(fuse_ino, node.role).then_some(())?;
    let store =
        async || small::store(&call.fs, fuse_ino, &order.reading, file.bytes).await.is_some();
    node.filled.get_or_init(store).await;
    // What the task has changed in a mapping would have to be written back first.
    let openers = call.fs.sharing.openers_of(node.named.inode);
    openers.is_none_or(|it| it.mappable_by(call.process().task.key).is_empty()).then_some(())?;
    let opening = Opening {
        call,
        access,
        fuse_ino,
        node: Some(node),
        is_second_walk: false,
        in_create: false,
        fetched: None,
    };
    let (pipeline, shape) = (call.fs.node.pipeline(), order.entry.file()?.current.shape);
    let rule = pipeline.file_rule(&file.place.path);
    let reader =
        opening.unnoted_reader(order.reading, (shape, Some(file.bytes)), Pace::FullCount, rule);
    let content = Content::Reader(Arc::new(Reader { is_direct: false, ..reader }));
    supply.state.lock().orders.get_mut(&name)?.has_handle = true;
    let open = node.attach(&call.fs, fuse_ino, &node.named, content);
    let handle = handle::new_handle(call, open, None, access);
    Some(Opened { handle, direct: false, keep_cache: true, flushes: false })
}
