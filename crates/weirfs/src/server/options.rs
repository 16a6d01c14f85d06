//! How servers log and who may look at them. The cluster's folder remembers these choices, so that
//! a node that is restarted with a bare `weir up` keeps them.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use weir_core::{Level, Levels};

use super::logs::Format;
use crate::{private, text};

const FILE_NAME: &str = "servers.toml";

#[derive(Clone, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Servers")]
pub struct Options {
    // Off by default, since it opens a port that needs no secret. It gains monitoring; its cost was
    // not measured. Turn it on where Prometheus collects. See
    // journal/bugs/idle-metrics-callers-abort-servers.md.
    /// Serve Prometheus metrics at /metrics, on loopback unless IP is given. The nodes of a
    /// local cluster take the ports that follow
    #[arg(long, value_name = "[IP:]PORT", value_parser = parse_metrics)]
    pub metrics: Option<SocketAddr>,
    /// How log lines are written; WEIR_LOG sets the level [default: text]
    #[arg(long, value_enum, value_name = "FORMAT")]
    pub log_format: Option<Format>,
    /// The most that one node's log files take together [default: 64MiB]
    #[arg(long = "log-size", value_name = "SIZE", value_parser = weir_rules::parse_size)]
    pub log_bytes: Option<u64>,
    // Off by default, since every user then has the owner's rights in the mount. It lets other
    // accounts use the files, and gains no speed. Turn it on where all of a host's users are
    // trusted. No journal entry is about it; docs/install.md has the rules.
    /// Let the host's other users into the mount. Only its owner can start tasks
    #[arg(long)]
    pub allow_other: bool,
    // Off by default, since a cluster that is held gets nothing of a newer level. It keeps a way back
    // to the last release. Give it while a new release is on trial. See journal/levels.md.
    /// Speak no higher level of the protocol, so that the last release can still be put back
    #[arg(long, value_name = "N", env = "WEIR_MAX_LEVEL", value_parser = parse_level)]
    pub max_level: Option<Level>,
    // Off by default, since a launcher that watches the server's own process would no longer see it crash. It
    // keeps a node's ingest and workers through a crash, and costs a small idle process. Turn it on for
    // unattended nights. See journal/a-server-that-comes-back.md.
    /// Start a server that has crashed again, on the same mount. Workers go on, and so do tasks that handle errors
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub supervise: Option<bool>,
}

impl Options {
    /// These options, with those of the cluster in `dir` for whatever was not given.
    pub fn or_remembered(&self, dir: &Path) -> Result<Self> {
        let path = dir.join(FILE_NAME);
        let read = || match weir_net::trust::read_own(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(Self::default()),
            text => Ok(toml::from_str(&text?)?),
        };
        let remembered = read().with_context(|| format!("cannot read {}", text::path(&path)))?;
        Ok(Self {
            metrics: self.metrics.or(remembered.metrics),
            log_format: self.log_format.or(remembered.log_format),
            log_bytes: self.log_bytes.or(remembered.log_bytes),
            allow_other: self.allow_other || remembered.allow_other,
            max_level: self.max_level.or(remembered.max_level),
            supervise: self.supervise.or(remembered.supervise),
        })
    }

    pub fn levels(&self) -> Result<Levels> {
        self.max_level.map_or(Ok(Levels::SPOKEN), Levels::up_to).map_err(anyhow::Error::msg)
    }

    pub fn remember(&self, dir: &Path) -> Result<()> {
        let merged = self.or_remembered(dir)?;
        if merged == Self::default().or_remembered(dir)? {
            return Ok(());
        }
        private::write(&dir.join(FILE_NAME), &toml::to_string(&merged)?)
    }
}

fn parse_level(text: &str) -> Result<Level> {
    let level = Level(text.parse()?);
    Levels::up_to(level).map(|_| level).map_err(anyhow::Error::msg)
}

fn parse_metrics(text: &str) -> Result<SocketAddr> {
    let on_loopback = text.parse::<u16>().map(|port| (Ipv4Addr::LOCALHOST, port).into());
    on_loopback
        .or_else(|_| text.parse())
        .ok()
        .context("write a port, or an IP address and a port, as in 0.0.0.0:9744")
}
