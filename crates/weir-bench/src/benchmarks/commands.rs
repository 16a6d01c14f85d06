//! What people wait for: weir's own commands, and `cp`, `ls` and `rm` on a tree of small files.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::value_parser;

use crate::report::Table;
use crate::rig::{ClusterSpec, Lab, Side, Site};

const FOLDERS: u32 = 10;
const FILES_EACH: u32 = 100;
const TREE_FILES: u32 = FOLDERS * FILES_EACH;
const FILE_BYTES: usize = 4096;
const REPEATS: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Files in the cluster when its commands are timed for the second time
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(1..))]
    files: u32,
}

pub fn run(args: &Args, lab: &Lab) -> Result<Vec<Table>> {
    let folder = lab.new_folder("trees")?;
    let (tree, saved) = (folder.join("tree"), folder.join("saved"));
    make_tree(&tree)?;
    let pipeline = format!(
        "[[files]]\npath = \"save/**\"\nseparate = true\nsave_to = {}",
        serde_json::json!(saved)
    );
    let (memory_bytes, spill_bytes) = (1 << 30, 2 << 30);
    let spec = ClusterSpec { nodes: 3, memory_bytes, spill_bytes, encrypted: true, preload: true };
    let site = Site::weir(lab, spec, &pipeline)?;
    let trees = time_trees(&site, &tree, &saved)?;

    let mut commands = Table::new("Commands", "milliseconds, on 3 nodes");
    time_commands(&site, "small", &mut commands)?;
    let copies = args.files.div_ceil(TREE_FILES).max(1);
    for copy in 1..copies {
        let to = site.mount(Side::Writers, 0).join(format!("copy{copy}"));
        lab.time(Command::new("cp").arg("-r").arg(&tree).arg(to))?;
    }
    time_commands(&site, "large", &mut commands)?;
    commands.note(format!("small is {TREE_FILES} files, and large {}", copies * TREE_FILES));
    Ok(vec![trees, commands])
}

fn make_tree(top: &Path) -> Result<()> {
    for folder in (0..FOLDERS).map(|number| top.join(number.to_string())) {
        fs::create_dir_all(&folder)?;
        for file in 0..FILES_EACH {
            let mut bytes = [0; FILE_BYTES];
            fastrand::fill(&mut bytes);
            fs::write(folder.join(file.to_string()), bytes)?;
        }
    }
    Ok(())
}

/// Leaves one copy of the tree in the cluster, at `copy0`.
fn time_trees(site: &Site, tree: &Path, saved: &Path) -> Result<Table> {
    let mut table = Table::new("Trees", format!("{TREE_FILES} files of 4 KiB, one program"));
    let mut put = |row, seconds: f64| {
        table.put(row, "ms a file", seconds * 1e3 / f64::from(TREE_FILES));
    };
    let time = |program, option, paths: &[&Path]| {
        site.lab().time(Command::new(program).arg(option).args(paths))
    };
    let [here, there] = [Side::Writers, Side::OneNode].map(|side| site.mount(side, 0));
    let (copy, back) = (there.join("copy0"), tree.with_file_name("back"));
    put("cp -r in", time("cp", "-r", &[tree, &here.join("copy0")])?);
    put("ls -lR on another node", time("ls", "-lR", &[&copy])?);
    put("cp -r out on another node", time("cp", "-r", &[&copy, &back])?);
    time("diff", "-r", &[tree, &back])?;

    let (began, save) = (Instant::now(), here.join("save"));
    time("cp", "-r", &[tree, &save])?;
    let mut unsaved: Vec<_> = (0..TREE_FILES)
        .map(|file| saved.join(format!("save/{}/{}", file / FILES_EACH, file % FILES_EACH)))
        .collect();
    site.lab().wait_until("save_to", || {
        while unsaved.pop_if(|path| path.exists()).is_some() {}
        Ok(unsaved.is_empty())
    })?;
    put("cp -r in, until save_to has it", began.elapsed().as_secs_f64());
    site.lab()
        .time(Command::new("diff").args(["-r", "-x.weir-*"]).arg(tree).arg(saved.join("save")))?;
    put("rm -r", time("rm", "-r", &[&save])?);
    ensure!(!save.exists(), "`rm -r` has left {save:?}");
    Ok(table)
}

fn time_commands(site: &Site, column: &str, table: &mut Table) -> Result<()> {
    let path = "copy0/0/0";
    let commands: [(&str, &[&str], usize); 8] = [
        ("run -- true", &["run", "--step=any", "--", "true"], REPEATS),
        ("status", &["status"], REPEATS),
        ("ls of one file", &["ls", path], REPEATS),
        ("ls of all", &["ls"], REPEATS),
        ("why", &["why", path], REPEATS),
        ("wait", &["wait", path], REPEATS),
        ("down", &["down"], 1),
        ("up again", &["up"], 1),
    ];
    for (row, words, repeats) in commands {
        let once = |_| site.lab().time(site.command(words[0])?.args(&words[1..]));
        let mut seconds = (0..repeats).map(once).collect::<Result<Vec<_>>>()?;
        seconds.sort_by(f64::total_cmp);
        table.put(row, column, seconds[repeats / 2] * 1e3);
    }
    Ok(())
}
