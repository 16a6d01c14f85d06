//! The settings of a test's cluster.

use std::path::PathBuf;
use std::time::Duration;

use crate::{Cluster, Sandbox};

/// Three nodes with 64 MiB of memory and 1 GiB of spill each, unless told otherwise.
#[derive(Debug, Clone)]
pub struct Builder {
    pub(crate) weir: PathBuf,
    pub(crate) pipeline: String,
    pub(crate) nodes: usize,
    pub(crate) memory: String,
    pub(crate) spill: String,
    pub(crate) arguments: Vec<String>,
    pub(crate) environment: Vec<(String, String)>,
    pub(crate) lifetime: Duration,
    pub(crate) separate_networks: bool,
    pub(crate) rack_size: Option<usize>,
}

impl Builder {
    /// `WEIR_TEST_PROGRAM` names another program than `weir`, such as an earlier release.
    pub(crate) fn new(weir: PathBuf, pipeline: &str) -> Builder {
        let weir = std::env::var_os("WEIR_TEST_PROGRAM").map_or(weir, PathBuf::from);
        Builder {
            weir: std::path::absolute(weir).expect("a path to the weir program"),
            pipeline: pipeline.to_owned(),
            nodes: 3,
            memory: "64MiB".to_owned(),
            spill: "1GiB".to_owned(),
            arguments: Vec::new(),
            environment: Vec::new(),
            lifetime: Sandbox::TEST_LIFETIME,
            separate_networks: false,
            rack_size: None,
        }
    }

    pub fn nodes(self, nodes: usize) -> Builder {
        Builder { nodes, ..self }
    }

    pub fn memory(self, size: &str) -> Builder {
        Builder { memory: size.to_owned(), ..self }
    }

    pub fn spill(self, size: &str) -> Builder {
        Builder { spill: size.to_owned(), ..self }
    }

    /// One more argument for the command that makes the cluster, such as `--no-encryption`.
    pub fn arg(mut self, argument: &str) -> Builder {
        self.arguments.push(argument.to_owned());
        self
    }

    /// A variable for every server and command.
    pub fn env(mut self, name: &str, value: &str) -> Builder {
        self.environment.push((name.to_owned(), value.to_owned()));
        self
    }

    /// When the cluster is killed if nobody has dropped it.
    pub fn lifetime(self, lifetime: Duration) -> Builder {
        Builder { lifetime, ..self }
    }

    /// Gives each node a network of its own, for [`Cluster::network`]. This needs root.
    pub fn separate_networks(self) -> Builder {
        Builder { separate_networks: true, ..self }
    }

    /// With separate networks, names a rack for each run of so many nodes.
    pub fn racks_of(self, nodes: usize) -> Builder {
        Builder { rack_size: Some(nodes), ..self }
    }

    /// Starts the cluster, and returns once it is healthy.
    #[track_caller]
    pub fn start(self) -> Cluster {
        Cluster::launch(self)
    }
}
