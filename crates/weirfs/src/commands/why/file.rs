//! Why a file is as it is.

use weir_core::{Author, Failure, File, Generation, Kind, Mark, Name, Progress, State};
use weir_rules::{FileCommit, FileRule, Keep};

use super::{Case, FEW};
use crate::admin::Listed;
use crate::commands::retries;
use crate::text;

impl Case<'_> {
    pub(super) fn file(&mut self, listed: &Listed) {
        let file = match &listed.entry.kind {
            Kind::File(file) => file,
            Kind::Symlink(link) => {
                return self.say(format!("{} is a symbolic link to {}", self.path, link.target));
            }
            Kind::Pipe => return self.say(format!("{} is a named pipe or a socket", self.path)),
            Kind::Dir(_) => return,
        };
        let rule = self.overview.rules.pipeline.file_rule(&self.path);
        match &file.current.state {
            State::Growing => self.growing(&file.current, listed.progress, rule),
            State::Committed(sum) => self.committed(&file.current, sum.bytes, rule),
            State::Failed(failure) => self.failed(file, failure, rule),
            State::Freed(sum) => {
                self.say(format!(
                    "{} was committed with {}, and then freed by its keep rule",
                    self.path,
                    text::count(sum.bytes, "byte")
                ));
            }
        }
        if file.current.rare.is_left_out {
            self.say("it is left out: its directory has fired short without it");
        }
        self.lack(file.current.rare.incomplete.as_ref());
        if let Some(top) = self.overview.rules.pipeline.store_top(&self.path).map(Name::from) {
            self.lines.insert(1, format!("it is in the store {top}, and commits with that"));
            return self.leads.push(top);
        }
        let rule = rule
            .map_or("no rule matches it: it commits on close and is not streamed".into(), |rule| {
                format!("rule {rule}")
            });
        self.lines.insert(1, rule);
    }

    /// Says what it lacks, and follows the scans that have fired short.
    pub(super) fn lack(&mut self, mark: Option<&Mark>) {
        let Some(mark) = mark.map(ToString::to_string) else { return };
        self.lines.extend(mark.lines().map(|line| format!("it is incomplete: {line}")));
        let rows = self.overview.scans.iter().flat_map(|page| &page.rows);
        let is_in_mark = |short: &Mark| mark.lines().any(|line| line == short.to_string());
        let short = rows.filter(|row| row.mark.as_ref().is_some_and(is_in_mark));
        self.leads.extend(short.take(FEW).map(|row| row.scan.path.clone()));
    }

    fn growing(&mut self, generation: &Generation, progress: Progress, rule: Option<&FileRule>) {
        let (home, written) = (generation.id.home, text::count(progress.written_bytes, "byte"));
        let name = self.overview.name_of(home.node());
        self.say(format!(
            "{} is growing on {name}: {written} written, {} safe to read",
            self.path, progress.safe_bytes
        ));
        match self
            .notes
            .iter()
            .find(|(node, _)| node.id == home.node())
            .map(|(_, notes)| notes.needs.clone())
        {
            Some(needs) => self.lines.extend(needs),
            None => self.say(format!(
                "{name} does not answer; the file fails if that lasts for the cluster's timeout"
            )),
        }
        let Some(rule) = rule else { return };
        if let FileCommit::After(others) = &rule.commit {
            self.leads
                .extend(others.iter().map(|other| other.expand(&rule.path, &self.path)[..].into()));
        }
        if let Some(step) = &rule.writer {
            // Its home reports only the waits of its writers.
            let at_home = self.waits().filter(|(node, _)| node.id == home.node());
            let own = Vec::from_iter(at_home.map(|(_, wait)| wait.clone()));
            self.follow(step, own);
        }
    }

    fn committed(&mut self, generation: &Generation, bytes: u64, rule: Option<&FileRule>) {
        let bytes = text::count(bytes, "byte");
        if generation.is_lost() && generation.is_in_overflow() {
            self.say(format!(
                "{} is lost: it was committed with {bytes}, and its file in the overflow is damaged or missing",
                self.path
            ));
            return self.remedy("restore the overflow's folder, or write it again");
        } else if generation.is_lost() {
            self.say(format!(
                "{} is lost: it was committed with {bytes}, and no running node has a copy",
                self.path
            ));
            self.lost_nodes();
            return self.remedy(
                "start the lost nodes, whose disks may hold it (weir up), or write it again",
            );
        }
        let holders = text::some_of(
            generation.holders.iter().map(|holder| self.overview.name_of(holder.node())),
        );
        let place = if generation.is_in_overflow() {
            "in the overflow".into()
        } else {
            format!("on {holders}")
        };
        self.say(format!("{} is committed: {bytes}, {place}", self.path));
        if generation.is_cut_short() {
            self.say("it is cut short: its writer failed, and `weir accept` kept what survived");
        }
        if generation.rare.stowed.is_none() && generation.lacks_holders() {
            self.say("another copy has yet to be made");
        }
        if let Some(folder) = self.overview.rules.pipeline.save_to(&self.path).map(text::safe) {
            let state = if generation.saved { "is saved" } else { "has yet to be saved" };
            self.say(format!("it {state} to {folder}"));
        }
        let Some(rule) = rule else { return };
        match &rule.keep {
            Keep::UntilDeleted => {}
            Keep::UntilRead => {
                let left = rule.readers.iter().filter(|step| !generation.is_read_by(step));
                let left = text::some_of(left.map(text::safe));
                self.lines.extend((!left.is_empty()).then(|| {
                    format!("it is kept until a task of {left} has read it all and exited 0, with an output under its step's rules unless that is a sink")
                }));
            }
            Keep::Until(other) => {
                let by =
                    if rule.any_version { "" } else { " by a task that has opened this version" };
                self.say(format!(
                    "it is kept until {} is committed{by}",
                    text::safe(other.expand(&rule.path, &self.path))
                ));
            }
        }
    }

    fn failed(&mut self, file: &File, failure: &Failure, rule: Option<&FileRule>) {
        self.say(format!(
            "{} failed at {}: {}",
            self.path,
            text::moment(failure.at_ns),
            failure.cause
        ));
        self.say(match rule.is_some_and(|rule| rule.diagnostic) {
            true => "it is diagnostic, so all but its listed readers can read what survives",
            false => "readers get EIO until it is written again or deleted",
        });
        let word = self.word();
        let is_known = self.failure_of(file.current.failed_attempt());
        match rule.and_then(|rule| rule.writer.as_ref()) {
            _ if file.current.author == Some(Author::Unrepeatable) => self.say(
                "it holds what tasks printed whose inputs have been freed, so nothing may write over it until it is accepted or removed",
            ),
            _ if is_known => {}
            Some(step) if !retries::is_repeatable(step, self.overview) => {
                self.say(text::printable(&retries::not_repeated(step)))
            }
            Some(step) => self.remedy(format!(
                "write {} again: weir run --step {} -- CMD",
                self.path,
                text::shell_word(step.as_bytes())
            )),
            None => self.remedy(format!("write {} again, or delete it", self.path)),
        }
        let or = if self.remedies.is_empty() { "" } else { "or " };
        if file.previous.is_some() {
            self.remedy(format!(
                "{or}put its last committed version back: weir salvage --restore {word}"
            ));
        } else if self.leads.is_empty() {
            self.remedy(format!("{or}go on with what survives: weir accept {word}"));
            if file.current.has_copy() {
                self.remedy(format!("or copy that out: weir salvage {word} DEST"));
            }
        }
    }
}
