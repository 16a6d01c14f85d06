//! Reads a CAPIO-CL document as a list of statements about paths.

use std::collections::BTreeMap;

use super::glob::Glob;
use crate::document::{Node, Table, Value, suggest};
use crate::finding::{Fault, Span};
use crate::pipeline::MAX_RULES;
use crate::read_toml::step_name;
use crate::{BelowMount, FileCommit, Template};

/// The manual spells `home_node_policy` and `files_deps`; the schema has the other spellings.
const ROOT_KEYS: &[&str] = &[
    "name",
    "version",
    "configuration",
    "aliases",
    "IO_Graph",
    "permanent",
    "exclude",
    "storage",
    "home_node_policies",
    "home_node_policy",
];
const STREAMING_KEYS: &[&str] =
    &["name", "dirname", "committed", "mode", "file_deps", "files_deps", "n_files"];
/// A file is usually named by its writer, a reader, a streaming rule and little else.
const MAX_MENTIONS: usize = 10 * MAX_RULES;

#[derive(Default)]
pub(super) struct Workflow {
    pub statements: Vec<Statement>,
    pub warnings: Vec<Fault>,
}

pub(super) struct Statement {
    pub mention: Mention,
    pub claim: Claim,
}

/// A name or pattern, and where it was written.
#[derive(Clone)]
pub(super) struct Mention {
    pub glob: Glob,
    pub span: Span,
    pub trailing_slash: bool,
    /// How long it is, as written below the mount. The longest that matches a path decides.
    pub length: usize,
}

#[derive(Clone)]
pub(super) enum Claim {
    WrittenBy(String),
    ReadBy(String),
    File(Streaming),
    Directory(Streaming),
    Permanent,
    Excluded,
}

/// An entry of a module's `streaming`.
#[derive(Clone, PartialEq)]
pub(super) struct Streaming {
    pub module: String,
    pub commit: FileCommit,
    pub n_files: Option<u64>,
    pub no_update: bool,
}

struct Reader<'n> {
    below_mount: BelowMount<'n>,
    aliases: BTreeMap<&'n str, &'n [Node]>,
    mentions: usize,
    workflow: Workflow,
}

pub(super) fn read(root: &Node, below_mount: BelowMount) -> Result<Workflow, Fault> {
    let table = root.table("a CAPIO-CL file", ROOT_KEYS)?;
    table.read("version", version)?;
    table.require("name")?.text()?;
    let mut reader = Reader {
        below_mount,
        aliases: BTreeMap::new(),
        mentions: 0,
        workflow: Workflow::default(),
    };
    for node in table.list("aliases")? {
        let alias = node.table("an alias", &["group_name", "files"])?;
        let name = alias.require("group_name")?;
        if reader.aliases.insert(name.text()?, strings(alias.require("files")?)?).is_some() {
            return Err(name.fault("another alias has this name"));
        }
    }
    let modules = table.require("IO_Graph")?.list()?;
    let mut any_output = false;
    for module in modules {
        any_output |= reader.module(module)?;
    }
    if let (Some(first), false) = (modules.first(), any_output) {
        return Err(
            first.fault("no module has an \"output_stream\", so there is nothing to wait for")
        );
    }
    reader.state(table.list("permanent")?, &Claim::Permanent)?;
    reader.state(table.list("exclude")?, &Claim::Excluded)?;
    reader.hints(&table)?;
    Ok(reader.workflow)
}

fn version(node: &Node) -> Result<(), Fault> {
    match &node.value {
        Value::Integer(1) | Value::Float(1.0 | 1.1) => Ok(()),
        Value::Text(text) if matches!(text.as_str(), "1" | "1.0" | "1.1") => Ok(()),
        _ => Err(node.expected("CAPIO-CL version 1.0 or 1.1")),
    }
}

fn strings(node: &Node) -> Result<&[Node], Fault> {
    let items = node.list()?;
    items.iter().try_for_each(|item| item.text().map(drop))?;
    Ok(items)
}

impl<'n> Reader<'n> {
    fn warn(&mut self, node: &Node, message: impl AsRef<str>) {
        self.workflow.warnings.push(node.fault(message));
    }

    /// The names that `name` stands for, with the nodes that they were written at.
    fn expand<'a>(
        &mut self,
        name: &'a str,
        node: &'a Node,
    ) -> Result<Vec<(&'a str, &'a Node)>, Fault>
    where
        'n: 'a,
    {
        let mut names = Vec::new();
        let mut pending = vec![(name, node, 0)];
        while let Some((name, node, depth)) = pending.pop() {
            self.mentions += 1;
            if self.mentions > MAX_MENTIONS {
                return Err(
                    node.fault(format!("files are named over {MAX_MENTIONS} times; use wildcards"))
                );
            }
            let Some(members) = self.aliases.get(name) else {
                names.push((name, node));
                continue;
            };
            if depth > self.aliases.len() {
                return Err(node.fault(format!("the alias {name:?} holds itself")));
            }
            for member in members.iter().rev() {
                match member.text()? {
                    // An alias may be named after a directory that is in it.
                    same if same == name => names.push((same, member)),
                    other => pending.push((other, member, depth + 1)),
                }
            }
        }
        Ok(names)
    }

    /// `name` from the top of the mount, unless it lies elsewhere.
    fn inside(&self, name: &str) -> Option<String> {
        if !name.starts_with('/') {
            return Some(name.into());
        }
        (self.below_mount)(name).map(|rest| format!("./{rest}"))
    }

    fn state(&mut self, items: &[Node], claim: &Claim) -> Result<(), Fault> {
        for item in items {
            for (name, node) in self.expand(item.text()?, item)? {
                let Some(inside) = self.inside(name) else {
                    self.warn(node, format!("{name:?} is outside the cluster's mounts, so it gets no rule and nobody waits for it; write it relative to the mount"));
                    continue;
                };
                let mention = Mention {
                    glob: glob(&inside, node)?,
                    length: inside.trim_start_matches("./").len(),
                    span: node.span.clone(),
                    trailing_slash: name.ends_with('/'),
                };
                self.workflow.statements.push(Statement { mention, claim: claim.clone() });
            }
        }
        Ok(())
    }

    /// Reads one module, and says whether it has an `output_stream`.
    fn module(&mut self, node: &Node) -> Result<bool, Fault> {
        let table =
            node.table("a module", &["name", "input_stream", "output_stream", "streaming"])?;
        let name = step_name(table.require("name")?)?;
        let has_output = table.get("output_stream").is_some();
        if !has_output && table.get("input_stream").is_none() {
            return Err(node.fault("a module needs \"input_stream\" or \"output_stream\""));
        }
        self.state(table.list("output_stream")?, &Claim::WrittenBy(name.clone()))?;
        self.state(table.list("input_stream")?, &Claim::ReadBy(name.clone()))?;
        for rule in table.list("streaming")? {
            self.streaming(rule, &name)?;
        }
        Ok(has_output)
    }

    fn streaming(&mut self, node: &Node, module: &str) -> Result<(), Fault> {
        let table = node.table("a streaming rule", STREAMING_KEYS)?;
        let mut rule = Streaming {
            module: module.into(),
            commit: FileCommit::Exit,
            n_files: table.read("n_files", n_files)?.flatten(),
            no_update: table.read("mode", no_update)?.unwrap_or(false),
        };
        if let Some(committed) = table.get("committed") {
            self.committed(committed, &table, &mut rule)?;
        }
        match (table.get("name"), table.get("dirname")) {
            (Some(names), None) => {
                if rule.n_files.take().is_some() {
                    self.warn(
                        names,
                        "\"n_files\" is ignored for files; use \"dirname\" for a directory",
                    );
                }
                self.state(names.list()?, &Claim::File(rule))
            }
            (None, Some(names)) => self.state(names.list()?, &Claim::Directory(rule)),
            _ => Err(node.fault("a streaming rule needs either \"name\" or \"dirname\"")),
        }
    }

    fn committed(&mut self, node: &Node, table: &Table, rule: &mut Streaming) -> Result<(), Fault> {
        let text = node.text()?;
        let (word, argument) = text.split_once(':').map_or((text, None), |(a, b)| (a, Some(b)));
        let no_count = || node.expected("a whole number from 1 up after the colon");
        let listed =
            table.get("file_deps").or(table.get("files_deps")).map_or(Ok(&[][..]), strings)?;
        match (word, argument) {
            ("on_termination", None) | ("on_file", _) => {
                if let Some(count) = table.get("n_files").filter(|_| rule.n_files.take().is_some())
                {
                    self.warn(
                        count,
                        format!("\"n_files\" is ignored under {word:?}; use \"on_n_files\""),
                    );
                }
                if word == "on_file" {
                    rule.commit = FileCommit::After(self.awaited(node, argument, listed)?);
                }
            }
            ("on_close", _) => {
                rule.commit = match argument.map_or(Ok(1), |count| count.trim().parse()) {
                    Ok(0 | 1) => FileCommit::Close,
                    Ok(count) => FileCommit::Closes(count),
                    Err(_) => return Err(no_count()),
                };
            }
            ("on_n_files" | "n_files", _) if table.get("dirname").is_none() => {
                return Err(node.fault(format!("{word:?} is for directories; use \"dirname\"")));
            }
            ("on_n_files" | "n_files", None) => {
                rule.n_files = Some(table.require("n_files")?.count()?)
            }
            ("on_n_files" | "n_files", Some(count)) => {
                let count = count.trim().parse::<u32>().ok().filter(|count| *count > 0);
                rule.n_files = Some(count.ok_or_else(no_count)?.into());
            }
            _ => {
                let fix = suggest(text, &["on_close", "on_termination", "on_file", "on_n_files"]);
                return Err(node.fault(format!("\"committed\" cannot be {text:?}; {fix}")));
            }
        }
        Ok(())
    }

    /// The files of `on_file:NAME` and of `file_deps`.
    fn awaited(
        &mut self,
        node: &Node,
        inline: Option<&str>,
        listed: &[Node],
    ) -> Result<Vec<Template>, Fault> {
        let mut names = inline.map_or(Ok(Vec::new()), |name| self.expand(name.trim(), node))?;
        for item in listed {
            names.extend(self.expand(item.text()?, item)?);
        }
        if names.is_empty() {
            return Err(node.fault("\"on_file\" needs \"file_deps\", with at least one file"));
        }
        let templates = names.into_iter().map(|(name, node)| {
            let inside = self.inside(name).ok_or_else(|| node.expected("a file in the mount"))?;
            let glob = glob(&inside, node)?;
            (Template::new(&glob.to_weir()).ok())
                .filter(|_| glob.is_literal())
                .ok_or_else(|| node.expected("the name of one file, without wildcards"))
        });
        templates.collect()
    }

    /// Checks the settings that steer CAPIO's own servers, and says that they are ignored.
    fn hints(&mut self, root: &Table) -> Result<(), Fault> {
        if let Some(node) = root.get("configuration") {
            node.text()?;
            self.warn(node, "\"configuration\" is ignored: it tunes CAPIO's own servers");
        }
        if let Some(node) = root.get("storage") {
            let storage = node.table("\"storage\"", &["memory", "fs"])?;
            let lists = [storage.read("memory", strings)?, storage.read("fs", strings)?];
            if lists.iter().flatten().any(|list| !list.is_empty()) {
                self.warn(node, "\"storage\" is ignored: weir keeps files in memory, and spills to disk when that is full");
            }
        }
        for key in ["home_node_policies", "home_node_policy"] {
            let Some(node) = root.get(key) else { continue };
            let policies = node.table("a home node policy", &["create", "hashing", "manual"])?;
            policies.read("create", strings)?;
            policies.read("hashing", strings)?;
            for manual in policies.list("manual")? {
                let manual = manual.table("a manual policy", &["name", "app_node"])?;
                strings(manual.require("name")?)?;
                manual.require("app_node")?.text()?;
            }
            self.warn(
                node,
                format!("{key:?} is ignored: a file's home is always its writer's node"),
            );
        }
        Ok(())
    }
}

fn glob(name: &str, node: &Node) -> Result<Glob, Fault> {
    Glob::new(name).map_err(|why| node.fault(format!("{name:?} cannot be used: {why}")))
}

/// CAPIO-CL's own tools write 0 for no count.
fn n_files(node: &Node) -> Result<Option<u64>, Fault> {
    if matches!(node.value, Value::Integer(0)) { Ok(None) } else { node.count().map(Some) }
}

fn no_update(node: &Node) -> Result<bool, Fault> {
    match node.text()? {
        "update" => Ok(false),
        "no_update" => Ok(true),
        other => {
            let fix = suggest(other, &["update", "no_update"]);
            Err(node.fault(format!("\"mode\" cannot be {other:?}; {fix}")))
        }
    }
}
