//! All hosts on one machine. Each has a network namespace, with one link to a switch.
//!
//! The switch has its own mounts, network and process ids, so whatever ends it ends everything, and
//! the machine's own are not touched. It routes, since all namespaces share one small table of
//! neighbours, which a bridge would overfill.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use signal_hook::flag::register_conditional_shutdown;

use super::plan::Plan;
use crate::rig::Lab;

const SWITCH: &str = "198.19.0.1";

#[derive(clap::Args)]
pub struct Args {
    night: PathBuf,
    /// The options of `weir bench host`
    #[arg(last = true)]
    options: Vec<std::ffi::OsString>,
}

pub fn run(night: &Path, out: &Path, lab: &Lab) -> Result<()> {
    let mut command = Command::new("unshare");
    command.args(["--net", "--pid", "--mount-proc", "--kill-child"]).arg(std::env::current_exe()?);
    command.args(["bench", "switch"]).arg(night).arg("--").arg("--out").arg(out);
    let mut hosts = lab.start("the night", command.args(lab.options_within()))?;
    // Each host has its own limits on time. `unshare` ends only after all that is inside.
    let mut is_wanted = Ok(());
    while is_wanted.is_ok() && !hosts.has_succeeded()? {
        is_wanted = lab.pause();
    }
    while matches!(hosts.has_succeeded(), Ok(false)) {
        hosts.signal(Signal::TERM);
        let _ = lab.pause();
    }
    is_wanted
}

/// Runs in new namespaces. A host that fails says why in its outcome.
pub fn switch(args: &Args) -> Result<()> {
    ensure!(std::process::id() == 1, "only `weir bench night` starts this");
    register_conditional_shutdown(Signal::TERM.as_raw(), 1, Arc::new(true.into()))?;
    let plan = Plan::load(&args.night)?;
    feed(&["mount", "-t", "tmpfs", "netns", "/run"], "")?;
    std::fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    feed(&["ip", "-batch", "-"], &format!("link set lo up\naddress add {SWITCH} dev lo\n"))?;
    (0..plan.hosts).try_for_each(|host| connect(&plan, host))?;
    let start = |host: u32| {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &format!("h{host}")]).arg(std::env::current_exe()?);
        command.args(["bench", "host"]).arg(&args.night).arg(host.to_string());
        command.args(&args.options).spawn()
    };
    let hosts = (0..plan.hosts).map(start).collect::<Result<Vec<_>, _>>()?;
    hosts.into_iter().try_for_each(|mut host| Ok(host.wait().map(drop)?))
}

fn connect(plan: &Plan, host: u32) -> Result<()> {
    let (name, address) = (format!("h{host}"), plan.address(host));
    let outside = format!(
        "netns add {name}
        link add {name} up mtu 9000 type veth peer name eth0 mtu 9000 netns {name}
        route add {address} dev {name}\n"
    );
    let inside = format!(
        "link set lo up
        link set eth0 up
        address add {address} dev eth0
        route add default via {SWITCH} dev eth0 onlink\n"
    );
    feed(&["ip", "-batch", "-"], &outside)?;
    feed(&["ip", "-netns", &name, "-batch", "-"], &inside)?;
    let cap = |device: &str, mbit| match mbit {
        0 => String::new(),
        _ => format!("qdisc add dev {device} root tbf rate {mbit}mbit burst 256kb latency 10ms\n"),
    };
    feed(&["tc", "-batch", "-"], &cap(&name, plan.mbit))?;
    feed(&["tc", "-netns", &name, "-batch", "-"], &cap("eth0", plan.sending_mbit(host)))?;
    Ok(())
}

fn feed(words: &[&str], input: &str) -> Result<()> {
    let child = Command::new(words[0]).args(&words[1..]).stdin(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot start {}", words[0]))?;
    child.stdin.take().context("it has no input")?.write_all(input.as_bytes())?;
    ensure!(child.wait()?.success(), "`{}` failed", words.join(" "));
    Ok(())
}
