//! Reads weir's own format. Each rule is checked by itself here; `lint` compares them.

use std::time::Duration;

use crate::document::{Node, Table, Value, suggest};
use crate::finding::Fault;
use crate::pipeline::MAX_RULES;
use crate::size::parse_exact_size;
use crate::{
    AtLeast, Copies, DirCommit, DirRule, Draft, FileCommit, FileRule, Keep, Pattern, Retry, Short,
    Signal, Step, Stream, Template,
};

const FILE_KEYS: &[&str] = &[
    "path",
    "writer",
    "readers",
    "commit",
    "stream",
    "poll",
    "await_folders",
    "short_reads",
    "read_only",
    "diagnostic",
    "keep",
    "save_to",
    "separate",
    "copies",
    "wait_limit",
];
const DIR_KEYS: &[&str] = &[
    "path",
    "writer",
    "readers",
    "commit",
    "stream",
    "await_folders",
    "wait_limit",
    "at_least",
    "deadline",
    "store",
    "keep",
    "save_to",
    "copies",
];
/// Those that a directory rule has only for stores.
pub(crate) const STORE_KEYS: [&str; 3] = ["keep", "save_to", "copies"];
const QUOTED_FLAGS: &[&str] = &["true", "false", "yes", "no"];
const MAX_STEP_NAME_BYTES: usize = 255;
/// Far longer than any run, and short enough to add to any clock's reading.
const MAX_WAIT_LIMIT: Duration = Duration::from_secs(3650 * 24 * 3600);

pub(crate) fn read(text: &str) -> Result<Draft, Fault> {
    let root = Node::from_toml(text)?;
    let root = root.table("a pipeline file", &["steps", "files", "directories"])?;
    let mut draft = Draft::default();
    for entry in root.read("steps", Node::entries)?.unwrap_or_default() {
        check_step_name(&entry.key).map_err(|why| Fault::new(&entry.key_span, why))?;
        draft.pipeline.steps.insert(entry.key.clone(), step(&entry.node)?);
        draft.step_spans.insert(entry.key.clone(), entry.key_span.clone());
    }
    for node in rules(&root, "files")? {
        let table = node.table("a file rule", FILE_KEYS)?;
        draft.pipeline.files.push(file_rule(&table)?);
        draft.file_spans.push(table.require("path")?.span.clone());
    }
    let mut stores = 0;
    for node in rules(&root, "directories")? {
        let table = node.table("a directory rule", DIR_KEYS)?;
        let (rule, span) = (dir_rule(&table)?, &table.require("path")?.span);
        if rule.is_store {
            let whole = file_keys(&table, rule.path.clone(), FileCommit::Exit.into())?;
            draft.pipeline.files.insert(stores, FileRule { is_store: true, ..whole });
            draft.file_spans.insert(stores, span.clone());
            stores += 1;
        }
        draft.pipeline.directories.push(rule);
        draft.dir_spans.push(span.clone());
    }
    draft.warnings = crate::slips::find(&draft);
    Ok(draft)
}

fn step(node: &Node) -> Result<Step, Fault> {
    let table = node.table(
        "a step",
        &[
            "tasks",
            "handles_errors",
            "interrupts",
            "retry",
            "sink",
            "attempts",
            "speculate",
            "raw_closes",
            "time_limit",
        ],
    )?;
    let signals = |node: &Node| node.one_or_many().iter().map(signal).collect();
    Ok(Step {
        tasks: table.read("tasks", Node::count)?,
        handles_errors: table.read("handles_errors", Node::flag)?.unwrap_or_default(),
        interrupts: table.read("interrupts", signals)?.unwrap_or_default(),
        retry: table.read("retry", retry)?.unwrap_or_default(),
        sink: table.read("sink", Node::flag)?.unwrap_or_default(),
        attempts: table.read("attempts", Node::count)?,
        speculate: table.read("speculate", Node::flag)?,
        raw_closes: table.read("raw_closes", Node::flag)?,
        time_limit: table.read("time_limit", wait_limit)?,
    })
}

fn retry(node: &Node) -> Result<Retry, Fault> {
    match &node.value {
        Value::Text(word) if word == "as-is" => Ok(Retry::AsIs),
        Value::Text(word) if word == "clean" => Ok(Retry::Clean),
        _ => Err(node.expected("\"clean\" or \"as-is\"")),
    }
}

/// Numbers differ between processors, so only names are taken.
fn signal(node: &Node) -> Result<Signal, Fault> {
    let Value::Text(text) = &node.value else {
        return Err(node.expected("a signal's name in quotes, such as \"ALRM\""));
    };
    let name = text.trim().to_uppercase();
    let name = name.trim_start_matches("SIG");
    format!("SIG{name}").parse().map_err(|_| {
        let known: Vec<_> = Signal::iterator().map(|signal| &signal.as_str()[3..]).collect();
        node.fault(format!("{text:?} is not a signal; {}", suggest(name, &known)))
    })
}

fn rules<'n>(root: &Table<'n>, key: &str) -> Result<&'n [Node], Fault> {
    match root.get(key) {
        None => Ok(&[]),
        Some(Node { value: Value::List(items), .. }) => match items.get(MAX_RULES) {
            Some(extra) => {
                Err(extra.fault(format!("there are over {MAX_RULES} rules; use wildcards")))
            }
            None => Ok(items),
        },
        Some(other) => {
            Err(other.fault(format!("start each rule with [[{key}]], in double brackets")))
        }
    }
}

fn file_rule(table: &Table) -> Result<FileRule, Fault> {
    let path_node = table.require("path")?;
    let path = rule_path(path_node)?;
    if path.is_root() || path_node.text()?.ends_with('/') {
        return Err(path_node.fault(format!(
            "\"{path}\" is a directory; write \"{path}/*\" for the files in it, or use [[directories]]"
        )));
    }
    let commit = table.read("commit", |node| file_commit(node, &path))?;
    file_keys(table, path, commit)
}

/// Reads the keys that a store has in common with a file.
fn file_keys(table: &Table, path: Pattern, commit: Option<FileCommit>) -> Result<FileRule, Fault> {
    let readers = table.read("readers", step_names)?.unwrap_or_default();
    let (keep, any_version) =
        table.read("keep", |node| keep(node, &path, &readers))?.unwrap_or_default();
    Ok(FileRule {
        writer: table.read("writer", step_name)?,
        commit_is_default: commit.is_none(),
        commit: commit.unwrap_or_default(),
        stream: table.read("stream", |node| stream(node, &readers))?.unwrap_or_default(),
        poll: table.read("poll", |node| poll(node, &readers))?.unwrap_or_default(),
        short_reads: table.read("short_reads", Node::flag)?.unwrap_or_default(),
        read_only: table.read("read_only", Node::flag)?.unwrap_or_default(),
        diagnostic: table.read("diagnostic", Node::flag)?.unwrap_or_default(),
        keep,
        any_version,
        copies: table.read("copies", copies)?.unwrap_or_default(),
        save_to: table.read("save_to", save_to)?,
        separate: table.read("separate", Node::flag)?.unwrap_or_default(),
        await_folders: table.read("await_folders", Node::flag)?.unwrap_or(true),
        wait_limit: table.read("wait_limit", wait_limit)?,
        is_store: false,
        path,
        readers,
    })
}

fn copies(node: &Node) -> Result<Copies, Fault> {
    match node.count::<u8>() {
        Ok(2) => Ok(Copies::Two),
        Ok(3) => Ok(Copies::Three),
        _ => Err(node.expected("2 or 3")),
    }
}

fn dir_rule(table: &Table) -> Result<DirRule, Fault> {
    let path = rule_path(table.require("path")?)?;
    let writer = table.read("writer", step_name)?;
    let readers = table.read("readers", step_names)?.unwrap_or_default();
    let commit_node = table.require("commit")?;
    let commit = dir_commit(commit_node, &path)?;
    if commit == DirCommit::Exit && writer.is_none() {
        return Err(commit_node
            .fault("\"exit\" waits for the writer step, and this rule has none; add \"writer\""));
    }
    let mut rule = DirRule {
        short: None,
        is_store: table.read("store", Node::flag)?.unwrap_or_default(),
        stream: table.read("stream", |node| stream(node, &readers))?.unwrap_or_default(),
        await_folders: table.read("await_folders", Node::flag)?.unwrap_or(true),
        wait_limit: table.read("wait_limit", wait_limit)?,
        path,
        writer,
        readers,
        commit,
    };
    check_store(table, &rule)?;
    rule.short = short(table, &rule)?;
    Ok(rule)
}

fn check_store(table: &Table, rule: &DirRule) -> Result<(), Fault> {
    let refuse = |key: &str, why: &str| table.get(key).map_or(Ok(()), |it| Err(it.fault(why)));
    if !rule.is_store {
        let why =
            "that is for a folder which is one thing; add store = true, or put it on a file rule";
        STORE_KEYS.iter().try_for_each(|key| refuse(key, why))?;
        return match rule.commit {
            DirCommit::Maker => refuse("commit", "only a store has one maker; add store = true"),
            _ => Ok(()),
        };
    }
    if rule.path.is_root() || rule.path.last_name() == "**" {
        refuse("path", "a store needs a name of its own, such as \"cal/*.ms\"")?;
    }
    if rule.writer.is_none() {
        refuse("store", "a store is made by the tasks of one step; add \"writer\"")?;
    }
    if rule.stream != Stream::Off {
        refuse("stream", "a store is read only once it has committed; remove \"stream\"")?;
    }
    refuse("at_least", "a store is whole or has failed; put this on the directory above it")
}

fn short(table: &Table, rule: &DirRule) -> Result<Option<Short>, Fault> {
    let (node, deadline) = match (table.get("at_least"), table.get("deadline")) {
        (None, None) => return Ok(None),
        (Some(node), None) => {
            return Err(node.fault("say how long the others may take, as in deadline = \"30s\""));
        }
        (None, Some(node)) => {
            return Err(node.fault("say how many files are enough, as in at_least = \"95%\""));
        }
        (Some(node), Some(deadline)) => (node, wait_limit(deadline)?),
    };
    let at_least = match &node.value {
        Value::Text(text) => AtLeast::share(text).ok_or_else(|| {
            node.expected("a count without quotes, or a share from \"0.01%\" to \"100%\"")
        })?,
        _ => AtLeast::Files(node.count()?),
    };
    let problem: String = match (&rule.commit, at_least) {
        (DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker, _) => {
            "\"at_least\" is part of a count, so it needs commit = { files = N }".into()
        }
        (DirCommit::Files { count, .. }, AtLeast::Files(least)) if least > *count => {
            format!("that is more than the {count} that this rule waits for")
        }
        _ if rule.stream != Stream::Off => {
            "a streamed listing could give a name that is later left out; remove \"stream\" from this rule"
                .into()
        }
        _ if rule.writer.as_ref().is_some_and(|writer| rule.is_reader(writer)) => {
            "late files are hidden from readers, so the writer cannot be among them".into()
        }
        _ => return Ok(Some(Short { at_least, deadline })),
    };
    Err(node.fault(problem))
}

fn rule_path(node: &Node) -> Result<Pattern, Fault> {
    let path = pattern(node)?;
    if path.is_negated() {
        return Err(node.fault(
            "a path cannot start with \"!\"; give the exceptions a rule of their own, above",
        ));
    }
    Ok(path)
}

fn pattern(node: &Node) -> Result<Pattern, Fault> {
    let text = node.text()?;
    Pattern::new(text).map_err(|why| node.fault(format!("{text:?} cannot be used: {why}")))
}

fn template(node: &Node, path: &Pattern) -> Result<Template, Fault> {
    let text = node.text()?;
    let template =
        Template::new(text).map_err(|why| node.fault(format!("{text:?} cannot be used: {why}")))?;
    let (wanted, present) = (template.highest_wildcard(), path.wildcards());
    if wanted > present {
        let plural = if present == 1 { "" } else { "s" };
        return Err(node.fault(format!(
            "there is no {{{wanted}}}: \"{path}\" has {present} wildcard{plural}"
        )));
    }
    Ok(template)
}

fn after(node: &Node, path: &Pattern) -> Result<Vec<Template>, Fault> {
    match node.one_or_many() {
        [] => Err(node.fault("\"after\" needs at least one path")),
        items => items.iter().map(|item| template(item, path)).collect(),
    }
}

fn check_step_name(name: &str) -> Result<(), String> {
    let why = if name.is_empty() || name.len() > MAX_STEP_NAME_BYTES {
        &format!("it must have 1 to {MAX_STEP_NAME_BYTES} bytes")
    } else if name.trim() != name {
        "it starts or ends with a space"
    } else if name.contains(char::is_control) {
        "it holds a control character"
    } else if name.contains(',') {
        "it holds a comma; list several steps as [\"a\", \"b\"]"
    } else {
        return Ok(());
    };
    Err(format!("{name:?} cannot name a step: {why}"))
}

pub(crate) fn step_name(node: &Node) -> Result<String, Fault> {
    let Value::Text(name) = &node.value else {
        return Err(node.expected("one step's name in quotes"));
    };
    check_step_name(name).map_err(|why| node.fault(why))?;
    Ok(name.clone())
}

fn step_names(node: &Node) -> Result<Vec<String>, Fault> {
    let mut names = Vec::new();
    for item in node.one_or_many() {
        let name = step_name(item)?;
        if !names.contains(&name) {
            names.push(name);
        }
    }
    Ok(names)
}

/// The fault of a string that is none of `words`. `keys` are the forms that need a table.
fn unknown_word(node: &Node, what: &str, word: &str, words: &[&str], keys: &[&str]) -> Fault {
    let fix = if keys.contains(&word) {
        format!("it needs a value, as in {{ {word} = … }}")
    } else {
        let tables: Vec<String> = keys.iter().map(|key| format!("{{ {key} = … }}")).collect();
        let tables = tables.iter().map(String::as_str);
        suggest(word, &words.iter().copied().chain(tables).collect::<Vec<_>>())
    };
    node.fault(format!("{what} cannot be {word:?}; {fix}"))
}

fn file_commit(node: &Node, path: &Pattern) -> Result<FileCommit, Fault> {
    const WHAT: &str = "a file's commit";
    const KEYS: &[&str] = &["closes", "bytes", "after"];
    match &node.value {
        Value::Text(word) if word == "close" => Ok(FileCommit::Close),
        Value::Text(word) if word == "exit" => Ok(FileCommit::Exit),
        Value::Text(word) => Err(unknown_word(node, WHAT, word, &["close", "exit"], KEYS)),
        Value::Table(_) => {
            let table = node.table(WHAT, KEYS)?;
            match (table.get("closes"), table.get("bytes"), table.get("after")) {
                (Some(closes), None, None) => closes.count().map(FileCommit::Closes),
                (None, Some(size), None) => bytes(size).map(FileCommit::Bytes),
                (None, None, Some(paths)) => after(paths, path).map(FileCommit::After),
                _ => {
                    Err(node.fault("a file's commit takes exactly one of closes, bytes and after"))
                }
            }
        }
        _ => Err(node.expected("\"close\", \"exit\" or a table such as { bytes = \"150 MB\" }")),
    }
}

fn bytes(node: &Node) -> Result<u64, Fault> {
    let Value::Text(text) = &node.value else {
        return node.count();
    };
    match parse_exact_size(text).map_err(|why| node.fault(why.to_string()))? {
        size if size > 0 && i64::try_from(size).is_ok() => Ok(size),
        _ => Err(node.expected("a size of at least 1 byte, and below 2^63")),
    }
}

fn dir_commit(node: &Node, path: &Pattern) -> Result<DirCommit, Fault> {
    const WHAT: &str = "a directory's commit";
    match &node.value {
        Value::Text(word) if word == "exit" => Ok(DirCommit::Exit),
        Value::Text(word) if word == "maker" => Ok(DirCommit::Maker),
        Value::Text(word) => {
            Err(unknown_word(node, WHAT, word, &["exit", "maker"], &["files", "after"]))
        }
        Value::Table(_) => {
            let table = node.table(WHAT, &["files", "matching", "after"])?;
            match (table.get("files"), table.get("matching"), table.get("after")) {
                (Some(count), names, None) => Ok(DirCommit::Files {
                    count: count.count()?,
                    matching: names.map(matching).transpose()?,
                }),
                (None, None, Some(paths)) => after(paths, path).map(DirCommit::After),
                _ => Err(node.fault(
                    "a directory's commit takes files, with or without matching, or else after",
                )),
            }
        }
        _ => Err(node.expected("\"exit\" or a table such as { files = 1600 }")),
    }
}

fn matching(node: &Node) -> Result<Pattern, Fault> {
    let names = pattern(node)?;
    if names.is_root() || names.as_str().contains('/') {
        return Err(
            node.expected("a pattern for names directly in the directory, such as \"*.vis\"")
        );
    }
    Ok(names)
}

fn stream(node: &Node, readers: &[String]) -> Result<Stream, Fault> {
    if let Value::Bool(flag) = node.value {
        return Ok(if flag { Stream::All } else { Stream::Off });
    }
    for item in node.one_or_many() {
        match &item.value {
            Value::Text(name) if readers.contains(name) => {}
            Value::Text(name) if !QUOTED_FLAGS.contains(&name.as_str()) => {
                let known: Vec<&str> = readers.iter().map(String::as_str).collect();
                let fix =
                    if known.is_empty() { "it has none".into() } else { suggest(name, &known) };
                return Err(
                    item.fault(format!("{name:?} is not one of this rule's readers; {fix}"))
                );
            }
            _ => return Err(item.expected("true or false without quotes, or a list of readers")),
        }
    }
    let steps = step_names(node)?;
    Ok(if steps.is_empty() { Stream::Off } else { Stream::Only(steps) })
}

fn poll(node: &Node, readers: &[String]) -> Result<Vec<String>, Fault> {
    match &node.value {
        Value::Bool(false) => Ok(Vec::new()),
        Value::Bool(true) if readers.is_empty() => {
            Err(node.fault("true stands for this rule's readers, and it has none; name the steps"))
        }
        Value::Bool(true) => Ok(readers.into()),
        Value::Text(word) if QUOTED_FLAGS.contains(&word.as_str()) => {
            Err(node.expected("true or false without quotes, or a list of steps"))
        }
        _ => step_names(node),
    }
}

/// With its `any_version`.
fn keep(node: &Node, path: &Pattern, readers: &[String]) -> Result<(Keep, bool), Fault> {
    match &node.value {
        Value::Text(word) => match word.as_str() {
            "until-deleted" => Ok((Keep::UntilDeleted, false)),
            "until-read" if readers.is_empty() => Err(node.fault(
                "with no readers, \"until-read\" would free each file unread; add \"readers\"",
            )),
            "until-read" => Ok((Keep::UntilRead, false)),
            _ => {
                Err(unknown_word(node, "keep", word, &["until-deleted", "until-read"], &["until"]))
            }
        },
        Value::Table(_) => {
            let table = node.table("keep", &["until", "any_version"])?;
            let until = template(table.require("until")?, path)?;
            Ok((Keep::Until(until), table.read("any_version", Node::flag)?.unwrap_or_default()))
        }
        _ => Err(node.expected("\"until-deleted\", \"until-read\" or { until = \"PATH\" }")),
    }
}

fn save_to(node: &Node) -> Result<String, Fault> {
    match node.text()? {
        dir if dir.is_empty() || dir.contains('\0') => Err(node.expected("a directory's path")),
        dir if dir.starts_with(['~', '$']) || dir.contains("${") => {
            Err(node.fault("~ and variables are not expanded; write the directory in full"))
        }
        dir => Ok(dir.into()),
    }
}

fn wait_limit(node: &Node) -> Result<Duration, Fault> {
    let limit = match &node.value {
        Value::Integer(seconds) => u64::try_from(*seconds).ok().map(Duration::from_secs),
        Value::Float(seconds) => Duration::try_from_secs_f64(*seconds).ok(),
        // A capital M is months to the library, and minutes to the person who typed it.
        Value::Text(text) => match text.trim().parse() {
            Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
            Err(_) => humantime::parse_duration(&text.to_lowercase()).ok(),
        },
        _ => None,
    };
    (limit.filter(|limit| !limit.is_zero() && *limit <= MAX_WAIT_LIMIT)).ok_or_else(|| {
        node.expected("a time such as \"90s\" or \"1h 30m\", above zero and up to ten years")
    })
}
