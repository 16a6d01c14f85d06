//! State that threads and signal handlers share, and that a forked child does not.

use core::cell::UnsafeCell;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicPtr, AtomicU32};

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
    /// How many share it, or `u32::MAX` if one has it alone.
    users: AtomicU32,
    value: UnsafeCell<T>,
}

impl<T> Guarded<T> {
    /// Gives up if another thread, or the code that this signal handler interrupted, has it.
    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> Option<R>) -> Option<R> {
        self.users.compare_exchange(0, u32::MAX, Acquire, Relaxed).ok()?;
        // SAFETY: the count keeps everyone else out.
        let result = work(unsafe { &mut *self.value.get() });
        self.users.store(0, Release);
        result
    }

    /// Gives up if one has it alone.
    pub fn share<R>(&self, work: impl FnOnce(&T) -> Option<R>) -> Option<R> {
        self.users.fetch_update(Acquire, Relaxed, |users| users.checked_add(1)).ok()?;
        // SAFETY: the count keeps out whoever would change it.
        let result = work(unsafe { &*self.value.get() });
        self.users.fetch_sub(1, Release);
        result
    }
}
