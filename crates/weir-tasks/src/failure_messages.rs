//! A failed task's files, as people are told of them: a directory's worth in one line.

use std::collections::BTreeMap;

use weir_core::Name;

/// This many files with one cause are still named one by one.
const NAMED_SINGLY: usize = 3;

/// One failed file, or several in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failed {
    /// The file, or the deepest directory that holds them all.
    pub path: Name,
    pub files: u64,
    pub cause: String,
}

impl std::fmt::Display for Failed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self { path, files: 1, cause } => write!(f, "{path} failed: {cause}"),
            Self { path, files, cause } => write!(f, "{path} failed, in {files} files: {cause}"),
        }
    }
}

/// Puts together the files that share a cause and a directory at the top of the mount.
pub fn by_dir(files: impl IntoIterator<Item = (Name, String)>) -> Vec<Failed> {
    let mut groups = BTreeMap::<(Name, String), Vec<Name>>::new();
    for (path, cause) in files {
        let top = path.iter().position(|&byte| byte == b'/').unwrap_or(path.len());
        groups.entry((path[..top].into(), cause)).or_default().push(path);
    }
    let mut lines = Vec::new();
    for ((_, cause), mut paths) in groups {
        paths.sort_unstable();
        let line = |path, files| Failed { path, files, cause: cause.clone() };
        if paths.len() <= NAMED_SINGLY {
            lines.extend(paths.into_iter().map(|path| line(path, 1)));
            continue;
        }
        let mut directory = paths[0].clone();
        while !paths.iter().all(|path| path.is_within(&directory)) {
            directory = directory.split().0.into();
        }
        lines.push(line(directory, paths.len() as u64));
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_that_share_a_dir_and_a_cause_are_one_line() {
        let table = ["table.dat", "table.f0", "FIELD/table.dat", "FIELD/table.f0"];
        let table = table.map(|name| (format!("raw/a.ms/{name}"), "exit"));
        let others = [("log".to_owned(), "exit"), ("raw/a.ms/lock".to_owned(), "killed")];
        let files = table.into_iter().chain(others);
        let lines = by_dir(files.map(|(path, cause)| (path[..].into(), cause.into())));
        let lines: Vec<_> = lines.iter().map(|line| (line.path.to_string(), line.files)).collect();
        assert_eq!(lines, [("log".into(), 1), ("raw/a.ms".into(), 4), ("raw/a.ms/lock".into(), 1)]);
    }
}
