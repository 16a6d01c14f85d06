//! `weir salvage`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_bytes::ByteBuf;
use weir_core::{Entry, Kind, Name, NodeId, StorePage};
use weir_net::Conn;

use crate::admin::{
    Ask, Client, Facts, Listed, Refused, Restored, Salvaged, Version, in_doubt, next_frame,
};
use crate::{paths, text};

#[derive(clap::Args)]
pub struct Args {
    /// The failed file, or a folder with all that is in it
    path: PathBuf,
    /// The file or directory to copy it to, or - for standard output
    #[arg(required_unless_present = "restore")]
    dest: Option<PathBuf>,
    /// Of a failed rewrite, copy the failed attempt and not the last committed version
    #[arg(long)]
    partial: bool,
    /// Copy the committed file that a failed task had renamed over this one
    #[arg(long, conflicts_with = "partial")]
    renamed: bool,
    /// Put the last committed version back in place of a failed rewrite
    #[arg(long, conflicts_with_all = ["dest", "partial", "renamed"])]
    restore: bool,
    // Off by default, since it destroys what is there. It spares removing DEST first, and gains no
    // speed. Give it to repeat a salvage. See journal/bugs/salvage-writes-through-link.md.
    /// Replace DEST if it holds something
    #[arg(long)]
    force: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let path = paths::inside(&client.cluster, &args.path)?;
    let shown = paths::show(&path);
    let Some(dest) = args.dest else {
        let (node, ask) = (client.serving_node().await?, Ask::Restore(path.clone()));
        let restored = client.while_alive(node, client.ask(node, &ask)).await.map_err(in_doubt);
        return tell_restored(&shown, restored.with_context(|| format!("cannot restore {shown}"))?);
    };
    let version = match (args.partial, args.renamed) {
        (true, _) => Version::Attempt,
        (_, true) => Version::Renamed,
        _ => Version::Previous,
    };
    let mut salvage =
        Salvage { client: &client, version, force: args.force, kept: BTreeMap::new() };
    salvage.copy(&path, dest).await.with_context(|| format!("cannot salvage {shown}"))
}

fn tell_restored(path: &str, Restored { files, removed, left }: Restored) -> Result<()> {
    match files {
        1 if removed + left == 0 => println!("{path} is its last committed version again."),
        _ => println!(
            "Put back the last committed version of {} in {path}.",
            text::count(files, "file")
        ),
    }
    if removed > 0 {
        println!("Removed {} that the failed task had added.", text::count(removed, "file"));
    }
    ensure!(
        left == 0,
        "{path} still has {} with no earlier version",
        text::count(left, "failed file")
    );
    Ok(())
}

struct Salvage<'a> {
    client: &'a Client,
    version: Version,
    force: bool,
    /// The folders of the stores that it has met, by their paths, as they were last committed.
    kept: BTreeMap<Name, BTreeMap<Name, Entry>>,
}

impl Salvage<'_> {
    /// A store is copied as one version, whichever names a later one has added or removed.
    async fn meet_store(&mut self, path: &Name) -> Result<()> {
        if self.version != Version::Previous {
            return Ok(());
        }
        let list = async |node| {
            let mut conn = self.client.open(node, &Ask::LastVersion(path.clone())).await?;
            let mut pages = Vec::<StorePage>::new();
            while let Some(page) = self.client.while_alive(node, next_frame(&mut conn)).await? {
                pages.push(page);
            }
            Ok(pages)
        };
        for StorePage { folder, entries, .. } in self.client.through_any(list).await? {
            self.kept.entry(folder).or_default().extend(entries);
        }
        Ok(())
    }

    fn kept_entry(&self, path: &Name) -> Option<&Entry> {
        let (folder, name) = path.split();
        self.kept.get(&Name::from(folder))?.get(&Name::from(name))
    }

    async fn copy(&mut self, path: &Name, dest: PathBuf) -> Result<()> {
        self.meet_store(path).await?;
        let inspect = async |node| self.client.ask(node, &Ask::Inspect(path.clone())).await;
        let is_folder = match self.kept_entry(path) {
            _ if self.kept.contains_key(path) => true,
            Some(_) => false,
            None if self.kept.is_empty() => {
                matches!(self.client.through_any(inspect).await?, Facts::Dir(_))
            }
            None => bail!("its store's last committed version lacks it; --partial copies it"),
        };
        if dest == Path::new("-") {
            ensure!(!is_folder, "it is a directory; name a place to copy it to");
            let (salvaged, bytes) = self.print(path).await?;
            eprintln!("{}", describe(path, salvaged, bytes));
            return Ok(());
        }
        let is_parent = dest.is_dir() && !path.is_empty();
        let dest = if is_parent { dest.join(OsStr::from_bytes(path.split().1)) } else { dest };
        // The copy of a file would take the link's place, even that of /dev/stdout.
        ensure!(
            !dest.is_symlink() || is_folder && !is_parent,
            "{} is a link; name another place, or give - to write to standard output",
            text::path(&dest)
        );
        if is_folder {
            return self.folder(path, &dest).await;
        }
        let (salvaged, bytes) = self.file(path, &dest).await?;
        println!("{}", describe(path, salvaged, bytes));
        Ok(())
    }

    /// `copy` is the path in the mount that is to get the file's mark.
    async fn open(
        &self,
        node: NodeId,
        path: &Name,
        copy: Option<Name>,
    ) -> Result<(Conn, Salvaged)> {
        let kept = self.kept_entry(path).and_then(Entry::file);
        let version = kept.map_or(self.version, |file| Version::Kept(file.current.id));
        let path = path.clone();
        let ask = match copy {
            Some(copy) => Ask::SalvageInto { path, version, copy },
            None => Ask::Salvage { path, version },
        };
        let mut conn = self.client.open(node, &ask).await?;
        let salvaged = next_frame(&mut conn).await?;
        Ok((conn, salvaged))
    }

    /// What has been printed cannot be taken back, so the copy stays with the node that begins it.
    async fn print(&self, path: &Name) -> Result<(Salvaged, u64)> {
        let target = std::fs::read_link("/proc/self/fd/1").ok().filter(|it| it.is_absolute());
        let copy = target.and_then(|it| self.client.cluster.mount_of(&it));
        let copy = copy.map(|(_, copy)| paths::normalize(&copy)).transpose()?;
        let open = async |node| {
            let mut opened = self.open(node, path, None).await?;
            if matches!(opened.1, Salvaged::Part { .. }) && copy.is_some() {
                opened = self.open(node, path, copy.clone()).await?;
            }
            Ok((node, opened))
        };
        let (node, (mut conn, salvaged)) = self.client.through_any(open).await?;
        let printed = receive(&mut conn, std::io::stdout());
        Ok((salvaged, self.client.while_alive(node, printed).await?.1))
    }

    async fn file(&self, path: &Name, dest: &Path) -> Result<(Salvaged, u64)> {
        let copy = async |node| {
            let (mut conn, mut salvaged) = self.open(node, path, None).await?;
            let inspect = Ask::Inspect(path.clone());
            let mode = match self.kept_entry(path) {
                Some(entry) => entry.meta.mode,
                None => match self.client.ask_catalog(node, &inspect).await? {
                    Facts::Leaf(listed) => listed.entry.meta.mode,
                    _ => 0,
                },
            };
            let draft = draft_for(dest, mode, self.force)?;
            if let Salvaged::Part { .. } = salvaged
                && let Some((_, copy)) = self.client.cluster.mount_of(draft.path())
            {
                (conn, salvaged) = self.open(node, path, Some(paths::normalize(&copy)?)).await?;
            }
            let (draft, bytes) = receive(&mut conn, draft).await?;
            draft.as_file().sync_all()?;
            draft.persist(dest).with_context(|| format!("cannot write {}", text::path(dest)))?;
            Ok((salvaged, bytes))
        };
        self.client.through_any(copy).await
    }

    async fn list(&self, dir: &Name) -> Result<BTreeMap<Name, Entry>> {
        if let Some(kept) = self.kept.get(dir) {
            return Ok(kept.clone());
        }
        let listed =
            self.client.through_any(async |node| self.client.list(node, dir).await).await?;
        Ok(listed.into_iter().map(|Listed { name, entry, .. }| (name, entry)).collect())
    }

    /// Goes on past the files of which nothing can be had.
    async fn folder(&mut self, top: &Name, dest: &Path) -> Result<()> {
        let shown = text::path(dest);
        let is_taken = dest.read_dir().is_ok_and(|mut names| names.next().is_some());
        ensure!(self.force || !is_taken, "{shown} exists; name another place, or add --force");
        let (mut whole, mut previous, mut parts, mut missing) = (0, 0, 0, Vec::new());
        let mut pending = vec![(top.clone(), dest.to_owned())];
        let mut strays = BTreeSet::new();
        while let Some((dir, dest)) = pending.pop() {
            std::fs::create_dir_all(&dest).with_context(|| format!("cannot write {shown}"))?;
            if is_taken {
                for found in dest.read_dir().with_context(|| format!("cannot list {shown}"))? {
                    strays.insert(found?.path());
                }
            }
            for (name, entry) in self.list(&dir).await? {
                let (path, dest) = (dir.join(&name), dest.join(paths::as_path(&name)));
                if entry.store.is_some() {
                    self.meet_store(&path).await?;
                }
                strays.remove(&dest);
                match &entry.kind {
                    // What a link in DEST leads to is outside DEST.
                    Kind::Dir(_) if dest.is_symlink() => {
                        std::fs::remove_file(&dest)?;
                        pending.push((path, dest));
                    }
                    Kind::Dir(_) => pending.push((path, dest)),
                    Kind::Symlink(link) if dest.is_symlink() => {
                        std::fs::remove_file(&dest)?;
                        symlink(paths::as_path(&link.target), dest)?
                    }
                    Kind::Symlink(link) => symlink(paths::as_path(&link.target), dest)?,
                    _ if entry.file().is_none() => {}
                    _ => match self.file(&path, &dest).await {
                        Ok((Salvaged::Whole, _)) => whole += 1,
                        Ok((Salvaged::Previous | Salvaged::Renamed, _)) => previous += 1,
                        Ok((Salvaged::Part { .. }, _)) => parts += 1,
                        Err(error) if error.is::<Refused>() => {
                            missing.push(format!("{path}: {error}"))
                        }
                        Err(error) => return Err(error),
                    },
                }
            }
        }
        println!(
            "Copied {} of {}: {whole} committed, {previous} as last committed, {parts} incomplete.",
            text::count(whole + previous + parts, "file"),
            paths::show(top)
        );
        if let Some(first) = missing.first() {
            bail!("{} left out, such as {first}", text::count(missing.len() as u64, "file"));
        }
        if let Some(first) = strays.first() {
            bail!(
                "the copy is mixed with {} that the folder lacks, such as {}; remove those, or name another place",
                text::count(strays.len() as u64, "older name"),
                text::path(first)
            );
        }
        Ok(())
    }
}

/// A file that is to become `dest` once all that survives is in it. It is no more open to others than `mode`.
fn draft_for(dest: &Path, mode: u16, force: bool) -> Result<tempfile::NamedTempFile> {
    let shown = text::path(dest);
    if let Ok(found) = dest.metadata() {
        ensure!(
            found.is_file(),
            "{shown} is not an ordinary file; give - to write to standard output"
        );
        ensure!(force || found.len() == 0, "{shown} exists; name another place, or add --force");
    }
    let folder = std::path::absolute(dest)?.with_file_name("");
    // The catalog knows it only by a path without links.
    let folder = folder.canonicalize().unwrap_or(folder);
    // If it could be read, its mark would pass to this process, and so to every later copy.
    let mut options = std::fs::File::options();
    options.write(true).create_new(true).mode(0o600 | u32::from(mode) & 0o066);
    let made = tempfile::Builder::new().prefix(".salvage").make_in(folder, |it| options.open(it));
    made.with_context(|| format!("cannot write {shown}"))
}

/// Another thread writes, so that a pause of `out` is not taken for the server's silence.
async fn receive<W: Write + Send + 'static>(conn: &mut Conn, mut out: W) -> Result<(W, u64)> {
    let mut bytes = 0;
    loop {
        let piece: ByteBuf = next_frame(conn).await?;
        if piece.is_empty() {
            return Ok((out, bytes));
        }
        bytes += piece.len() as u64;
        let write = move || out.write_all(&piece).and_then(|()| out.flush()).map(|()| out);
        out = tokio::task::spawn_blocking(write).await??;
    }
}

fn describe(path: &Name, salvaged: Salvaged, bytes: u64) -> String {
    let bytes = text::count(bytes, "byte");
    match salvaged {
        Salvaged::Whole => format!("Copied all {bytes} of {path}, which is committed."),
        Salvaged::Previous => format!(
            "Copied the last committed version of {path}, {bytes}. If its rewrite failed, --partial copies that, \
             and --restore puts this version back."
        ),
        Salvaged::Renamed => {
            format!(
                "Copied the file that was renamed to {path}, as it was last committed, {bytes}."
            )
        }
        Salvaged::Part { cause } => {
            format!(
                "Copied the {bytes} that survive of {path}. The copy is incomplete: {}.",
                text::printable(&cause)
            )
        }
    }
}
