//! Telling the server of a call before it is made. The kernel takes no lock to ask for an extended attribute.

use core::ffi::{CStr, c_char, c_int};
use core::ptr::null_mut;
use core::sync::atomic::AtomicPtr;
use core::sync::atomic::Ordering::Relaxed;

use super::kernel::{self, AT_FDCWD};
use crate::sys::{self, EFAULT, call};

const ERANGE: c_int = 34;
pub const ENOENT: c_int = 2;
pub const ENODATA: c_int = 61;
/// The longest name of an extended attribute.
const MAX_QUESTION_BYTES: usize = 255;

static MOUNT: AtomicPtr<c_char> = AtomicPtr::new(null_mut());

/// `path` must be followed by a zero, as the values in the environment are.
pub fn set_mount(path: &'static [u8]) {
    MOUNT.store(path.as_ptr().cast_mut().cast(), Relaxed);
}

pub fn mount() -> Option<&'static CStr> {
    // SAFETY: see `set_mount`.
    unsafe { MOUNT.load(Relaxed).as_ref().map(|mount| CStr::from_ptr(mount)) }
}

/// A path whose walk begins in the mount.
pub struct Path<'a> {
    pub mount: &'static CStr,
    whole: &'a [u8],
    /// The directory where it begins, and the names from there.
    start: &'static CStr,
    rest: &'a [u8],
}

impl Path<'_> {
    /// # Safety
    /// If there is a string at `path`, it must outlive the result.
    pub unsafe fn in_mount(path: *const c_char) -> Option<Self> {
        let device = super::device()?;
        let is_ours = |it| kernel::identify(AT_FDCWD, it).is_some_and(|it| it.device() == device);
        let mount = mount()?;
        // SAFETY: the kernel has just read a string there.
        let whole = is_string(path).then(|| unsafe { CStr::from_ptr(path) })?.to_bytes();
        let (start, rest) = match whole.strip_prefix(mount.to_bytes()) {
            Some([b'/', rest @ ..]) => (mount, rest),
            _ if !whole.starts_with(b"/") && is_ours(c"") => (c".", whole),
            _ => return None,
        };
        is_ours(mount).then_some(Self { mount, whole, start, rest })
    }

    /// Asks for the attribute whose name is `head` and then this path.
    pub fn announce(&self, head: &[&[u8]]) -> Result<u8, c_int> {
        let question = head.iter().copied().flatten().chain(self.rest);
        with_string(question, |it| ask(self.start, it)).unwrap_or(Err(ENODATA))
    }

    /// Takes back what was announced under `head`.
    pub fn retract(&self, head: &[u8]) {
        let _ = with_string(head, |it| ask(self.mount, it));
    }

    /// Whether the kernel comes to the same directory as the server, which knows of nothing that is mounted on the
    /// way. That is the parent of the name which has so many `below` it.
    pub fn crosses_no_mount(&self, below: u8) -> bool {
        let mut names =
            self.rest.rsplit(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
        let Some(name) = names.nth(below.into()) else { return false };
        let above_bytes = name.as_ptr().addr().wrapping_sub(self.rest.as_ptr().addr());
        let parent = self.whole.iter().take(self.whole.len() - self.rest.len() + above_bytes);
        let mount_of =
            |it: &CStr| kernel::identify(AT_FDCWD, it).map(|it| (it.device(), it.mount_id));
        above_bytes == 0
            || with_string(parent, mount_of)
                .flatten()
                .is_some_and(|it| Some(it) == mount_of(self.start))
    }
}

/// None if there are too many bytes.
fn with_string<'a, R>(
    bytes: impl IntoIterator<Item = &'a u8>,
    take: impl FnOnce(&CStr) -> R,
) -> Option<R> {
    let mut string = [0; MAX_QUESTION_BYTES + 1];
    string.iter_mut().zip(bytes).for_each(|(to, byte)| *to = *byte);
    CStr::from_bytes_until_nul(&string).ok().map(take)
}

/// A bad address must give `EFAULT`, and not a crash. The kernel tries it as an attribute's name.
fn is_string(path: *const c_char) -> bool {
    // SAFETY: the kernel checks both addresses, and is given no buffer.
    let asked = unsafe { call(sys::LGETXATTR, [c"/".as_ptr() as usize, path as usize]) };
    !matches!(asked, Err(EFAULT | ERANGE))
}

pub fn ask(dir: &CStr, question: &CStr) -> Result<u8, c_int> {
    let mut value = 0;
    let arguments = [dir.as_ptr() as usize, question.as_ptr() as usize, &raw mut value as usize, 1];
    // SAFETY: the call reads two C strings, and writes one byte at most.
    unsafe { call(sys::LGETXATTR, arguments) }?;
    Ok(value)
}
