//! The documented fields of `weir status --json`.

use std::path::PathBuf;

use serde::Deserialize;

#[derive(Debug, Clone, Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub nodes: Vec<NodeStatus>,
    pub files: FileCounts,
    /// Every other field.
    #[serde(flatten)]
    pub more: serde_json::Value,
}

#[derive(Debug, Clone, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub state: String,
    pub pid: Option<u32>,
    pub mount: PathBuf,
    pub data_dir: PathBuf,
    #[serde(flatten)]
    pub more: serde_json::Value,
}

#[derive(Debug, Clone, Deserialize)]
pub struct FileCounts {
    pub growing: u64,
    pub committed: u64,
    pub failed: u64,
    pub under_replicated: u64,
    #[serde(flatten)]
    pub more: serde_json::Value,
}
