//! `weir doctor`: what on this host would stop or slow a night, and how to fix it.

mod scale;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use procfs::{Current, KernelVersion, Meminfo};
use serde_bytes::ByteBuf;
use weir_net::{Cluster, Lookup, NodeSpec};

use crate::admin::{Ask, Client, Survey, next_frame};
use crate::task::preload;
use crate::{folder, host, kernel, mountpoint, text};

/// What a server uses beside its cap.
const OVERHEAD_BYTES: u64 = 96 << 20;
const PROBE_MIB: u8 = 32;
const SLOW_LOOKUP: Duration = Duration::from_secs(1);
const PEERS_TIMED: usize = 8;
const SLOW_BYTES_A_SECOND: f64 = 100e6;

#[derive(clap::Args)]
pub struct Args {
    /// Check the kernel's limits for a cluster of this size [default: that of the cluster, if there is one]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=folder::MOST_NODES as u64))]
    nodes: Option<u64>,
}

#[derive(Default)]
struct Findings {
    failures: usize,
}

impl Findings {
    fn ok(&self, what: &str, found: &str) {
        println!("ok    {what}: {found}");
    }

    fn advise(&self, is_fine: bool, what: &str, found: &str, fix: &str) {
        if is_fine { self.ok(what, found) } else { println!("warn  {what}: {found}\n      {fix}") }
    }

    fn require(&mut self, is_fine: bool, what: &str, found: &str, fix: &str) {
        self.failures += usize::from(!is_fine);
        if is_fine { self.ok(what, found) } else { println!("FAIL  {what}: {found}\n      {fix}") }
    }
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let mut findings = Findings::default();
    check_fuse(&mut findings);
    check_kernel(&mut findings)?;
    let cluster = Cluster::exists(dir).then(|| Cluster::load(dir)).transpose()?;
    let nodes = cluster.as_ref().map_or(&[][..], |cluster| &cluster.nodes);
    let is_ipv6 = nodes.first().is_some_and(|node| check_names(&findings, node));
    check_scale(&findings, args.nodes.unwrap_or(nodes.len() as u64), is_ipv6);
    if let Some(cluster) = cluster {
        let client = Client::new(cluster)?;
        let here = folder::nodes_here(&client.cluster);
        if let Some(node) = here.first() {
            check_memory(
                &mut findings,
                Some((folder::memory_here(&client.cluster) + OVERHEAD_BYTES) * here.len() as u64),
            )?;
            check_disk(
                &mut findings,
                &node.data_dir,
                client.cluster.settings.spill_bytes.saturating_mul(here.len() as u64),
            );
            let library = preload::install(&client.cluster, node);
            let found = library
                .as_ref()
                .map_or_else(ToString::to_string, |path| text::path(path).to_string());
            let fix = "small calls are 20 times slower without it; it needs glibc, and a --data-dir \
                       or home folder that no other user can change, is not noexec and has no space, \
                       `:` or `$` in its path";
            findings.advise(library.is_ok(), "preloaded library", &found, fix);
        }
        check_peers(&mut findings, &client).await;
    } else {
        check_memory(&mut findings, None)?;
        check_disk(&mut findings, &std::path::absolute(dir)?, 0);
        println!("skip  peers: there is no cluster in {}", text::path(dir));
    }
    ensure!(findings.failures == 0, "{} failed", text::count(findings.failures, "check"));
    Ok(())
}

/// Says whether `node` is reached over IPv6.
fn check_names(findings: &Findings, node: &NodeSpec) -> bool {
    let (start, lookup) = (Instant::now(), Lookup::of(&node.address));
    let is_ipv6 = lookup.all().is_ok_and(|all| all.iter().all(|address| address.is_ipv6()));
    if node.address.parse::<std::net::SocketAddr>().is_err() {
        let found = format!("a lookup takes {} ms", start.elapsed().as_millis());
        let fix = "every command and first connection waits that long; see whether the first name server \
                   in /etc/resolv.conf is down";
        findings.advise(start.elapsed() < SLOW_LOOKUP, "hosts' names", &found, fix);
    }
    is_ipv6
}

fn check_scale(findings: &Findings, nodes: u64, is_ipv6: bool) {
    let (files, wanted) = (host::raise_file_limit(), scale::wanted_files(nodes));
    let fix = format!(
        "raise the hard limit to {wanted}: LimitNOFILE in a systemd unit, or nofile in /etc/security/limits.conf"
    );
    findings.advise(files >= wanted, "open files", &format!("up to {files}"), &fix);
    let read = |name: &str| {
        fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/")))
            .ok()?
            .trim()
            .parse()
            .ok()
    };
    for need in scale::needs(nodes, if is_ipv6 { "ipv6" } else { "ipv4" }, read) {
        let scale::Need { what, name, found, wanted, harm } = need;
        let fix = format!(
            "for {nodes} nodes, run `sysctl {name}={wanted}` as root on every host: {harm}"
        );
        findings.advise(found >= wanted, what, &format!("{name} is {found}"), &fix);
    }
}

fn check_fuse(findings: &mut Findings) {
    let device = File::options().read(true).write(true).open("/dev/fuse");
    let found = device.as_ref().map_or_else(
        |error| format!("cannot open /dev/fuse: {error}"),
        |_| "/dev/fuse opens".into(),
    );
    let fix = "as root, run `modprobe fuse` and `chmod 666 /dev/fuse`; give a container --device /dev/fuse --cap-add SYS_ADMIN";
    findings.require(device.is_ok(), "FUSE", &found, fix);
    if !rustix::process::geteuid().is_root() {
        let works = Command::new("fusermount3")
            .arg("--version")
            .output()
            .is_ok_and(|ran| ran.status.success());
        let found = if works { "through fusermount3" } else { "fusermount3 is missing" };
        findings.require(works, "mounting without root", found, "install the fuse3 package");
    }
    let limit = request_limit(|name| fs::read_to_string(format!("/proc/sys/fs/fuse/{name}")).ok());
    let found = limit.as_deref().unwrap_or("none");
    let fix =
        "set it to 0: the kernel ends the whole mount when one call has waited that many seconds";
    findings.advise(limit.is_none(), "time limit on FUSE calls", found, fix);
}

/// The setting, if any, by which the kernel limits how long a reader may wait for its writer.
fn request_limit(read: impl Fn(&str) -> Option<String>) -> Option<String> {
    ["default_request_timeout", "max_request_timeout"].into_iter().find_map(|name| {
        let seconds = read(name)?.trim().parse::<u32>().ok().filter(|&seconds| seconds > 0)?;
        Some(format!("fs.fuse.{name} = {seconds}"))
    })
}

fn check_kernel(findings: &mut Findings) -> Result<()> {
    let running = KernelVersion::current()?;
    let found = format!("Linux {}", kernel::show(running));
    findings.require(
        running >= kernel::OLDEST,
        "kernel",
        &found,
        &format!("weir needs Linux {}", kernel::show(kernel::OLDEST)),
    );
    for (since, feature, without) in kernel::FEATURES {
        let is_there = running >= since;
        let fix = format!("before Linux {}, {without}", kernel::show(since));
        findings.advise(is_there, feature, if is_there { "yes" } else { "no" }, &fix);
    }
    let scope = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope").ok();
    let scope = scope.and_then(|scope| scope.trim().parse().ok()).unwrap_or(0u8);
    let may_look = scope < if rustix::process::geteuid().is_root() { 3 } else { 2 };
    let fix = "stdio, Python and Java then wait for a commit in place of streaming, and cp or diff \
               find a missing input missing; set kernel.yama.ptrace_scope to 1";
    findings.advise(may_look, "seeing a task's calls", &format!("ptrace_scope is {scope}"), fix);
    let can = mountpoint::can_exchange();
    let found = can.as_ref().map_or_else(|error| format!("no: {error}"), |()| "yes".into());
    let fix = "a server refuses a mount that shares its parent folder; \
               give it a parent of its own, or allow user namespaces";
    findings.advise(can.is_ok(), "replacing a mount in one step", &found, fix);
    let sees_processes = fs::read_link("/proc/self")
        .is_ok_and(|me| me == Path::new(&std::process::id().to_string()));
    let found = if sees_processes {
        "shows this PID namespace"
    } else {
        "is missing, or another PID namespace's"
    };
    findings.require(
        sees_processes,
        "/proc",
        found,
        "mount it: weir tells a killed writer from one that closed by looking there",
    );
    Ok(())
}

fn check_memory(findings: &mut Findings, wanted_bytes: Option<u64>) -> Result<()> {
    let info = Meminfo::current()?;
    let (limit, available) =
        (weir_store::host_memory_bytes(), info.mem_available.unwrap_or(info.mem_free));
    let mut found =
        format!("{} allowed, {} available", text::size(limit), text::size(available.min(limit)));
    found.extend(
        wanted_bytes.map(|wanted| format!("; this host's nodes may take {}", text::size(wanted))),
    );
    let fix =
        "lower --memory, or raise the job's limit: a server that the kernel kills is a lost node";
    findings.require(wanted_bytes.unwrap_or(0) <= limit, "memory", &found, fix);
    Ok(())
}

fn check_disk(findings: &mut Findings, data_dir: &Path, wanted_bytes: u64) {
    let folder = data_dir.ancestors().find(|folder| folder.is_dir()).unwrap_or(data_dir);
    let shown = text::path(folder);
    let (disk, speed) = match rustix::fs::statfs(folder)
        .map_err(Into::into)
        .and_then(|disk| Ok((disk, time_disk(folder)?)))
    {
        Ok(probed) => probed,
        Err::<_, std::io::Error>(error) => {
            return findings.require(
                false,
                "spill disk",
                &format!("cannot write in {shown}: {error}"),
                "choose another with --data-dir",
            );
        }
    };
    const KINDS: [(u32, &str); 6] = [
        (0x0102_1994, "tmpfs"),
        (0x6969, "NFS"),
        (0x0bd0_0bd0, "Lustre"),
        (0x4750_4653, "GPFS"),
        (0x00c3_6400, "CephFS"),
        (0x1983_0326, "BeeGFS"),
    ];
    let kind = KINDS.iter().find(|(magic, _)| *magic == disk.f_type as u32).map(|(_, name)| *name);
    let found = format!("{shown} is on {}", kind.unwrap_or("a local disk"));
    findings.advise(
        kind.is_none(),
        "spill disk",
        &found,
        "give --data-dir a folder on each host's own disk",
    );
    let free_bytes = disk.f_bavail * disk.f_frsize as u64;
    let found = format!("{} free", text::size(free_bytes));
    let fix = format!(
        "this host's nodes may spill {}; free some, or writers will stall early",
        text::size(wanted_bytes)
    );
    findings.advise(free_bytes >= wanted_bytes, "spill space", &found, &fix);
    let found = format!("wrote {PROBE_MIB} MiB at {}/s", text::size(speed as u64));
    findings.advise(
        speed >= SLOW_BYTES_A_SECOND,
        "spill speed",
        &found,
        "once memory is full, writers go no faster; use a faster disk or `keep` rules",
    );
}

/// Bytes a second, to the medium.
fn time_disk(folder: &Path) -> std::io::Result<f64> {
    let (mut file, mut piece) = (tempfile::tempfile_in(folder)?, vec![0; 1 << 20]);
    fastrand::fill(&mut piece);
    let start = Instant::now();
    (0..PROBE_MIB).try_for_each(|_| file.write_all(&piece))?;
    file.sync_all()?;
    Ok(probe_speed(start))
}

fn probe_speed(start: Instant) -> f64 {
    f64::from(u32::from(PROBE_MIB) << 20) / start.elapsed().as_secs_f64()
}

async fn check_peers(findings: &mut Findings, client: &Client) {
    let survey = Survey::take(client).await;
    for node in &survey.nodes {
        let what = format!("peer {}", node.spec.name);
        match &node.vitals {
            Ok(vitals) if vitals.version == env!("CARGO_PKG_VERSION") => {}
            Ok(vitals) => findings.advise(
                false,
                &what,
                &format!("runs weir {}", text::safe(&vitals.version)),
                "finish the upgrade, and install one release everywhere",
            ),
            Err(error) if Client::is_down(error) => findings.advise(
                false,
                &what,
                &error.to_string(),
                "start it with `weir up` on its host",
            ),
            Err(error) => {
                let fix = format!(
                    "check that it is not paused, that firewalls let {} through, and that it has this cluster's folder",
                    node.spec.address
                );
                findings.require(false, &what, &format!("{error:#}"), &fix);
            }
        }
    }
    let mut reached: Vec<_> = survey.answering().map(|(node, _)| node).collect();
    if reached.len() > PEERS_TIMED {
        findings.ok("peers", &format!("{} answer; timing {PEERS_TIMED} of them", reached.len()));
        reached = fastrand::choose_multiple(reached, PEERS_TIMED);
    }
    for node in reached {
        let what = format!("peer {}", node.name);
        match tokio::time::timeout(Duration::from_secs(10), time_peer(client, node)).await {
            Ok(Ok((greeting, speed))) => {
                let found = format!(
                    "greets in {:.1} ms, sends {}/s on one connection",
                    greeting.as_secs_f64() * 1e3,
                    text::size(speed as u64)
                );
                findings.advise(
                    speed >= SLOW_BYTES_A_SECOND,
                    &what,
                    &found,
                    "give the nodes addresses on the fastest network",
                );
            }
            _ => findings.require(
                false,
                &what,
                &format!("answers, but cannot send {PROBE_MIB} MiB in 10 s"),
                "check the link, and that both ends agree on the MTU",
            ),
        }
    }
}

async fn time_peer(client: &Client, node: &NodeSpec) -> Result<(Duration, f64)> {
    let start = Instant::now();
    let mut conn = client.open(node.id, &Ask::Ballast { mib: PROBE_MIB }).await?;
    let (greeting, start) = (start.elapsed(), Instant::now());
    for _ in 0..PROBE_MIB {
        next_frame::<ByteBuf>(&mut conn).await?;
    }
    Ok((greeting, probe_speed(start)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_of_the_kernels_time_limits_is_found() {
        assert_eq!(request_limit(|_| None), None);
        assert_eq!(request_limit(|_| Some("0\n".into())), None);
        let read = |name: &str| Some(if name.starts_with("max") { "60\n" } else { "0\n" }.into());
        assert_eq!(request_limit(read).unwrap(), "fs.fuse.max_request_timeout = 60");
    }
}
