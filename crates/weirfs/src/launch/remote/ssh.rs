//! Reaching hosts by ssh.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

use super::{Order, Outcomes, PATIENCE, Reply, last_words};
use crate::text;

const LOGINS_AT_ONCE: usize = 64;
const SHELL_FOUND_NO_PROGRAM: i32 = 127;

pub(super) async fn send<T: DeserializeOwned>(
    ssh: &[String],
    program: &Path,
    hosts: &BTreeSet<String>,
    order: &Order,
) -> Outcomes<T> {
    let visit = async |host: &String| {
        let outcome = timeout(PATIENCE, log_in(ssh, program, host, order)).await;
        let late = |_| Err(anyhow!("no answer within {}", text::span(PATIENCE)));
        (host.clone(), outcome.unwrap_or_else(late))
    };
    stream::iter(hosts).map(visit).buffer_unordered(LOGINS_AT_ONCE).collect().await
}

async fn log_in<T: DeserializeOwned>(
    ssh: &[String],
    program: &Path,
    host: &str,
    order: &Order,
) -> Result<T> {
    let (ssh, options) = ssh.split_first().context("--ssh names no program")?;
    let word = shlex::try_quote(program.to_str().context("the path of weir is not UTF-8")?)?;
    let mut child = Command::new(ssh)
        .args(options)
        .args(["--", host, &word, "on-host"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot run {}", text::safe(ssh)))?;
    let (mut input, line) = (child.stdin.take().context("no pipe")?, order.to_line(Some(host))?);
    // If it does not take the order, its output says why.
    let (_, output) =
        tokio::join!(async move { input.write_all(&line).await }, child.wait_with_output());
    let output = output?;
    if let Some((_, outcome)) = output.stdout.split(|byte| *byte == b'\n').find_map(Reply::parse) {
        return outcome;
    }
    let cause = last_words(String::from_utf8_lossy(&output.stderr).lines())
        .unwrap_or(anyhow!("ssh ended with {}", output.status));
    Err(match output.status.code() {
        Some(SHELL_FOUND_NO_PROGRAM) => {
            anyhow!("{cause}; install weir there, or give its path with --remote-weir")
        }
        _ => cause,
    })
}
