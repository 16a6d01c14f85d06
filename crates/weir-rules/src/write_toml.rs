//! Prints a pipeline in weir's own format, leaving out what is the default.

use std::time::Duration;

use crate::{
    Copies, DirCommit, DirRule, FileCommit, FileRule, Keep, Pattern, Pipeline, Retry, Step, Stream,
    Template,
};

/// A key, and its value as TOML unless that is the default.
type Line = (&'static str, Option<String>);

impl Pipeline {
    /// This pipeline as TOML, which [`Pipeline::parse`] reads back to an equal one.
    pub fn to_toml(&self) -> String {
        let steps = self
            .steps
            .iter()
            .map(|(name, step)| section(&format!("[steps.{}]", key(name)), step_lines(step)));
        let files = self.files.iter().filter(|rule| !rule.is_store);
        let files = files.map(|rule| section("[[files]]", file_lines(rule)));
        let directories = (self.directories.iter())
            .map(|rule| section("[[directories]]", dir_lines(rule, self.keeping_of(rule))));
        steps.chain(files).chain(directories).collect::<Vec<_>>().join("\n")
    }
}

fn section(header: &str, lines: Vec<Line>) -> String {
    let lines = lines.into_iter().filter_map(|(key, value)| Some(format!("{key} = {}\n", value?)));
    format!("{header}\n{}", lines.collect::<String>())
}

fn step_lines(step: &Step) -> Vec<Line> {
    let signals = step.interrupts.iter().map(|signal| signal.as_str());
    vec![
        ("tasks", step.tasks.map(|tasks| tasks.to_string())),
        ("handles_errors", step.handles_errors.then(|| "true".into())),
        ("interrupts", (!step.interrupts.is_empty()).then(|| list(signals))),
        ("retry", (step.retry == Retry::Clean).then(|| string("clean"))),
        ("sink", step.sink.then(|| "true".into())),
        ("attempts", step.attempts.map(|attempts| attempts.to_string())),
        ("speculate", step.speculate.map(|speculate| speculate.to_string())),
        ("raw_closes", step.raw_closes.map(|raw_closes| raw_closes.to_string())),
        time("time_limit", step.time_limit),
    ]
}

fn file_lines(rule: &FileRule) -> Vec<Line> {
    let commit = match &rule.commit {
        FileCommit::Close => string("close"),
        FileCommit::Closes(count) => format!("{{ closes = {count} }}"),
        FileCommit::Bytes(bytes) => format!("{{ bytes = {bytes} }}"),
        FileCommit::Exit => string("exit"),
        FileCommit::After(paths) => after(paths),
    };
    let keep = match &rule.keep {
        Keep::UntilDeleted => None,
        Keep::UntilRead => Some(string("until-read")),
        Keep::Until(path) => {
            let any = if rule.any_version { ", any_version = true" } else { "" };
            Some(format!("{{ until = {}{any} }}", string(path.as_str())))
        }
    };
    let commit = (!rule.commit_is_default).then_some(commit);
    let mut lines = shared_lines(&rule.path, &rule.writer, &rule.readers, commit, &rule.stream);
    lines.extend([
        ("poll", (!rule.poll.is_empty()).then(|| list(&rule.poll))),
        await_folders(rule.await_folders),
        ("short_reads", rule.short_reads.then(|| "true".into())),
        ("diagnostic", rule.diagnostic.then(|| "true".into())),
        ("read_only", rule.read_only.then(|| "true".into())),
        ("keep", keep),
        ("save_to", rule.save_to.as_deref().map(string)),
        ("separate", rule.separate.then(|| "true".into())),
        ("copies", (rule.copies != Copies::default()).then(|| rule.copies.count().to_string())),
        time("wait_limit", rule.wait_limit),
    ]);
    lines
}

fn dir_lines(rule: &DirRule, store: Option<&FileRule>) -> Vec<Line> {
    let commit = match &rule.commit {
        DirCommit::Files { count, matching } => match matching.as_ref().map(Pattern::as_str) {
            None => format!("{{ files = {count} }}"),
            Some(names) => format!("{{ files = {count}, matching = {} }}", string(names)),
        },
        DirCommit::Exit => string("exit"),
        DirCommit::After(paths) => after(paths),
        DirCommit::Maker => string("maker"),
    };
    let mut lines =
        shared_lines(&rule.path, &rule.writer, &rule.readers, Some(commit), &rule.stream);
    if let Some(crate::Short { at_least, deadline }) = rule.short {
        let at_least = match at_least {
            crate::AtLeast::Files(count) => count.to_string(),
            share => string(&share.to_string()),
        };
        let deadline = string(&humantime::format_duration(deadline).to_string());
        lines.extend([("at_least", Some(at_least)), ("deadline", Some(deadline))]);
    }
    if let Some(store) = store {
        lines.push(("store", Some("true".into())));
        let is_kept = |line: &Line| crate::read_toml::STORE_KEYS.contains(&line.0);
        lines.extend(file_lines(store).into_iter().filter(is_kept));
    }
    lines.extend([await_folders(rule.await_folders), time("wait_limit", rule.wait_limit)]);
    lines
}

fn shared_lines(
    path: &Pattern,
    writer: &Option<String>,
    readers: &[String],
    commit: Option<String>,
    stream: &Stream,
) -> Vec<Line> {
    let stream = match stream {
        Stream::Off => None,
        Stream::All => Some("true".into()),
        Stream::Only(steps) => Some(list(steps)),
    };
    vec![
        ("path", Some(string(path.as_str()))),
        ("writer", writer.as_deref().map(string)),
        ("readers", (!readers.is_empty()).then(|| list(readers))),
        ("commit", commit),
        ("stream", stream),
    ]
}

fn await_folders(awaits: bool) -> Line {
    ("await_folders", (!awaits).then(|| "false".into()))
}

fn time(key: &'static str, limit: Option<Duration>) -> Line {
    (key, limit.map(|limit| string(&humantime::format_duration(limit).to_string())))
}

fn after(paths: &[Template]) -> String {
    format!("{{ after = {} }}", list(paths.iter().map(Template::as_str)))
}

fn list(items: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| string(item.as_ref())).collect();
    format!("[{}]", items.join(", "))
}

fn key(name: &str) -> String {
    // A value may be written in a form that no key can have.
    let line = toml::Table::from_iter([(name.to_owned(), true.into())]).to_string();
    line.trim_end().trim_end_matches(" = true").to_owned()
}

fn string(text: &str) -> String {
    toml::Value::from(text).to_string()
}
