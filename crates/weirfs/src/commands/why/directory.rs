//! Why a directory has or has not fired.

use std::collections::BTreeMap;

use weir_core::{DirInfo, Failure, Head, Name, State};
use weir_rules::{DirCommit, DirRule};

use super::{Case, FEW};
use crate::admin::Listed;
use crate::{paths, text};

impl Case<'_> {
    /// Follows the members that it has fired without, those that have failed since, and those that are incomplete.
    fn flaws_of_fired(&mut self, info: &DirInfo, rule: &DirRule, entries: &[Listed]) {
        self.members(rule, entries);
        if let Some(writer) =
            rule.writer.as_deref().filter(|_| info.short.is_some() && self.leads.is_empty())
        {
            self.lost_nodes();
            self.failures_of(writer);
            // The rest may never have had an input.
            let pipeline = &self.overview.rules.pipeline;
            let sources = pipeline.step_names().into_iter();
            let sources =
                sources.filter(|&it| it != writer && weir_node::may_feed(pipeline, it, writer));
            sources.for_each(|step| self.failures_of(step));
        }
        let pipeline = &self.overview.rules.pipeline;
        let marked = entries.iter().filter(|it| it.entry.is_marked());
        let marked = marked.map(|it| &it.name).filter(|it| pipeline.counts(rule, &self.path, it));
        let marked = Vec::from_iter(marked);
        if let Some(first) = marked.first() {
            self.leads.push(self.path.join(first));
            self.say(format!("it has incomplete members: {}", text::some_of(marked)));
        }
    }

    pub(super) fn directory(&mut self, info: &DirInfo, entries: &[Listed]) {
        let (shown, tally) = (paths::show(&self.path), info.tally);
        if let Some(head) = info.head() {
            return self.store(head);
        } else if let Some(top) = self.overview.rules.pipeline.store_top(&self.path).map(Name::from)
            && info.store().is_some()
        {
            self.say(format!("{shown} is a folder in the store {}", paths::show(&top)));
            return self.leads.push(top);
        }
        let Some(rule) = self.overview.rules.pipeline.dir_rule(&self.path) else {
            let names = text::count(entries.len(), "name");
            self.say(format!("{shown} is a directory with no rule; it has {names}"));
            let pipeline = &self.overview.rules.pipeline;
            let end = |step| {
                let end = pipeline.end_of_listing(step, &self.path)?;
                Some(format!("a listing by step {} waits for its inputs. {end}", text::safe(step)))
            };
            let ends = Vec::from_iter(pipeline.step_names().into_iter().filter_map(end).take(FEW));
            return self.lines.extend(ends);
        };
        let wanted = match &rule.commit {
            DirCommit::Files { count, .. } => Some(info.expected_files.unwrap_or(*count)),
            DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker => None,
        };
        let others = format!("{} growing and {} failed", tally.growing, tally.failed);
        self.say(match wanted {
            _ if let Some(short) = &info.short => {
                format!("{shown} has fired short: {}", text::safe(short.mark.to_string()))
            }
            _ if info.fired => {
                format!("{shown} has fired, with {}", text::count(tally.committed, "file"))
            }
            Some(wanted) if wanted > tally.committed => {
                let lacks = wanted - tally.committed;
                format!(
                    "{shown} has not fired: it lacks {lacks} of {}, with {} committed, {others}",
                    text::count(wanted, "file"),
                    tally.committed
                )
            }
            _ => format!(
                "{shown} has not fired: it has {}, {others}",
                text::count(tally.committed, "committed file")
            ),
        });
        self.say(format!("rule {rule}"));
        if info.fired {
            return self.flaws_of_fired(info, rule, entries);
        }
        let present = tally.committed + tally.growing + tally.failed;
        if rule.commit == DirCommit::Exit || wanted.is_some_and(|wanted| wanted > present) {
            self.writer_step(rule.writer.as_deref());
        }
        if let DirCommit::After(others) = &rule.commit {
            self.leads
                .extend(others.iter().map(|other| other.expand(&rule.path, &self.path)[..].into()));
        }
        self.members(rule, entries);
        let sound = tally.committed + tally.growing;
        if info.work.held_for.is_some() {
            self.say("a failed file has been taken out of it, a failed task has left a link or a folder in it, or a task has changed it after its flag or its step's end, so it waits until that file is back or that task has succeeded".to_string());
            self.remedy(format!(
                "to go on without that file: weir expect {} --files {sound}",
                self.word()
            ));
        }
        if wanted.is_some_and(|wanted| wanted > sound) && sound > 0 {
            let first = if tally.failed > 0 { "delete the failed files, and then " } else { "" };
            self.remedy(format!(
                "to go on without the rest, {first}lower the count: weir expect {} --files {sound}",
                self.word()
            ));
        }
    }

    fn store(&mut self, head: &Head) {
        let shown = paths::show(&self.path);
        let rule = self.overview.rules.pipeline.dir_rule(&self.path);
        self.say(match &head.state {
            State::Committed(sum) => {
                format!("{shown} is a committed store of {}", text::size(sum.bytes))
            }
            State::Freed(_) => format!("{shown} is a store that its `keep` rule has freed"),
            State::Failed(failure) => format!(
                "{shown} is a store that failed at {}: {}",
                text::moment(failure.at_ns),
                text::safe(&failure.cause)
            ),
            State::Growing if head.is_unclaimed() => {
                format!("{shown} is a store in which no task of its writer step has written yet")
            }
            State::Growing => format!("{shown} is a store that is still being written"),
        });
        rule.inspect(|rule| self.say(format!("rule {rule}")));
        self.lack(head.incomplete.as_ref());
        if let State::Failed(_) = head.state {
            self.failure_of(head.author);
        }
        let word = self.word();
        match &head.state {
            State::Failed(_) if head.version > 0 => {
                self.remedy(format!("to put its last version back: weir salvage --restore {word}"))
            }
            State::Failed(_) => {
                self.remedy(format!("to take what survives of it: weir accept {word}"))
            }
            State::Growing if head.version == 0 => {
                self.writer_step(rule.and_then(|rule| rule.writer.as_deref()))
            }
            _ => {}
        }
    }

    /// Names the members that hold the directory back. Failed ones are grouped by cause.
    fn members(&mut self, rule: &DirRule, entries: &[Listed]) {
        let mut growing = Vec::new();
        let mut failed: BTreeMap<&str, (&Failure, Vec<&Name>)> = BTreeMap::new();
        for listed in entries
            .iter()
            .filter(|listed| self.overview.rules.pipeline.counts(rule, &self.path, &listed.name))
        {
            match listed.entry.member().map(|member| &member.state) {
                Some(State::Growing) => growing.push(self.path.join(&listed.name)),
                Some(State::Failed(failure)) => failed
                    .entry(&failure.cause)
                    .or_insert((failure, Vec::new()))
                    .1
                    .push(&listed.name),
                _ => {}
            }
        }
        for (failure, names) in failed.values().take(2 * FEW) {
            self.leads.push(self.path.join(names[0]));
            self.say(format!(
                "{} failed at {}: {}",
                text::some_of(names),
                text::moment(failure.at_ns),
                failure.cause
            ));
        }
        self.leads.extend(growing.into_iter().take(FEW));
    }
}
