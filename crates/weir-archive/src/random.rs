//! Random numbers.

/// From the operating system, by way of the standard library's hash keys.
pub fn random() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ())
}
