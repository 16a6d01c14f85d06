//! `weir bench night`, `host` and `tables`: an observatory's night on many hosts, beside plain TCP.
//!
//! A `plan` is written to a folder, from which each `host` plays its part and leaves an `outcome`.
//! The hosts are separate machines, or the `namespaces` of one. `tables` sums their outcomes up.

mod host;
mod meeting;
mod namespaces;
mod outcome;
mod plain;
mod plan;
mod samples;
mod server;
mod tables;
mod tasks;
mod timing;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::report::Table;
use crate::rig::{Lab, say};
pub use host::{Args as HostArgs, run as host};
pub use namespaces::{Args as SwitchArgs, switch};
use plan::Plan;

#[derive(clap::Args)]
pub struct Args {
    /// Only prepare the night in --out, for `weir bench host` on separate machines. In their names,
    /// %d stands for a number from 0
    #[arg(long, value_name = "NAMES", requires = "out")]
    hosts_named: Option<String>,
    /// A new folder for the hosts' outcomes, which `weir bench tables` reads
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    plan: plan::Args,
}

#[derive(clap::Args)]
pub struct TablesArgs {
    /// The outcome of each host of one night, as `weir bench host` left it
    #[arg(value_name = "FILE", required = true)]
    outcomes: Vec<PathBuf>,
}

pub fn run(args: &Args, lab: &Lab) -> Result<Vec<Table>> {
    let plan = Plan::new(&args.plan, args.hosts_named.clone())?;
    let out = match &args.out {
        Some(out) => {
            fs::create_dir(out).with_context(|| format!("cannot make {out:?}"))?;
            std::path::absolute(out)?
        }
        None => lab.new_folder("outcomes")?,
    };
    if plan.names.is_some() {
        prepare(&plan, &out, lab)?;
        say(format_args!("Copy {out:?} to each host, and run `weir bench host` there."));
        return Ok(Vec::new());
    }
    ensure!(rustix::process::geteuid().is_root(), "only root can make the hosts' networks");
    let night = lab.new_folder("night")?;
    prepare(&plan, &night, lab)?;
    say(format_args!("A night on {} hosts, with the seed {}", plan.hosts, plan.sky.seed));
    namespaces::run(&night, &out, lab)?;
    let outcomes = (0..plan.hosts).map(|host| outcome::path(&out, host)).collect();
    tables(&TablesArgs { outcomes })
}

pub fn tables(args: &TablesArgs) -> Result<Vec<Table>> {
    Ok(tables::of(&outcome::read_all(&args.outcomes)?))
}

fn prepare(plan: &Plan, folder: &Path, lab: &Lab) -> Result<()> {
    plan.save(folder)?;
    let pipeline = folder.join("night.toml");
    fs::write(&pipeline, plan.pipeline())?;
    let mut init = lab.weir("init", &folder.join(server::CLUSTER));
    init.arg("--pipeline").arg(pipeline).arg(format!("--spill={}", plan.spill_bytes));
    init.arg(format!("--prefault={}", plan.prefault));
    init.args((0..plan.hosts).map(|host| format!("--host=h{host}={}", plan.address(host))));
    lab.time(&mut init).map(drop)
}
