//! An OPEN that makes its file, and the handle on a new file.

use weir_core::{Kind, Topic};
use weir_fs::open::Access;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::open::handle;
use crate::calls::open::opening::Opened;
use crate::calls::write::new_generation::{self, Origin};
use crate::error::{Error, Result, Why};
use crate::growing::file::Hold;
use crate::handles::handle::Content;
use crate::ids::inode::{Inode, Key, Role};
use crate::processes::second_walk::{SecondWalk, Want};
use crate::waits::waiters::Awaited;

pub(crate) fn open_created(
    call: &Call,
    fuse_ino: u64,
    hold: &Hold,
    access: Access,
) -> Result<Opened> {
    let growing = hold.growing().clone();
    let Inode::File(node) = &*call.fs.inodes.get(fuse_ino)? else {
        return Err(Error::plain(libc::ESTALE));
    };
    if !access.may_write() {
        growing.withdraw(&hold.write_handle(call.process()));
    }
    let file = node.attach(&call.fs, fuse_ino, &hold.growing().named, Content::Growing(growing));
    let handle = handle::new_handle(call, file, Some(hold).filter(|_| access.may_write()), access);
    Ok(Opened { handle, direct: true, keep_cache: false, flushes: true })
}

/// Makes the file, and turns the placeholder's FUSE inode into its. `None` if another caller has
/// made it first: the id then stands for that file, and is to be opened as any other.
pub(crate) async fn create_in_open(
    call: &Call,
    fuse_ino: u64,
    place: Place,
    mode: u16,
    access: Access,
) -> Result<Option<Opened>> {
    let inodes = &call.fs.inodes;
    loop {
        if let Some(opened) = create_on(call, fuse_ino, &place, mode, access).await? {
            return Ok(Some(opened));
        }
        let Some(entry) = call.entry_at(&place).await? else { continue };
        match entry.kind {
            Kind::File(_) => {}
            Kind::Dir(_) => return Err(Error::plain(libc::EISDIR)),
            // Only the kernel can open these.
            Kind::Symlink(_) | Kind::Pipe => return Err(Error::plain(libc::ESTALE)),
        }
        let path = place.path.clone();
        inodes.replace(fuse_ino, Inode::file(inodes.named(place, &entry), Role::Private, None));
        drop(call.second_walk(SecondWalk { path, want: Want::Write, fetched: None }));
        return Ok(None);
    }
}

/// Makes a file, and gives it a FUSE inode that nobody uses. `None` if the name is taken.
pub(crate) async fn create_on(
    call: &Call,
    fuse_ino: u64,
    place: &Place,
    mode: u16,
    access: Access,
) -> Result<Option<Opened>> {
    let origin = Origin::New { mode };
    let hold = match new_generation::start(call, place, place, origin).await {
        Err(Error { why: Why::Plain(libc::EEXIST), .. }) => {
            let synced = call.fs.node.sync(Topic::Dir(place.dir));
            return call.wait(&place.path, Awaited::Cluster, synced).await.map(|()| None);
        }
        started => started?,
    };
    let (inodes, growing) = (&call.fs.inodes, hold.growing());
    inodes.replace(fuse_ino, Inode::file(growing.named.clone(), Role::Private, None));
    let opened = open_created(call, fuse_ino, &hold, access)?;
    inodes.rekey(fuse_ino, Key::Writers(growing.id));
    Ok(Some(opened))
}
