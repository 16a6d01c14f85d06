//! `weir salvage`.

use std::ffi::OsStr;
use std::fs::Permissions;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_bytes::ByteBuf;
use weir_core::Name;
use weir_net::Conn;

use crate::admin::{Ask, Client, Salvaged, next_frame};
use crate::{paths, text};

#[derive(clap::Args)]
pub struct Args {
    /// The failed file
    path: PathBuf,
    /// The file or directory to copy it to, or - for standard output
    #[arg(required_unless_present = "restore")]
    dest: Option<PathBuf>,
    /// Of a failed rewrite, copy the failed attempt and not the last committed version
    #[arg(long)]
    partial: bool,
    /// Put the last committed version back in place of a failed rewrite
    #[arg(long, conflicts_with_all = ["dest", "partial"])]
    restore: bool,
    /// Replace DEST if it holds something
    #[arg(long)]
    force: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let path = paths::inside(&client.cluster, &args.path)?;
    let Some(dest) = args.dest else {
        client
            .change(&Ask::Restore(path.clone()))
            .await
            .with_context(|| format!("cannot restore {path}"))?;
        println!("{path} is its last committed version again.");
        return Ok(());
    };
    let node = client.serving_node().await?;
    let copy = async {
        let mut conn =
            client.open(node, &Ask::Salvage { path: path.clone(), partial: args.partial }).await?;
        let salvaged: Salvaged = next_frame(&mut conn).await?;
        if dest == Path::new("-") {
            eprintln!(
                "{}",
                describe(&path, salvaged, receive(&mut conn, &mut std::io::stdout()).await?)
            );
        } else {
            let dest =
                if dest.is_dir() { dest.join(OsStr::from_bytes(path.split().1)) } else { dest };
            println!(
                "{}",
                describe(&path, salvaged, receive_file(&mut conn, &dest, args.force).await?)
            );
        }
        Ok(())
    };
    client.while_alive(node, copy).await.with_context(|| format!("cannot salvage {path}"))
}

/// `dest` appears only once all that survives is in it.
async fn receive_file(conn: &mut Conn, dest: &Path, force: bool) -> Result<u64> {
    let shown = text::path(dest);
    if let Ok(found) = dest.metadata() {
        ensure!(
            found.is_file(),
            "{shown} is not an ordinary file; give - to write to standard output"
        );
        ensure!(force || found.len() == 0, "{shown} exists; name another place, or add --force");
    }
    let folder = std::path::absolute(dest)?.with_file_name("");
    let made = tempfile::Builder::new()
        .prefix(".salvage")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(folder);
    let mut file = made.with_context(|| format!("cannot write {shown}"))?;
    let bytes = receive(conn, &mut file).await?;
    file.as_file().sync_all()?;
    file.persist(dest).with_context(|| format!("cannot write {shown}"))?;
    Ok(bytes)
}

async fn receive(conn: &mut Conn, out: &mut impl Write) -> Result<u64> {
    let mut bytes = 0;
    loop {
        let piece: ByteBuf = next_frame(conn).await?;
        if piece.is_empty() {
            return Ok(out.flush().map(|()| bytes)?);
        }
        out.write_all(&piece)?;
        bytes += piece.len() as u64;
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
        Salvaged::Part { cause } => {
            format!(
                "Copied the {bytes} that survive of {path}. The copy is incomplete: {}.",
                text::printable(&cause)
            )
        }
    }
}
