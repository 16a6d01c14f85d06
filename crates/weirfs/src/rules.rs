//! Reading a pipeline file, for every command.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use miette::Report;
use weir_core::Racks;
use weir_net::{Cluster, NodeSpec};
use weir_rules::{FileRule, Pipeline};

use crate::paths::Mounts;
use crate::shared_disk::with_limit;
use crate::text;

/// The rules in `file` as servers take them: TOML, with each `save_to` made absolute.
///
/// Each folder gets one spelling, since the saver keeps order only among the debts that have the same.
/// The folders that the rules of `in_use` name already are left to its saver.
pub fn for_servers(
    file: &Path,
    dir: &Path,
    mounts: &Mounts,
    in_use: Option<&Cluster>,
) -> Result<String> {
    let mut pipeline = read(file, mounts)?;
    let is_alone = pipeline.targets().len() == 1;
    let (mut folders, mut spellings) = (HashMap::new(), HashMap::new());
    for save_to in pipeline.files.iter_mut().filter_map(|rule| rule.save_to.as_mut()) {
        let absolute = std::path::absolute(&save_to).context("cannot tell where save_to is")?;
        // A folder that hangs is known by its name alone.
        let folder = folders.entry(absolute.clone()).or_insert_with(|| {
            let real = (!is_alone).then(|| real_folder(absolute.clone()));
            real.flatten().unwrap_or(absolute.clone())
        });
        let absolute = spellings.entry(folder.clone()).or_insert(absolute);
        *save_to = absolute.to_str().context("the path of save_to must be UTF-8")?.to_owned();
    }
    let held = in_use.and_then(|it| Pipeline::reread(&it.rules).ok()).unwrap_or_default();
    let new = &pipeline.targets() - &held.targets();
    new.into_iter().try_for_each(|save_to| refuse_bare(save_to.into(), dir))?;
    Ok(pipeline.to_toml())
}

/// The saver would only wait, which a script might not learn before its night's end. Another process looks first, as
/// for [`real_folder`], and prints something only if the nearest folder that exists is empty. A disk that
/// the host lists is known to be coming.
fn refuse_bare(save_to: PathBuf, dir: &Path) -> Result<()> {
    let mut find = Command::new("find");
    find.arg("-H").args(save_to.ancestors()).args([
        "-maxdepth",
        "0",
        "-empty",
        "-printf",
        "%p",
        ",",
        "-quit",
    ]);
    // The cluster's own folder, `dir`, may be about to be made there.
    let dir = std::path::absolute(dir)?;
    let stays_empty =
        |folder: &[u8]| !folder.is_empty() && !dir.starts_with(OsStr::from_bytes(folder));
    if with_limit(move |_| find.output()).is_ok_and(|found| stays_empty(&found.stdout))
        && weir_node::check_is_mounted(&save_to).is_ok()
    {
        let checked = weir_node::check_is_not_bare(&save_to, i64::MAX);
        checked.with_context(|| format!("cannot save to {}", text::path(&save_to)))?;
    }
    Ok(())
}

/// Another process follows the links, since one with a thread in a disk that hangs may be unable to end.
fn real_folder(path: PathBuf) -> Option<PathBuf> {
    let found = with_limit(|_| Command::new("realpath").args(["-mz", "--"]).arg(path).output());
    Some(OsStr::from_bytes(found.ok()?.stdout.strip_suffix(b"\0")?).into())
}

/// The first few lines to change in `rules`, which an earlier release has stored in a cluster's folder.
pub fn outdated(rules: &str) -> impl Iterator<Item = String> + use<> {
    const SHOWN: usize = 10;
    let refusals = Pipeline::refusals("pipeline.toml", rules).into_iter().take(SHOWN);
    refusals
        .map(|refusal| format!("a stored rule needs a change, and then `weir apply`: {refusal}"))
}

/// What the operator of a cluster that an earlier release has founded must know of its `rules`. Those releases let
/// folders be made under any, and only the programs know which of them match one.
pub fn folders_warning(rules: &str) -> Option<String> {
    const SHOWN: usize = 50;
    let pipeline = Pipeline::reread(rules).ok()?;
    let line = |rule: &FileRule| format!("\n  \"{}\": {}", rule.path, rule.declarations());
    let mut rules = pipeline.undeclared_rules();
    let mut lines = String::from_iter(rules.by_ref().take(SHOWN).map(line));
    if let more @ 1.. = rules.count() {
        lines += &format!("\n  and {more} more");
    }
    (!lines.is_empty()).then(|| {
        format!(
            "WARNING: an earlier release founded this cluster, and since 0.12.0 NO FOLDER CAN BE MADE where these \
             rules match. `mkdir` there gives EPERM and fails its task. Before the next night, change each \
             that your programs' folders match, and run `weir apply`. One that matches only files needs nothing.{lines}"
        )
    })
}

/// Reads a pipeline file, and shows its mistakes and warnings with their lines.
pub fn read(file: &Path, mounts: &Mounts) -> Result<Pipeline> {
    let shown = text::path(file);
    let contents = std::fs::read_to_string(file)
        .with_context(|| format!("cannot read the pipeline file {shown}"))?;
    // Wrapped lines would split a message that a script looks for.
    let _ = miette::set_hook(Box::new(|_| {
        Box::new(miette::MietteHandlerOpts::new().wrap_lines(false).build())
    }));
    match Pipeline::check_for(&file.to_string_lossy(), &contents, &|path| mounts.below(path)) {
        Ok((pipeline, warnings)) => {
            warnings.into_iter().for_each(|warning| eprintln!("{:?}", Report::new(warning)));
            Ok(pipeline)
        }
        Err(invalid) => {
            eprintln!("{:?}", Report::new(invalid));
            bail!("{shown} is not a valid pipeline file")
        }
    }
}

/// Refuses nodes that cannot give `rules` the copies that they ask for. Once there is a catalog, it
/// checks new rules itself.
pub fn check_nodes(rules: &str, nodes: &[NodeSpec], shards: u16) -> Result<()> {
    let copies = Pipeline::reread(rules).map(|it| it.most_copies()).unwrap_or_default();
    let ids = Vec::from_iter(nodes.iter().map(|node| node.id));
    let racks =
        Racks::new(nodes.iter().map(|it| (it.id, it.rack.as_deref())), |id| !ids.contains(&id));
    racks.check_copies(copies, shards.into(), &ids).map_err(anyhow::Error::msg)
}
