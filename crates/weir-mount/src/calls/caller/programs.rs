//! What is known of programs and sizes. Any other waits for the real size, which is always right.
//!
//! A name alone may make a caller wait. To be spared a wait it must also hold the text beside it.

use weir_process::code::Library;
use weir_process::interpreter::{self, Python};
use weir_process::syscall::{self, Syscall};
use weir_process::{executable, python, site};

use crate::calls::call::Call;

/// These call `fstat` as they open a file, and then read to the end whatever it said.
const FILTERS: &[Known] = &[
    (&["cat"], "Concatenate FILE(s)"),
    (&["gzip"], "bug-gzip@gnu.org"),
    (&["xz", "unxz", "xzcat"], "XZ Utils"),
    (&["awk", "gawk"], "GNU Awk"),
];
/// These call `fstat` in every `open`, to refuse directories. The names are the starts of files'.
const RUNTIMES: &[Known] =
    &[(&["perl", "libperl."], "Perl_do_open"), (&["libjava."], "Java_java_io_FileInputStream")];
/// These call `stat` on their way to a change of name.
const RENAMERS: &[Known] = &[(&["rm", "mv"], "GNU coreutils")];
/// It calls `stat` on its way to an extended attribute.
const GETFATTR: &[Known] = &[(&["getfattr"], "--only-values")];
/// It lists a directory only to remove it.
const REMOVER: &[Known] = &[(&["rm"], "GNU coreutils")];
/// It calls `stat` on the file that it is to replace, and opens any that it is to read.
const COPIER: &[Known] = &[(&["cp"], "GNU coreutils")];
/// These go by `stat` on the path, and never poll with it.
const ARCHIVERS: &[&str] = &["tar", "bsdtar", "cpio", "unzip", "wc"];
/// So do these, with one of these arguments. `git status` must not wait.
const PACKERS: &[(&str, &[&str])] = &[
    ("git", &["add", "stage", "stash", "hash-object", "update-index", "--all"]),
    ("busybox", &["tar", "cpio", "ar", "wc"]),
];
/// These look for their input before they open it, so they wait for it even in a step that polls.
pub(crate) const CHECKING_PROGRAMS: &[&str] = &["cp", "diff", "install", "sort", "tar"];

/// Functions of Python's own, each after a part of its file's path.
const TARFILE: &[(&str, &str)] = &[("tarfile", "gettarinfo")];
const MODULE_FINDERS: &[(&str, &str)] = &[
    ("importlib", "_fill_cache"),
    ("importlib", "children"),
    ("pkg_resources", "safe_listdir"),
    ("pkgutil", "_iter_file_finder_modules"),
];
/// These find packages through `glob`.
const PACKAGE_GLOBS: &[(&str, &str)] = &[("entrypoints", "iter_files_distros")];
const GLOBS: &[(&str, &str)] = &[("pathlib", "glob"), ("pathlib", "rglob")];
const LINK_FINDERS: &[(&str, &str)] = &[
    ("posixpath", "realpath"),
    ("posixpath", "_joinrealpath"),
    ("path", "lexists"),
    ("path", "islink"),
];

type Known = (&'static [&'static str], &'static str);

/// What will do for a handle's first `fstat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FirstAnswer {
    RealSize,
    StandIn,
    /// Python's `open` does without an answer.
    Interruption,
}

pub(crate) async fn first_answer(call: &Call) -> FirstAnswer {
    if runs(call, FILTERS).await {
        return FirstAnswer::StandIn;
    }
    let Some(site) = site::of_fstat(call.tid).await else { return FirstAnswer::RealSize };
    let (name, file) = (site.file_name(), || site.file.clone());
    let is_among = |starts: &[&str]| starts.iter().any(|start| name.starts_with(start));
    let is_opening = if interpreter::in_file(file()).await == Some(Python::Readable) {
        let is_opening = site.has_python_file().await;
        return if is_opening { FirstAnswer::Interruption } else { FirstAnswer::RealSize };
    } else if let Some((_, text)) = RUNTIMES.iter().find(|(starts, _)| is_among(starts)) {
        // They have not opened their standard streams.
        site.descriptor > 2 && executable::holds_text(file(), text).await
    } else {
        executable::is_in_function(file(), site.offset, "_IO_file_doallocate").await
    };
    if is_opening { FirstAnswer::StandIn } else { FirstAnswer::RealSize }
}

/// Whether the caller's `stat` must wait for the commit, even where others poll.
pub(crate) async fn is_archiver(call: &Call) -> bool {
    let (process, code) = (call.process(), call.process().code.of(call.tid));
    ARCHIVERS.contains(&&*process.program())
        || process.is_tar().await
        || packs(call, &process.program()).await
        || code.python(call.tid).await == Some(Python::Readable)
            && python::is_in(call.tid, TARFILE).await
        || code.is_call_from(call.tid, Library::Archive).await
}

async fn packs(call: &Call, program: &str) -> bool {
    let Some((_, words)) = PACKERS.iter().find(|(name, _)| *name == program) else { return false };
    let arguments = executable::arguments(call.process().pid).await;
    if let (Some(names), "git") = (names_to_add(&arguments), program)
        && let Syscall::Look { path_address } = syscall::current(call.tid).await
        && let Some(path) = syscall::path(call.tid, path_address).await
        && !path.is_empty()
    {
        let is_given =
            |part: &[u8]| names.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(part));
        return path.split(|&byte| byte == b'/').any(is_given);
    }
    let has_all = |it: &String| it.starts_with('-') && !it.starts_with("--") && it.contains('a');
    arguments.iter().any(|it| words.contains(&&**it))
        || arguments.iter().skip_while(|it| *it != "commit").any(has_all)
}

/// The last names of the paths after `git add`, if all are plain. It looks at every tracked file, but
/// stores only those that have one of these in their path.
fn names_to_add(arguments: &[String]) -> Option<Vec<&str>> {
    const HARMLESS: [&str; 9] = ["", "--", "-f", "--force", "-v", "--verbose", "-A", "--all", "-u"];
    let mut rest = arguments;
    while let [option, _, later @ ..] = rest
        && matches!(&**option, "-C" | "-c")
    {
        rest = later;
    }
    let paths = rest.split_first().filter(|(command, _)| *command == "add")?.1;
    let names = paths.iter().filter(|it| !HARMLESS.contains(&&***it)).map(|path| {
        let is_plain = path.is_ascii()
            && !path.starts_with(['/', '-', ':'])
            && !path.contains(['*', '?', '[', '\\'])
            && !path.contains("..");
        path.trim_end_matches('/').rsplit('/').next().filter(|name| is_plain && *name != ".")
    });
    names.collect::<Option<Vec<_>>>().filter(|names| !names.is_empty())
}

/// Whether the caller makes no use of the size of a file that grows, or that `has_failed`.
pub(crate) async fn ignores_size(call: &Call, has_failed: bool) -> bool {
    changes_names(call).await
        || runs(call, GETFATTR).await
        || has_failed && runs(call, COPIER).await
}

/// Such a caller never waits for a writer, or nobody could clear up.
pub(crate) async fn changes_names(call: &Call) -> bool {
    runs(call, RENAMERS).await
}

pub(crate) async fn is_remover(call: &Call) -> bool {
    runs(call, REMOVER).await
}

/// Whether the caller is Python, and lists a directory only to find modules or packages in it.
pub(crate) async fn looks_for_modules(call: &Call) -> bool {
    is_below(call, MODULE_FINDERS, 1).await || is_below(call, PACKAGE_GLOBS, 12).await
}

/// Whether the caller may be Python's `pathlib`, which lists a directory only if `stat` finds it.
pub(crate) async fn is_about_to_list(call: &Call) -> bool {
    is_below(call, GLOBS, 12).await || is_opaque_python(call).await
}

/// Whether the caller is Python, and calls `lstat` only to learn whether a name is there, or is a link.
pub(crate) async fn looks_for_links(call: &Call) -> bool {
    is_below(call, LINK_FINDERS, 1).await
}

pub(crate) async fn python_of(call: &Call) -> Option<Python> {
    call.process().code.of(call.tid).python(call.tid).await
}

/// Whether the caller is Python, and has one of these functions among its innermost `depth` frames.
pub(crate) async fn is_below(call: &Call, known: &[(&str, &str)], depth: usize) -> bool {
    python_of(call).await == Some(Python::Readable)
        && python::is_below(call.tid, known, depth).await
}

/// Whether the caller is Python, and weir cannot make out its functions: it is hidden, or of an unfamiliar build.
pub(crate) async fn is_opaque_python(call: &Call) -> bool {
    match python_of(call).await {
        Some(Python::Readable) => syscall::Raw::of(call.tid).await.is_none(),
        python => python.is_some(),
    }
}

async fn runs(call: &Call, programs: &[Known]) -> bool {
    let (pid, name) = (call.process().pid, call.process().program());
    match programs.iter().find(|(names, _)| names.contains(&&*name)) {
        Some((_, text)) => executable::holds_text(executable::of(pid), text).await,
        None => false,
    }
}
