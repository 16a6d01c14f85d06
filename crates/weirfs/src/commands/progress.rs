//! `weir progress`.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;

use crate::admin::{Client, scans};
use crate::folder;

#[derive(clap::Args)]
pub struct Args {
    /// Print a JSON array
    #[arg(long)]
    json: bool,
    /// Call a scan late if its result comes this long after its last input [default: if it takes twice
    /// the usual time to fire, or from then to its result, and a second more at least]
    #[arg(long, value_name = "TIME", value_parser = folder::parse_time)]
    late: Option<Duration>,
    /// Show only the scans that are late, short, stuck or failed
    #[arg(long)]
    troubled: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let mut table = Client::load(dir)?.all_scans(args.late).await?;
    let has_any = !table.rows.is_empty();
    table.rows.retain(|row| !args.troubled || row.cause.is_some());
    let mut text = Vec::new();
    if args.json {
        serde_json::to_writer_pretty(&mut text, &table.rows)?;
    } else if has_any {
        (!table.rows.is_empty()).then(|| writeln!(text, "{}\n", scans::columns(&table.rows)));
        write!(text, "{}", table.headline().unwrap_or("No scan has a file tonight.".into()))?;
    } else {
        write!(text, "No directory has a directory rule.")?;
    }
    println!("{}", String::from_utf8_lossy(&text));
    Ok(())
}
