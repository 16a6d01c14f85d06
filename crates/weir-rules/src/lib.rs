//! The pipeline file: parsing, checking and matching.
//!
//! Paths are byte strings relative to the mount, with no leading slash; the mount's root is the
//! empty path. Nothing here does I/O, reads a clock or draws a random number.

mod advice;
mod capio;
mod copies;
mod describe;
mod document;
mod finding;
mod folders;
mod inflows;
mod lint;
mod matches;
mod missing;
mod only_reading;
mod parts;
mod path;
mod pattern;
mod pipeline;
mod read_toml;
mod saving;
mod scans;
mod schema;
mod short;
mod size;
mod slips;
mod stores;
mod template;
mod write_toml;

pub use copies::Copies;
pub use finding::{Invalid, Warning};
pub use inflows::Inflow;
pub use missing::is_journal;
pub use nix::sys::signal::Signal;
pub use pattern::{Pattern, PatternError};
pub use pipeline::{DirCommit, DirRule, FileCommit, FileRule, Keep, Pipeline, Retry, Step, Stream};
pub use saving::unserved;
pub use short::{AtLeast, Short};
pub use size::{SizeError, parse_size};
pub use template::Template;

use std::collections::BTreeMap;

use finding::{Fault, Source, Span};

/// Gives the part of an absolute path that lies below a mount, if it leads into one.
pub type BelowMount<'a> = &'a dyn Fn(&str) -> Option<String>;

impl Pipeline {
    /// Reads a pipeline from TOML or CAPIO-CL JSON. `file_name` is used in messages.
    pub fn parse(file_name: &str, text: &str) -> Result<Pipeline, Invalid> {
        Self::check(file_name, text).map(|(pipeline, _)| pipeline)
    }

    /// Reads what has passed [`Pipeline::parse`], without comparing its rules again. That can
    /// take seconds, and a later release's checks must not refuse what a cluster already goes by.
    pub fn reread(text: &str) -> Result<Pipeline, Invalid> {
        read("pipeline.toml", text, &|_| None).map(|(_, draft)| draft.pipeline)
    }

    /// What this release would refuse in rules that an earlier one has stored, or under them.
    pub fn refusals(file_name: &str, text: &str) -> Vec<Invalid> {
        match read(file_name, text, &|_| None) {
            Ok((source, draft)) => {
                let lint::Findings { errors, warnings } = lint::declared::examine(&draft);
                errors
                    .into_iter()
                    .chain(warnings)
                    .map(|it| source.invalid(it, Vec::new()))
                    .collect()
            }
            Err(invalid) => vec![invalid],
        }
    }

    /// Like [`Pipeline::parse`], and also returns what is legal but probably not meant.
    pub fn check(file_name: &str, text: &str) -> Result<(Pipeline, Vec<Warning>), Invalid> {
        Self::check_for(file_name, text, &|_| None)
    }

    /// Like [`Pipeline::check`], for a cluster whose mounts CAPIO-CL's absolute names may lie in.
    pub fn check_for(
        file_name: &str,
        text: &str,
        below_mount: BelowMount,
    ) -> Result<(Pipeline, Vec<Warning>), Invalid> {
        let (source, mut draft) = read(file_name, text, below_mount)?;
        let findings = lint::examine(&draft);
        let mut errors = findings.errors.into_iter();
        if let Some(first) = errors.next() {
            return Err(source.invalid(first, errors.collect()));
        }
        draft.warnings.extend(findings.warnings);
        Ok((draft.pipeline, source.warnings(draft.warnings)))
    }
}

/// A pipeline whose rules are each valid, but have not been compared with each other.
#[derive(Default)]
struct Draft {
    pipeline: Pipeline,
    is_capio: bool,
    /// Where each step and rule was written.
    step_spans: BTreeMap<String, Span>,
    file_spans: Vec<Span>,
    dir_spans: Vec<Span>,
    warnings: Vec<Fault>,
    /// Where a translation has had to guess.
    ambiguities: Vec<Fault>,
}

fn read(file_name: &str, text: &str, below_mount: BelowMount) -> Result<(Source, Draft), Invalid> {
    let text = text.trim_start_matches('\u{feff}');
    let source = Source::new(file_name, text);
    let draft = match is_json(file_name, text) {
        true => capio::read(text, below_mount),
        false => read_toml::read(text),
    };
    let draft = draft.map_err(|fault| capio::yaml_fault(text).unwrap_or(fault));
    let draft = draft.map_err(|fault| source.invalid(fault, Vec::new()))?;
    Ok((source, draft))
}

/// No TOML starts with a brace or a slash. The name decides only which syntax error to give.
fn is_json(file_name: &str, text: &str) -> bool {
    text.trim_start().starts_with(['{', '/'])
        || (file_name.ends_with(".json") && !text.contains('='))
}
