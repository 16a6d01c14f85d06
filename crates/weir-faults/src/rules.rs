//! The workload's pipeline. A file's extension names its rule, so a path tells the checker enough.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

/// The size of every file under the `bytes` rule.
pub const DECLARED_BYTES: u64 = 300_007;
/// The folder for `save_to`, beside the cluster's own.
pub const RESULTS: &str = "results";
/// How many files each step of a chain writes, and how many tasks a batch has.
pub const BANDS: usize = 6;
/// The same for a chain whose name ends in [`WIDE`].
const WIDE_BANDS: usize = 1000;
pub const WIDE: &str = "-wide";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Writes a scan's files.
    Ingest,
    /// A listed reader that streams, where the rule does.
    Calibrate,
    /// A listed reader that never streams, and the reader of the ruled directories.
    Image,
    /// Anyone else.
    Watch,
    /// Begins a chain. This step and the rest have default settings.
    Observe,
    /// Follows one of `Observe`'s files, and writes its own.
    Reduce,
    /// Lists and reads a chain's or a batch's folder, and writes one file.
    Combine,
    /// Fills a batch's folder, and ends by its count of tasks.
    Survey,
    /// Adds to a ledger, under a lock.
    Update,
}

impl Step {
    pub fn name(self) -> &'static str {
        match self {
            Step::Ingest => "ingest",
            Step::Calibrate => "calibrate",
            Step::Image => "image",
            Step::Watch => "watch",
            Step::Observe => "observe",
            Step::Reduce => "reduce",
            Step::Combine => "combine",
            Step::Survey => "survey",
            Step::Update => "update",
        }
    }

    pub fn handles_errors(self) -> bool {
        matches!(self, Step::Ingest | Step::Calibrate | Step::Image | Step::Watch)
    }

    pub fn polls(self) -> bool {
        matches!(self, Step::Calibrate | Step::Watch)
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
    /// Commits on its second close. This and the next are only in chains.
    Twice,
    /// Commits once it is closed and [`predecessor`] is committed.
    After,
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
            Rule::Twice => "twice",
            Rule::After => "after",
        }
    }

    /// A file with no rule of its own behaves as `Plain` does.
    pub fn of(path: &str) -> Rule {
        let extension = path.rsplit('.').next().unwrap_or_default();
        let mut rules = Rule::ALL.into_iter().chain([Rule::Twice, Rule::After]);
        rules.find(|rule| rule.extension() == extension).unwrap_or(Rule::Plain)
    }

    pub fn streams_to(self, step: Step) -> bool {
        matches!(step, Step::Calibrate | Step::Reduce) && self != Rule::Plain
    }

    /// Its `commit` line. `"exit"` is left unsaid, as it is the default.
    fn commit(self) -> String {
        match self {
            Rule::Bytes => format!("commit = {{ bytes = {DECLARED_BYTES} }}"),
            Rule::Exit => String::new(),
            Rule::Twice => "commit = { closes = 2 }".to_owned(),
            Rule::After => "commit = { after = [\"{1}/chain-{2}/raw/0.close\"] }".to_owned(),
            _ => "commit = \"close\"".to_owned(),
        }
    }
}

pub fn scan_folder(night: &str, scan: u32) -> String {
    format!("{night}/scan-{scan}")
}

pub fn scan_files(folder: &str) -> Vec<String> {
    let path = |(index, rule): (usize, &Rule)| format!("{folder}/{index}.{}", rule.extension());
    SCAN.iter().enumerate().map(path).collect()
}

const RAW: [Rule; BANDS] =
    [Rule::Close, Rule::After, Rule::Bytes, Rule::Exit, Rule::Twice, Rule::Until];
const CAL: [Rule; BANDS] =
    [Rule::Exit, Rule::Close, Rule::Exit, Rule::Bytes, Rule::Exit, Rule::Close];

/// The files of a scan, of a chain's `raw` or `cal`, or of a batch's `out`, by band.
pub fn members(folder: &str) -> Vec<String> {
    let rules = match folder.rsplit('/').next() {
        Some("raw") => RAW,
        Some("cal") => CAL,
        Some("out") => [Rule::Exit; BANDS],
        _ => return scan_files(folder),
    };
    let count = if folder.contains(WIDE) { WIDE_BANDS } else { BANDS };
    let extension = |band| rules.get(band).copied().unwrap_or(Rule::Exit).extension();
    (0..count).map(|band| format!("{folder}/{band}.{}", extension(band))).collect()
}

/// The file that this one commits after, under [`Rule::After`].
pub fn predecessor(path: &str) -> String {
    path.replace("1.after", "0.close")
}

/// The file whose commit frees this one, under [`Rule::Until`].
pub fn successor(path: &str) -> String {
    path.replace("/raw/", "/cal/").replace(".until", ".close")
}

/// Whether [`successor`] frees this file even if its task has not opened it.
pub fn frees_any_version(path: &str) -> bool {
    !path.contains("/chain-")
}

pub fn pipeline() -> String {
    // The workload's programs record each error that they get, and carry on.
    let steps = [Step::Ingest, Step::Calibrate, Step::Image, Step::Watch]
        .map(|step| {
            let sink = if step == Step::Calibrate { "sink = true\n" } else { "" };
            format!("[steps.{}]\nhandles_errors = true\n{sink}\n", step.name())
        })
        .concat();
    let mut text = format!(
        "{steps}[[files]]\npath = \"never\"\nwriter = \"doomed\"\nreaders = [\"patient\"]\n\n\
         [[directories]]\npath = \"*/scan-*\"\nwriter = \"ingest\"\n\
         readers = [\"image\"]\ncommit = {{ files = {}, matching = \"*\" }}\n",
        SCAN.len()
    );
    for rule in Rule::ALL {
        let commit = rule.commit();
        let own = match rule {
            Rule::Short => "short_reads = true".to_owned(),
            Rule::Once => "keep = \"until-read\"".to_owned(),
            Rule::Until => {
                "keep = { until = \"{1}/{2}/{3}.close\", any_version = true }".to_owned()
            }
            Rule::Saved => format!("save_to = \"{RESULTS}\""),
            _ => String::new(),
        };
        let image = if rule == Rule::Once { "" } else { ", \"image\"" };
        let stream = if rule.streams_to(Step::Calibrate) { "[\"calibrate\"]" } else { "false" };
        let _ = write!(
            text,
            "\n[[files]]\npath = \"*/*/*.{}\"\nwriter = \"ingest\"\n\
             readers = [\"calibrate\"{image}]\n{commit}\nstream = {stream}\n\
             poll = [\"calibrate\", \"watch\"]\n{own}\n",
            rule.extension()
        );
    }
    text + &chain_rules()
}

fn chain_rules() -> String {
    let mut text = format!(
        r#"
[steps.survey]
tasks = {BANDS}

[[directories]]
path = "*/batch-*/out"
writer = "survey"
readers = ["combine"]
commit = "exit"

[[files]]
path = "*/batch-*/out/*"
writer = "survey"
readers = ["combine"]
poll = ["watch"]

[[files]]
path = "*/*/image/*"
writer = "combine"
poll = ["watch"]

[[files]]
path = "*/ledger-*/*/book.close"
commit = "close"
"#
    );
    // The last digit of a chain's number chooses how its directory fires.
    for (ending, terms) in [
        (WIDE, format!("commit = {{ files = {WIDE_BANDS}, matching = \"*\" }}")),
        ("[01]", format!("commit = {{ after = {:?} }}", members("{1}/chain-{2}{3}/cal"))),
        ("[23]", format!("commit = {{ files = {BANDS}, matching = \"*\" }}\nstream = true")),
        ("", format!("commit = {{ files = {BANDS}, matching = \"*\" }}")),
    ] {
        let _ = write!(
            text,
            "\n[[directories]]\npath = \"*/chain-*{ending}/cal\"\nwriter = \"reduce\"\n\
             readers = [\"combine\"]\n{terms}\n"
        );
    }
    let raw = RAW.iter().map(|rule| (rule, "raw", "observe", "reduce", true));
    let cal = CAL[1..4].iter().map(|rule| (rule, "cal", "reduce", "combine", false));
    for (rule, folder, writer, reader, stream) in raw.chain(cal) {
        let _ = write!(
            text,
            "\n[[files]]\npath = \"*/chain-*/{folder}/*.{}\"\nwriter = \"{writer}\"\n\
             readers = [\"{reader}\"]\n{}\nstream = {stream}\npoll = [\"watch\"]\n",
            rule.extension(),
            rule.commit()
        );
        if *rule == Rule::Until {
            text += "keep = { until = \"{1}/chain-{2}/cal/{3}.close\" }\n";
        }
    }
    text
}
