//! What `save_to` can be given, and which folders an earlier release saved as one thing with no declaration.

use crate::Pipeline;

/// Why nothing can be saved to `save_to`, if it is a URL.
///
/// Earlier releases took one for a relative path, and stored `s3://bucket` as `/work/s3:/bucket`. So a
/// scheme counts at any depth.
pub fn unserved(save_to: &str) -> Option<String> {
    let is_scheme = |name: &str| {
        name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it))
    };
    let mut names = save_to.split('/').filter_map(|name| name.strip_suffix(':'));
    (save_to.contains("://") || names.any(is_scheme)).then(|| {
        format!("save_to = {save_to:?} is a URL, which weir cannot save to; name a directory")
    })
}

impl Pipeline {
    /// The path of the store that `path` is inside: the topmost folder above it that is saved as one thing,
    /// and to the same place.
    pub fn store_of<'p>(&self, path: &'p [u8]) -> Option<&'p [u8]> {
        let save_to = self.saving_rule(path).filter(|rule| !rule.separate)?.save_to.as_deref()?;
        let mut above = (0..path.len()).filter(|&end| path[end] == b'/').map(|end| &path[..end]);
        above.find(|folder| self.product_saved_to(folder) == Some(save_to))
    }

    /// The saved folder above `path`, if a later rule than that folder's keeps `path` from being saved. Only an earlier
    /// one declares an exception: a later one may be meant for other files.
    pub fn folder_lacking<'p>(&self, path: &'p [u8]) -> Option<&'p [u8]> {
        let mut above = (0..path.len()).filter(|&end| path[end] == b'/').map(|end| &path[..end]);
        let store = above
            .find(|folder| self.save_to(folder).or(self.product_saved_to(folder)).is_some())?;
        (self.save_to(path).is_none() && self.is_ruled_after(path, store)).then_some(store)
    }

    fn is_ruled_after(&self, path: &[u8], other: &[u8]) -> bool {
        let position = |path| {
            let rule = self.saving_rule(path)?;
            self.files.iter().position(|each| std::ptr::eq(each, rule))
        };
        position(path).zip(position(other)).is_some_and(|(own, others)| own > others)
    }

    /// Why `path`, or something below it, cannot be saved: a stored rule sends it to a URL.
    pub fn unserved_within(&self, path: &[u8]) -> Option<String> {
        let below = self.files.iter().filter(|rule| rule.path.can_match_below(path));
        let mut rules = self.saving_rule(path).into_iter().chain(below);
        rules.find_map(|rule| unserved(rule.save_to.as_deref()?))
    }
}
