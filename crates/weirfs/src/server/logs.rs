//! The server's log: text or JSON, on standard error or in files of bounded size.

mod scribe;

use std::path::PathBuf;

use anyhow::{Context, Result};
use file_rotate::compression::Compression;
use file_rotate::suffix::AppendCount;
use file_rotate::{ContentLimit, FileRotate};
use serde::{Deserialize, Serialize};
use tracing_subscriber::EnvFilter;

use self::scribe::Scribe;
use crate::{private, text};

/// How many full log files are kept beside the current one.
const OLD_FILES: usize = 3;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Text,
    Json,
}

/// Sends this process's log to `file` and its predecessors, or else to standard error.
pub fn install(format: Format, file: Option<PathBuf>, limit_bytes: u64) -> Result<()> {
    let writer = match file {
        Some(file) => Scribe::start(rotating(file, limit_bytes)?)?,
        None => Scribe::start(std::io::stderr())?,
    };
    let filter =
        EnvFilter::try_from_env("WEIR_LOG").unwrap_or_else(|_| EnvFilter::new("info,fuser=warn"));
    let log =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).with_ansi(false);
    let log = log.log_internal_errors(false);
    match format {
        Format::Text => log.init(),
        Format::Json => log.json().flatten_event(true).init(),
    }
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // Standard error may be on a disk that hangs.
        // SAFETY: this only sets a timer, whose signal ends the process.
        unsafe { libc::alarm(5) };
        tracing::error!("{}", text::printable(&panic.to_string()));
        print(panic);
        // A server with one part dead must look dead to its peers, in every build.
        std::process::abort();
    }));
    Ok(())
}

fn rotating(file: PathBuf, limit_bytes: u64) -> Result<FileRotate<AppendCount>> {
    let mut options = private::file();
    options.read(true).append(true);
    options.open(&file).with_context(|| format!("cannot write the log {}", text::path(&file)))?;
    let limit = ContentLimit::BytesSurpassed((limit_bytes as usize / (OLD_FILES + 1)).max(1));
    Ok(FileRotate::new(file, AppendCount::new(OLD_FILES), limit, Compression::None, Some(options)))
}
