//! The types of a shard's `editions`, as requests name them.

use crate::Following;
use crate::Level;

/// A rule that the entries of an earlier edition were applied without.
#[derive(Clone, Copy)]
pub enum Since {
    /// A removal's answer says which file has gone with the name.
    RemovalsNameTheirFiles,
    /// A rename may cross shards, and marks both of its directories.
    RenamesCrossShards,
    /// A rename keeps what it replaces until the commit.
    RenameKeepsTarget,
    /// A failed file may have any number of holders.
    AnyoneHoldsRemains,
    /// A deleted file is still saved.
    DeletedFilesAreSaved,
    /// Shards know what is owed to `save_to`, where holders used to save their own files.
    ShardsKeepDebts,
    /// A rename keeps the versions at both of its ends, with their attributes.
    RenameKeepsAll,
    /// A commit notes its task.
    CommitsAreSigned,
    /// A directory remembers its members, and keeps its state through a rename under one rule.
    FiringsLast,
    /// A transfer's outcome is kept until its renamer has it.
    RenamersAreAnswered,
    /// A growing file goes on behind another task's that is renamed over it.
    FilesGrowBehind,
    /// A freed file's saved copy is protected, and noted if it is missing.
    FreedCopiesAreFollowed,
    /// What new rules bring under `"exit"` or `any_version` is told apart from what comes later.
    NewRulesDateFiles,
    /// A rule for a whole tree makes each directory in it a product.
    TreesHaveProducts,
    /// No version that a rename has brought along is saved under its new name.
    BroughtIsNotSaved,
    /// An upgrade does not save a failed task's links and empty directories.
    FailedMakersAreNotSaved,
    /// A retry sees its failed files as everyone does.
    RetriesSeeFailures,
    /// A rename sets `ctime`, and a committed file remembers the paths that it has left.
    RenamesAreTraced,
    /// An output remembers every input that it was made from.
    AllInputsAreKept,
    /// Only a task's files say which night a directory is of.
    OnlyTasksDateDirectories,
    /// What is removed from a store is known to the remover's node, and not to the log.
    RemoversKeepNames,
    /// A shard remembers what has left it, in case the other shard loses that.
    TransfersHaveReceipts,
    /// A directory that gets its rule while a loss is being mended may have lost members too.
    MendingDoubtsMembers,
    /// A file with no rule has the copies of the store that it is in.
    StoresHaveCopies,
    /// A directory misses a failed member that is taken away, and keeps its vacancies through a rename.
    FailuresOutlastFiles,
    /// A store's reader may add files to it after its firing.
    ReadersEditStores,
    /// An attempt's sealed output commits even if all its holders are retired.
    SealedOutputsCommit,
    /// A generation behind another keeps its own attributes, and no accepted file takes its place.
    VersionsBehindAreKept,
    /// A rename sets a folder's `ctime` too.
    FolderRenamesAreDated,
    /// A version that is put back forgets what it was made from.
    RestoredVersionsFreeNothing,
    /// A freed file keeps its mark when it is condensed.
    MarksAreCondensed,
    /// An unfinished generation knows whether it has taken a freed one's place.
    RewritesRecallFreeing,
    /// A generation that is not saved knows the time of the one that it has replaced.
    RewritesRecallCopies,
    /// A failed member of a program outside `weir run` is missed, whatever its name.
    AllFailuresAreMissed,
}

impl Following {
    pub fn is(&self, rule: Since) -> bool {
        use Since::*;
        let first = match rule {
            RenamesCrossShards | RenameKeepsTarget | AnyoneHoldsRemains | DeletedFilesAreSaved => 1,
            ShardsKeepDebts | RenameKeepsAll | CommitsAreSigned | FiringsLast
            | RenamersAreAnswered => 2,
            FilesGrowBehind | FreedCopiesAreFollowed | NewRulesDateFiles => 3,
            TreesHaveProducts | BroughtIsNotSaved | FailedMakersAreNotSaved => 4,
            RetriesSeeFailures
            | RenamesAreTraced
            | AllInputsAreKept
            | OnlyTasksDateDirectories
            | RemoversKeepNames => 5,
            RemovalsNameTheirFiles | AllFailuresAreMissed => 8,
            TransfersHaveReceipts => 6,
            MendingDoubtsMembers | StoresHaveCopies => 7,
            MarksAreCondensed => 7,
            FailuresOutlastFiles | ReadersEditStores | FolderRenamesAreDated => 7,
            RewritesRecallFreeing | RewritesRecallCopies => 7,
            SealedOutputsCommit | VersionsBehindAreKept | RestoredVersionsFreeNothing => 7,
        };
        self.edition >= first
    }
}

/// The edition that a leader logs in a cluster that has reached `level`.
pub fn edition_at(level: Level) -> u32 {
    6 + u32::from(level >= Level::SETTLED) + u32::from(level >= Level::DIRECT)
}
