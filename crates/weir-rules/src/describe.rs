//! One-line descriptions of rules, for logs and `weir check`.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use crate::finding::printable;
use crate::{Copies, DirCommit, DirRule, FileCommit, FileRule, Keep, Retry, Stream, Template};

impl Display for FileRule {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.is_store {
            true => write!(f, "{}: is a store", self.path)?,
            false => write!(f, "{}: commits {}", self.path, self.commit)?,
        }
        steps(f, &self.writer, &self.readers, &self.stream)?;
        if !self.poll.is_empty() {
            write!(f, "; polled by {}", printable(&self.poll.join(", ")))?;
        }
        if self.read_only {
            f.write_str("; read-only")?;
        }
        if self.diagnostic {
            f.write_str("; diagnostic")?;
        }
        if self.short_reads {
            f.write_str("; short reads")?;
        }
        if self.copies != Copies::default() {
            write!(f, "; {} copies", self.copies.count())?;
        }
        if self.keep != Keep::UntilDeleted {
            write!(f, "; kept {}", self.keep)?;
        }
        if let Some(dir) = &self.save_to {
            let how = if self.separate { " separately" } else { "" };
            write!(f, "; saved{how} to {}", printable(dir))?;
        }
        wait_limit(f, self.wait_limit)
    }
}

impl Display for DirRule {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let verb = if self.is_store { "commits" } else { "fires" };
        write!(f, "{}/: {verb} {}", self.path, self.commit)?;
        if let Some(crate::Short { at_least, deadline }) = self.short {
            write!(f, ", or {} after {at_least} have", humantime::format_duration(deadline))?;
        }
        steps(f, &self.writer, &self.readers, &self.stream)?;
        wait_limit(f, self.wait_limit)
    }
}

/// Completes "commits …".
impl Display for FileCommit {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            FileCommit::Close | FileCommit::Closes(1) => f.write_str("on close"),
            FileCommit::Closes(count) => write!(f, "after {count} closes"),
            FileCommit::Bytes(1) => f.write_str("at 1 byte"),
            FileCommit::Bytes(bytes) => write!(f, "at {bytes} bytes"),
            FileCommit::Exit => f.write_str("when its task exits 0"),
            FileCommit::After(paths) => write!(f, "once closed, after {}", joined(paths)),
        }
    }
}

/// Completes "fires …".
impl Display for DirCommit {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            DirCommit::Files { count, matching } => {
                write!(f, "at {count} committed file{}", if *count == 1 { "" } else { "s" })?;
                let matching = matching.as_ref().filter(|it| it.as_str() != "*");
                matching.map_or(Ok(()), |matching| write!(f, " matching {matching}"))
            }
            DirCommit::Exit => f.write_str("when its writer step succeeds"),
            DirCommit::After(paths) => write!(f, "after {}", joined(paths)),
            DirCommit::Maker => f.write_str("when the task that made it succeeds"),
        }
    }
}

/// Completes "a retry …".
impl Display for Retry {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Retry::AsIs => "finds its failed files as they are",
            Retry::Clean => "starts once its failed files are restored",
        })
    }
}

/// Completes "kept …".
impl Display for Keep {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Keep::UntilDeleted => f.write_str("until deleted"),
            Keep::UntilRead => f.write_str("until read"),
            Keep::Until(path) => write!(f, "until {path} is committed"),
        }
    }
}

fn joined(paths: &[Template]) -> String {
    paths.iter().map(Template::to_string).collect::<Vec<_>>().join(" and ")
}

fn steps(
    f: &mut Formatter<'_>,
    writer: &Option<String>,
    readers: &[String],
    stream: &Stream,
) -> fmt::Result {
    if let Some(writer) = writer {
        write!(f, "; written by {}", printable(writer))?;
    }
    let (streaming, waiting): (Vec<&str>, Vec<&str>) =
        readers.iter().map(String::as_str).partition(|reader| stream.covers(reader));
    for (verb, names) in [("streamed to", streaming), ("read by", waiting)] {
        if !names.is_empty() {
            write!(f, "; {verb} {}", printable(&names.join(", ")))?;
        }
    }
    Ok(())
}

fn wait_limit(f: &mut Formatter<'_>, limit: Option<Duration>) -> fmt::Result {
    limit.map_or(Ok(()), |limit| {
        write!(f, "; waits end after {}", humantime::format_duration(limit))
    })
}
