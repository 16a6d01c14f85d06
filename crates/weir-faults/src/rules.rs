//! The workload's pipeline. A file's extension names its rule, so a path tells the checker enough.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

/// The size of every file under the `bytes` rule.
pub const DECLARED_BYTES: u64 = 300_007;
/// The folder for `save_to`, beside the cluster's own.
pub const RESULTS: &str = "results";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Writes every file.
    Ingest,
    /// A listed reader that streams, where the rule does.
    Calibrate,
    /// A listed reader that never streams, and the reader of the ruled directories.
    Image,
    /// Anyone else.
    Watch,
}

impl Step {
    pub fn name(self) -> &'static str {
        match self {
            Step::Ingest => "ingest",
            Step::Calibrate => "calibrate",
            Step::Image => "image",
            Step::Watch => "watch",
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    Close,
    Bytes,
    Exit,
    /// Commits on close, with `short_reads`.
    Short,
    /// Commits on close, and is not streamed.
    Plain,
    /// Is kept until it is read. This and the rest commit on close.
    Once,
    /// Is kept until [`successor`] commits.
    Until,
    /// Is saved to [`RESULTS`].
    Saved,
}

/// The rules of a scan's files. Its directory fires when all of them are committed.
pub const SCAN: [Rule; 6] =
    [Rule::Close, Rule::Bytes, Rule::Plain, Rule::Exit, Rule::Short, Rule::Close];

impl Rule {
    const ALL: [Rule; 8] = [
        Rule::Close,
        Rule::Bytes,
        Rule::Exit,
        Rule::Short,
        Rule::Plain,
        Rule::Once,
        Rule::Until,
        Rule::Saved,
    ];

    fn extension(self) -> &'static str {
        match self {
            Rule::Close => "close",
            Rule::Bytes => "bytes",
            Rule::Exit => "exit",
            Rule::Short => "short",
            Rule::Plain => "plain",
            Rule::Once => "once",
            Rule::Until => "until",
            Rule::Saved => "saved",
        }
    }

    /// A file with no rule of its own behaves as `Plain` does.
    pub fn of(path: &str) -> Rule {
        let extension = path.rsplit('.').next().unwrap_or_default();
        Rule::ALL.into_iter().find(|rule| rule.extension() == extension).unwrap_or(Rule::Plain)
    }

    pub fn streams_to(self, step: Step) -> bool {
        step == Step::Calibrate && self != Rule::Plain
    }
}

pub fn scan_folder(night: &str, scan: u32) -> String {
    format!("{night}/scan-{scan}")
}

pub fn scan_files(folder: &str) -> Vec<String> {
    let path = |(index, rule): (usize, &Rule)| format!("{folder}/{index}.{}", rule.extension());
    SCAN.iter().enumerate().map(path).collect()
}

/// The file whose commit frees this one, under [`Rule::Until`].
pub fn successor(path: &str) -> String {
    path.replace(".until", ".close")
}

pub fn pipeline() -> String {
    // The workload's programs record each error that they get, and carry on.
    let steps = [Step::Ingest, Step::Calibrate, Step::Image, Step::Watch]
        .map(|step| format!("[steps.{}]\nhandles_errors = true\n\n", step.name()))
        .concat();
    let mut text = format!(
        "{steps}[[files]]\npath = \"never\"\nwriter = \"doomed\"\nreaders = [\"patient\"]\n\n\
         [[directories]]\npath = \"*/scan-*\"\nwriter = \"ingest\"\n\
         readers = [\"image\"]\ncommit = {{ files = {} }}\n",
        SCAN.len()
    );
    for rule in Rule::ALL {
        let commit = match rule {
            Rule::Bytes => format!("{{ bytes = {DECLARED_BYTES} }}"),
            Rule::Exit => "\"exit\"".to_owned(),
            _ => "\"close\"".to_owned(),
        };
        let own = match rule {
            Rule::Close | Rule::Plain | Rule::Bytes | Rule::Exit => String::new(),
            Rule::Short => "short_reads = true".to_owned(),
            Rule::Once => "keep = \"until-read\"".to_owned(),
            Rule::Until => "keep = { until = \"{1}/{2}/{3}.close\" }".to_owned(),
            Rule::Saved => format!("save_to = \"{RESULTS}\""),
        };
        let image = if rule == Rule::Once { "" } else { ", \"image\"" };
        let stream = if rule.streams_to(Step::Calibrate) { "[\"calibrate\"]" } else { "false" };
        let _ = write!(
            text,
            "\n[[files]]\npath = \"*/*/*.{}\"\nwriter = \"ingest\"\n\
             readers = [\"calibrate\"{image}]\ncommit = {commit}\nstream = {stream}\n\
             poll = [\"calibrate\", \"watch\"]\n{own}\n",
            rule.extension()
        );
    }
    text
}
