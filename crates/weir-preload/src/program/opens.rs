//! The C library's functions that open a file, or end a listing. Each has that function's contract.

#![allow(clippy::missing_safety_doc)]

use core::ffi::{CStr, c_char, c_int};

use super::kernel::{self, AT_FDCWD};
use super::originals::original;
use super::taking::{self, O_CLOEXEC};
use super::{creates, private};

unsafe fn open_file(
    dir_fd: c_int,
    path: *const c_char,
    (flags, mode): (c_int, Option<u32>),
    ask_kernel: impl Fn(c_int) -> c_int,
) -> c_int {
    // SAFETY: passed on to the caller.
    unsafe { taking::take(dir_fd, path, flags) }.unwrap_or_else(|| {
        // SAFETY: likewise.
        let fd = unsafe { creates::open((dir_fd, path), (flags, mode), &ask_kernel) };
        let fd = fd.unwrap_or_else(|| ask_kernel(flags));
        taking::count(fd, flags);
        fd
    })
}

macro_rules! opens {
    ($($name:ident $original:ident ($($fd:ident)?) ($($mode:ident)?);)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(
            $($fd: c_int,)? path: *const c_char, flags: c_int, $($mode: u32)?
        ) -> c_int {
            let dir_fd = None $(.or(Some($fd)))? .unwrap_or(AT_FDCWD);
            // SAFETY: passed on to the caller.
            unsafe {
                open_file(dir_fd, path, (flags, None $(.or(Some($mode)))?), |flags| original::$original($($fd,)? path, flags $(, $mode)?))
            }
        }
    )*};
}

// The last two are what `_FORTIFY_SOURCE` makes of an `open`.
opens! {
    open open () (mode); open64 open64 () (mode); openat openat (fd) (mode); openat64 openat64 (fd) (mode);
    __open_2 open_checked () (); __open64_2 open64_checked () ();
}

/// Gives a `FILE *`.
unsafe fn open_stream(
    path: *const c_char,
    mode: *const c_char,
    theirs: impl FnOnce() -> isize,
) -> isize {
    // SAFETY: passed on to the caller. A stream that is not null has just been made.
    unsafe {
        let adopt = |fd| {
            let stream = if fd < 0 { 0 } else { original::fdopen(fd, mode) };
            if stream == 0 && fd >= 0 {
                kernel::close(fd);
            }
            stream
        };
        let flags = match CStr::from_ptr(mode).to_bytes() {
            b"r" | b"rb" => 0,
            b"re" | b"rbe" => O_CLOEXEC,
            letters => {
                let ask_kernel = |flags| original::open64(path, flags, 0);
                let create =
                    |flags| creates::open((AT_FDCWD, path), (flags, Some(0o666)), ask_kernel);
                return creates::stream_flags(letters).and_then(create).map_or_else(theirs, adopt);
            }
        };
        if let Some(fd) = taking::take(AT_FDCWD, path, flags) {
            return adopt(fd);
        }
        let stream = theirs();
        if stream != 0 {
            taking::count(original::fileno(stream), flags);
        }
        stream
    }
}

macro_rules! streams {
    ($($name:ident)*) => {$(
        #[cfg_attr(preloaded, unsafe(no_mangle))]
        pub unsafe extern "C" fn $name(path: *const c_char, mode: *const c_char) -> isize {
            // SAFETY: passed on to the caller.
            unsafe {
                let stream = open_stream(path, mode, || original::$name(path, mode));
                if stream != 0 {
                    private::adopt(original::fileno(stream), stream as usize);
                }
                stream
            }
        }
    )*};
}

streams!(fopen fopen64);

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn fclose(stream: isize) -> c_int {
    // SAFETY: passed on to the caller.
    unsafe {
        if stream != 0 {
            private::forget(super::stdio::descriptor(stream as *const _));
        }
        original::fclose(stream)
    }
}

#[cfg_attr(preloaded, unsafe(no_mangle))]
pub unsafe extern "C" fn closedir(listing: isize) -> c_int {
    // SAFETY: passed on to the caller.
    unsafe {
        if listing != 0 {
            taking::count_listing(original::dirfd(listing));
        }
        original::closedir(listing)
    }
}
