//! State that threads and signal handlers share, and that a forked child does not.

use core::cell::UnsafeCell;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use core::sync::atomic::{AtomicBool, AtomicPtr};

use super::kernel;

/// Mapped at its first use, and all zeros both then and in a forked child. `T` must allow that.
pub struct Lazy<T>(AtomicPtr<T>);

impl<T> Lazy<T> {
    pub const fn new() -> Self {
        Self(AtomicPtr::new(null_mut()))
    }

    pub fn get(&self) -> Option<&T> {
        // SAFETY: once it is set, it is never unmapped.
        unsafe { self.0.load(Acquire).as_ref() }
    }

    pub fn get_or_make(&self) -> Option<&T> {
        self.get().or_else(|| {
            let new = kernel::map_private(size_of::<T>())?;
            if self.0.compare_exchange(null_mut(), new.cast(), AcqRel, Acquire).is_err() {
                // SAFETY: nobody else has seen it.
                unsafe { kernel::unmap(new, size_of::<T>()) };
            }
            self.get()
        })
    }
}

/// A lock that nobody waits for. A handler that jumps out of it leaves it taken, which costs only
/// speed.
#[repr(C)]
pub struct Guarded<T> {
    is_taken: AtomicBool,
    value: UnsafeCell<T>,
}

impl<T> Guarded<T> {
    /// Gives up if another thread, or the code that this signal handler interrupted, has it.
    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> Option<R>) -> Option<R> {
        if self.is_taken.swap(true, Acquire) {
            return None;
        }
        // SAFETY: the flag keeps everyone else out.
        let result = work(unsafe { &mut *self.value.get() });
        self.is_taken.store(false, Release);
        result
    }
}
