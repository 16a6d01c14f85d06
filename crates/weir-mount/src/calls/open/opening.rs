//! What the steps share.

use std::sync::Arc;

use weir_fs::open::Access;

use crate::calls::call::Call;
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::handles::handle::{Content, OpenFile};
use crate::ids::inode::{FileNode, Inode, Role};

pub(crate) struct Opened {
    pub handle: u64,
    /// Every read and write comes here, past the kernel's page cache.
    pub direct: bool,
    /// What the kernel has cached under this FUSE inode is still right.
    pub keep_cache: bool,
    /// Each `close` comes here, and not only the last.
    pub flushes: bool,
}

pub(crate) struct Opening<'a> {
    pub call: &'a Call,
    pub access: Access,
    pub fuse_ino: u64,
    /// `None` for a placeholder.
    pub node: Option<&'a FileNode>,
    /// The kernel has already looked the path up again, and will not do so twice.
    pub is_second_walk: bool,
    /// The kernel holds the directory's lock, so this must not wait for a writer.
    pub in_create: bool,
    pub fetched: Option<weir_node::Reader>,
}

impl FileNode {
    /// What a new handle on FUSE inode `id` is to see. The handles on a private id all see the same.
    pub fn attach(
        &self,
        fs: &Fs,
        id: u64,
        named: &Arc<NamedFile>,
        content: Content,
    ) -> Arc<OpenFile> {
        let mut open = self.open.lock();
        if let Some(file) = open.upgrade().filter(|_| self.role == Role::Private) {
            // Only a write from here takes open handles to another generation, unless none can read.
            let is_idle = !matches!(file.content(), Content::Growing(it) if !it.is_decided());
            let is_newer = (matches!(content, Content::Growing(_))
                || is_idle && file.is_for_appenders())
                && Arc::ptr_eq(&file.named, named);
            if is_newer && file.content().generation() != content.generation() {
                file.move_to(content);
            }
            return file;
        }
        let file = OpenFile::new(&fs.sharing, named.clone(), id, content);
        *open = Arc::downgrade(&file);
        let stands_for = |inode: Arc<Inode>| inode.named().is_some_and(|it| Arc::ptr_eq(it, named));
        if !fs.inodes.get(id).is_ok_and(stands_for) {
            let node = Self::new(named.clone(), Role::Private, None);
            *node.open.lock() = open.clone();
            fs.inodes.replace(id, Inode::File(node));
        }
        file
    }
}
