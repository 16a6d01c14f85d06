//! What the log is told for `keep = { until = … }`.

use weir_core::{
    Dates, GenId, Generation, MadeFrom, Name, Outcome, Query, Refusal, Request, RootOp, ShardOp,
};

use crate::awaiting::{Walk, walk};
use crate::{Fs, Host};

pub(super) const INPUTS_IN_AN_ENTRY: usize = 4096;

impl<H: Host> Fs<H> {
    /// The generations that the log has committed under a name.
    pub async fn committed_versions(&self, path: &Name) -> Vec<GenId> {
        let Ok(Walk::Found(_, entry)) = Box::pin(walk(self, path, true)).await else {
            return Vec::new();
        };
        entry.generations().filter(|it| it.state.sum().is_some()).map(|it| it.id).collect()
    }

    /// Under `any_version`, keeps all that has been written so far from freeing `kept`, which is at `path`
    /// or is about to be. With no path, it only does so for `earlier`, which were committed at the path that it is kept until.
    pub async fn date_name(
        &self,
        kept: GenId,
        path: Option<&Name>,
        earlier: impl Future<Output = Vec<GenId>>,
    ) -> Result<(), Refusal> {
        let named_at = async {
            match path.and_then(|path| self.pipeline().any_version_kept_until(path)) {
                Some(_) => self.number(Request::Query(Query::NextTick)).await,
                None => Ok(0),
            }
        };
        let (named_at, earlier) = futures_util::future::join(named_at, earlier).await;
        let dates = Dates { named_at: named_at?, ..Dates::default() };
        if dates.is_unknown() && earlier.is_empty() {
            return Ok(());
        }
        self.call(Request::Shard(kept.shard(), ShardOp::Date(kept, dates, earlier))).await.map(drop)
    }

    /// Comes before a commit. Any file may be renamed later to a path that others are kept until.
    /// It gives `None` if files need no dates.
    pub async fn date_now(&self) -> Result<Option<u64>, Refusal> {
        if self.dates_files() {
            self.number(Request::Root(RootOp::Tick)).await.map(Some)
        } else {
            Ok(None)
        }
    }

    /// Logs that date. Until then, `file` frees nothing under `any_version`.
    pub async fn log_written_at(&self, file: GenId, at: Option<u64>) -> Result<(), Refusal> {
        let Some(written_at) = at else { return Ok(()) };
        self.log_dates(file, Dates { written_at, ..Dates::default() }).await
    }

    /// A `copy` that a rename or a link makes of `original` is no newer than that.
    pub async fn date_copy(&self, copy: GenId, original: &Generation) -> Result<(), Refusal> {
        if !self.dates_files() {
            return Ok(());
        }
        let written_at = original.dates.written_at.max(1);
        self.log_dates(copy, Dates { written_at, ..original.dates }).await
    }

    fn dates_files(&self) -> bool {
        self.pipeline().files.iter().any(|rule| rule.any_version)
    }

    async fn number(&self, request: Request) -> Result<u64, Refusal> {
        match self.call(request).await? {
            Outcome::Numbers(numbers) if numbers.len() == 1 => Ok(numbers[0]),
            _ => Err(Refusal::Invalid("the catalog did not give a number".into())),
        }
    }

    async fn log_dates(&self, file: GenId, dates: Dates) -> Result<(), Refusal> {
        self.call(Request::Shard(file.shard(), ShardOp::Date(file, dates, Vec::new())))
            .await
            .map(drop)
    }

    /// Has `output` free these `inputs` once it is committed at the path that they are kept until.
    pub async fn log_inputs(&self, output: GenId, inputs: &[MadeFrom]) -> Result<(), Refusal> {
        for some in inputs.chunks(INPUTS_IN_AN_ENTRY) {
            self.call(Request::Shard(output.shard(), ShardOp::MadeFrom(output, some.into())))
                .await?;
        }
        Ok(())
    }
}
